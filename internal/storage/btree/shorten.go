package btree

import "math/rand/v2"

// A manifest has a bit for each record, which comes to megabytes, and few of those change between two
// compactions. So under a heavy load most commits write a short manifest, which has only the extents that
// differ from the last whole one, its base. A whole one follows once the short ones have cost as much.

// A baseManifest is the last whole manifest that this File has written.
type baseManifest struct {
	manifestRef
	born  uint64 // the commit that wrote it, or the one at which the file was opened
	spent int64  // on short ones since
}

// mayShorten reports whether the next manifest may be short. A base stays where it is,
// so it would be in the way of cutting the file short, which a light load leaves time for.
func (f *File) mayShorten() bool {
	c := &f.cleaner
	return f.format != OldestFormat && f.base.Size > 0 && (c.leeway > 0 || f.heavy) && !c.shrinking && c.purge == nil
}

// writeManifest writes the next commit's, and returns a root that names it.
func (f *File) writeManifest() (next root, err error) {
	next = root{Version: f.format, Commit: f.nextCommit(), Manifest: manifestRef{Stamp: rand.Uint64()}}
	b := extentBuffers.get()
	defer extentBuffers.put(b)
	short := f.mayShorten()
	if short {
		b.bytes = f.appendManifest(b.bytes[:0], next.Manifest.Stamp, true)
		f.base.spent += int64(len(b.bytes))
		short = f.base.spent < f.base.Size
	}
	if short {
		next.Base = f.base.manifestRef
	} else {
		b.bytes = f.appendManifest(b.bytes[:0], next.Manifest.Stamp, false)
	}
	next.Manifest.Size = int64(len(b.bytes))
	next.Manifest.Offset, err = f.writeTo(f.device, Manifests, padded(b.bytes), run{})
	return next, err
}

// replaceManifests lets go of those that a root, which has just become durable, no longer needs.
func (f *File) replaceManifests(next root) {
	if own := f.root.Manifest; f.durable > 0 && own != next.Base {
		f.space.retired = append(f.space.retired, retiredRun{own.run(), f.durable, next.Commit})
	}
	if base := f.root.Base; base.Size > 0 && base != next.Base {
		f.space.retired = append(f.space.retired, retiredRun{base.run(), f.base.born, next.Commit})
	}
	if next.Base.Size > 0 || next.Version == OldestFormat {
		return
	}
	f.base = baseManifest{manifestRef: next.Manifest, born: next.Commit}
	place := 0
	for e := range extentsOf(f.heaps[:]) {
		place++
		e.listed = place
	}
}
