package btree

import (
	"bytes"
	"errors"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// The checksums stop random damage before it reaches a parser. So these tests
// make the checksums right, and require that no bytes at all cause a panic.

// readAll uses a file in every way, and allows no error but damage.
func readAll(t *testing.T, device *memoryDevice) {
	file, s, err := Open(device, NewCache(1<<20))
	errs := []error{err}
	if err == nil {
		_, _, getErr := s.Get(0, []byte(key(0, 3)))
		s.GetAll(0, []Lookup{{Key: []byte(key(0, 3))}, {Key: []byte(key(0, 20))}})
		_, totalsErr := s.Totals(0, []byte(key(0, 1)), []byte(key(0, 20)))
		_, recordErr := s.Record(ID{Major: 2}, nil)
		_, imageErr := imageOf(s, 0)
		_, resumeErr := imageOf(s, 5*blockSize)
		_, cleanErr := file.Clean()
		errs = append(errs, getErr, totalsErr, recordErr, imageErr, resumeErr, cleanErr, s.Verify(t.Context()),
			s.Scan(0, nil, nil, func(_, _ []byte) bool { return true }), s.ScanRecords(ID{}, func(ID, []byte) bool { return true }))
	}
	for _, err := range errs {
		if err != nil && !errors.Is(err, vfs.ErrDamaged) {
			t.Fatal(err)
		}
	}
}

func FuzzManifest(fuzz *testing.F) {
	f := newFixture(fuzz, 1)
	for range 3 {
		f.churn(200, 300)
		f.commit()
	}
	r := f.last.root
	fuzz.Add(f.device.data[r.Manifest.Offset+8:r.Manifest.Offset+r.Manifest.Size-checksumSize], false)
	short := f.file.appendManifest(nil, 0, true)
	fuzz.Add(short[8:len(short)-checksumSize], true)
	fuzz.Fuzz(func(t *testing.T, body []byte, isShort bool) {
		manifest := append(order.AppendUint64(nil, r.Manifest.Stamp), body...)
		manifest = order.AppendUint32(manifest, checksum(manifest))
		device, r := deviceWith(f.device.data), r
		if isShort {
			r.Base = r.Manifest
		}
		r.Manifest.Offset, r.Manifest.Size = int64(len(device.data)), int64(len(manifest))
		device.data = append(device.data, padded(manifest)...)
		copy(device.data, bytes.Repeat(r.encode(), rootCopies))
		readAll(t, device)
	})
}

// FuzzPages makes the input a group's branch, its buffer, and the leaf that the branch should name.
func FuzzPages(fuzz *testing.F) {
	encode := func(key string, value []byte) []byte {
		var l list
		l.add(nil, []byte(key), nil, value)
		return l.all().appendPage(nil)
	}
	leaf := encode(key(0, 3), []byte{2, 'v'})
	parent := child{page: pageRef{1, ID{Major: 1}.sum(leaf)}}
	fuzz.Add(leaf, encode(key(0, 3), parent.append(nil)), encode(key(0, 4), []byte{0, 1}))
	fuzz.Fuzz(func(t *testing.T, leaf, branch, buffered []byte) {
		f := newFixture(t, 1)
		u := newUpdater(f.file, f.device)
		write := func(heap int, data []byte) pageRef {
			u.lastPage++
			id := ID{Major: u.lastPage}
			f.must(u.appenders[heap].add(record{id, data, id.sum(data)}))
			return pageRef{id.Major, id.sum(data)}
		}
		write(leafHeap, leaf)
		top := child{page: write(branchHeap, branch), depth: 1}
		top.buffers[0].pageRef = write(branchHeap, buffered)
		u.trees[0] = tree{groupHeight, top}
		f.must(u.finish())
		f.commit()
		readAll(t, f.device)
	})
}

func FuzzTable(fuzz *testing.F) {
	f := newFixture(fuzz, 1)
	for n := range 40 {
		f.add(make([]byte, n))
	}
	f.commit()
	e := f.last.heaps[recordHeap].extents[0]
	fuzz.Add(f.device.data[e.Offset:][:e.live()])
	fuzz.Fuzz(func(t *testing.T, raw []byte) {
		raw = padded(append(bytes.Clone(raw), make([]byte, tableHeaderSize)...))
		image := root{Version: NewestFormat, IsImage: true, Manifest: manifestRef{Offset: int64(rootsSize + len(raw))}}
		device := &memoryDevice{data: append(bytes.Repeat(image.encode(), rootCopies), raw...)}
		if err := NewArrival(device).Check(image.Manifest.Offset); err != nil && !errors.Is(err, vfs.ErrDamaged) {
			t.Fatal(err)
		}
		if header := table(raw[:min(table(raw).size(), len(raw))]); header.wellFormed() && header.size()+header.dataSize() <= len(raw) {
			f := newFixture(t, 1)
			offset, err := f.file.writeTo(f.device, NewRecords, raw, run{})
			f.must(err)
			f.file.heaps[recordHeap].replace(0, 0, []*extent{{descriptor: describe(header, offset)}})
			f.commit()
			readAll(t, f.device)
		}
	})
}
