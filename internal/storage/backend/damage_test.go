package backend

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// A harm changes the bytes of a file whose newest commit is t.
type harm func(file []byte, t *tree) []byte

// offsetOf returns where in the file a part of the map is.
func (t *tree) offsetOf(part []byte) int { return cap(t.data) - cap(part) }

// middleLeaf is a leaf of the history with others on both sides.
func (t *tree) middleLeaf() node {
	leaf, _ := t.leafFor(t.roots[historyBucket], revisionKey(500))
	return leaf
}

// inPage returns the harm that edits one page.
func inPage(find func(*tree) node, edit func(page node)) harm {
	return func(file []byte, t *tree) []byte {
		page := find(t)
		edit(file[t.offsetOf(page):][:len(page)])
		return file
	}
}

func historyRoot(t *tree) node { return t.roots[historyBucket] }

// entryHarms are those that a read or a write of the history runs into.
var entryHarms = map[string]harm{
	"flipped value":             inPage((*tree).middleLeaf, func(n node) { n.value(3)[0] ^= 1 }),
	"flipped key":               inPage((*tree).middleLeaf, func(n node) { n.key(3)[2] ^= 1 }),
	"entry flagged as a bucket": inPage((*tree).middleLeaf, func(n node) { n[pageHeaderSize+3*elementSize] = 1 }),
	"zeroed leaf":               inPage((*tree).middleLeaf, func(n node) { clear(n) }),
	"lower count":               inPage((*tree).middleLeaf, func(n node) { n[10]-- }),
	"huge overflow":             inPage((*tree).middleLeaf, func(n node) { n[15] = 0x7F }),
	"huge value":                inPage((*tree).middleLeaf, func(n node) { n[pageHeaderSize+15] = 0x7F }),
	"raised divider":            inPage(historyRoot, func(n node) { n.key(5)[7]++ }),
	"lower divider":             inPage(historyRoot, func(n node) { n.key(5)[7]-- }),
	"branch points to itself": inPage(historyRoot, func(n node) {
		copy(n[pageHeaderSize+8:], n[:8])
	}),
	"branch points to a sibling": inPage(historyRoot, func(n node) {
		order.PutUint64(n[pageHeaderSize+5*elementSize+8:], uint64(n.child(6)))
	}),
	"branch points past the end": inPage(historyRoot, func(n node) { n[pageHeaderSize+5*elementSize+14] = 1 }),
	"cut short":                  func(file []byte, t *tree) []byte { return file[:t.offsetOf(t.middleLeaf())] },
}

// fileHarms only show when the file is checked as a whole.
var fileHarms = map[string]harm{
	"zeroed freelist": inPage(func(t *tree) node { return t.page(t.meta.Freelist) }, func(n node) { clear(n) }),
	"live page listed as free": func(file []byte, t *tree) []byte {
		copy(file[int(t.meta.Freelist)*pageSize+pageHeaderSize:], t.middleLeaf()[:8])
		return file
	},
	"lost write leaves an intact older entry": inPage((*tree).middleLeaf, func(n node) {
		stored := n.value(3)
		value := stored[:len(stored)-checksumSize]
		value[0] ^= 1
		order.PutUint32(stored[len(value):], checksum(historyBucket, n.key(3), value))
	}),
	"both meta pages zeroed": func(file []byte, _ *tree) []byte { clear(file[:2*pageSize]); return file },
	"one byte short":         func(file []byte, t *tree) []byte { return file[:t.meta.size()-1] },
	"empty":                  func(file []byte, _ *tree) []byte { return file[:1] },
}

func forEachHarm(t *testing.T, test func(*testing.T, harm), sets ...map[string]harm) {
	for _, set := range sets {
		for name, h := range set {
			t.Run(name, func(t *testing.T) { test(t, h) })
		}
	}
}

// healthyReplica has 1,000 entries in a file that no background job is reading.
func healthyReplica(t *testing.T, tune ...func(*limits)) *replica {
	r := newReplica(t, tune...)
	r.install(r.stage(snapshotAt(t, 1000, 0)))
	return r
}

// harmed returns the live file's path, and its contents with the harm done.
func (r *replica) harmed(h harm) (string, []byte) {
	b := r.view.Load().base
	file, err := os.ReadFile(b.file.path)
	check(r.t, err)
	return b.file.path, h(file, &b.tree)
}

// overwrite changes a file in place, as a failing disk would.
func overwrite(t testing.TB, path string, contents []byte) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	_, err = f.Write(contents)
	check(t, errors.Join(err, f.Truncate(int64(len(contents))), f.Close()))
}

func (r *replica) harm(h harm) {
	path, contents := r.harmed(h)
	overwrite(r.t, path, contents)
}

func (r *replica) expectDamageReported() {
	r.t.Helper()
	expectError(r.t, "the failure", receive(r.t, "the report of damage", r.failures), vfs.ErrDamaged)
	_, err := r.Checkpoint(patient(r.t))
	expectError(r.t, "a checkpoint of a damaged file", err, vfs.ErrDamaged)
}

func TestReadOfDamageIsAnErrorAndNeverAWrongAnswer(t *testing.T) {
	forEachHarm(t, func(t *testing.T, h harm) {
		r := healthyReplica(t)
		r.harm(h)
		v := r.Pin()
		defer v.Release()
		refused := 0
		for i := uint64(1); i <= 1000; i++ {
			got, err := v.Get(historyBucket, revisionKey(i))
			if errors.Is(err, vfs.ErrDamaged) {
				refused++
			} else if err != nil || !bytes.Equal(got, valueAt(i)) {
				t.Fatalf("revision %d: got %.16q, %v", i, got, err)
			}
		}
		if refused == 0 {
			t.Fatal("no read met the damage")
		}
		expectError(t, "a scan", stateError(v), vfs.ErrDamaged)
		r.expectDamageReported()
	}, entryHarms)
}

func TestFlushOntoDamageFailsWithoutACrash(t *testing.T) {
	forEachHarm(t, func(t *testing.T, h harm) {
		r := healthyReplica(t)
		r.harm(h)
		b := r.Begin()
		for i := range uint64(1000) {
			b.Put(historyBucket, revisionKey(i+1), nil)
		}
		b.Publish()
		expectError(t, "the flush", r.Flush(patient(t)), vfs.ErrDamaged)
		r.expectDamageReported()
	}, entryHarms)
}

func TestBrokenMetaPageDoesNotUndoAFlush(t *testing.T) {
	r := healthyReplica(t)
	r.applyTo(1100)
	r.flush()
	r.harm(func(file []byte, t *tree) []byte {
		file[t.meta.Commit%2*pageSize+pageHeaderSize+20] ^= 1
		return file
	})
	r.applyTo(1101)
	expectError(t, "the flush", r.Flush(patient(t)), vfs.ErrDamaged)
	r.expect(1101)
	r.expectDamageReported()
}

func TestDamagedFileIsNeverSent(t *testing.T) {
	forEachHarm(t, func(t *testing.T, h harm) {
		r := healthyReplica(t)
		c, err := r.Checkpoint(patient(t))
		check(t, err)
		defer c.Release()
		r.harm(h)
		_, err = c.WriteTo(io.Discard)
		expectError(t, "the send", err, vfs.ErrDamaged)
		r.expectDamageReported()
	}, entryHarms, map[string]harm{"lost write": fileHarms["lost write leaves an intact older entry"]})
}

func TestDamagedSnapshotIsRefusedAndTheReplicaGoesOn(t *testing.T) {
	donor, r := healthyReplica(t), newReplica(t)
	forEachHarm(t, func(t *testing.T, h harm) {
		_, image := donor.harmed(h)
		_, err := r.tryStage(image)
		expectError(t, "staging", err, vfs.ErrDamaged)
	}, entryHarms, fileHarms)
	r.awaitOneFile()
	r.applyTo(10)
	r.flush()
}

func TestDamageWhileStoppedIsFoundAtStart(t *testing.T) {
	forEachHarm(t, func(t *testing.T, h harm) {
		r := healthyReplica(t)
		path, contents := r.harmed(h)
		check(t, r.Close())
		overwrite(t, path, contents)
		r.checkInBackground = true
		if err := r.open(); err != nil {
			expectError(t, "Open", err, vfs.ErrDamaged)
		} else {
			r.expectDamageReported()
		}
	}, entryHarms, fileHarms)
}

func TestScrubFindsDamageThatNobodyReads(t *testing.T) {
	r := healthyReplica(t, func(l *limits) { l.scrubEvery = time.Millisecond })
	r.harm(entryHarms["flipped value"])
	r.expectDamageReported()
}

func TestDefragmentationDoesNotLaunderDamage(t *testing.T) {
	for _, h := range []harm{entryHarms["flipped value"], fileHarms["lost write leaves an intact older entry"]} {
		r := healthyReplica(t)
		r.harm(h)
		expectError(t, "defragmentation", r.Defragment(patient(t)), vfs.ErrDamaged)
		r.expectDamageReported()
	}
}

// Most flipped bits hit padding or a value. These go for headers and elements.
func TestRandomBitFlipsAreFoundOrHarmless(t *testing.T) {
	image, path := snapshotAt(t, 200, 0), filepath.Join(t.TempDir(), "image")
	rng, found := rand.New(rand.NewPCG(1, 2)), 0
	for range 1500 {
		at, bit := rng.IntN(len(image)/pageSize)*pageSize+rng.IntN(1+rng.IntN(700)), byte(1)<<rng.IntN(8)
		image[at] ^= bit
		check(t, os.WriteFile(path, image, 0o600))
		image[at] ^= bit
		opened, err := OpenFile(path)
		if err == nil {
			if err = stateError(opened); err == nil {
				err = opened.Verify(t.Context())
			}
			check(t, opened.Close())
		}
		if errors.Is(err, vfs.ErrDamaged) {
			found++
		} else if err != nil {
			t.Fatalf("bit %#x of byte %d: %v", bit, at, err)
		}
	}
	if found == 0 {
		t.Fatal("no flip was found")
	}
}

func TestFileOfALaterFormatIsRefusedByVersion(t *testing.T) {
	r := healthyReplica(t)
	path := r.view.Load().base.file.path
	check(t, r.Close())
	db, err := bbolt.Open(path, 0o600, nil)
	check(t, err)
	check(t, db.Update(func(tx *bbolt.Tx) error { return storeHeader(tx, header{Version: formatVersion + 1}) }))
	check(t, db.Close())
	if err := r.open(); !errors.Is(err, vfs.ErrVersion) || errors.Is(err, vfs.ErrDamaged) {
		t.Fatalf("Open: %v", err)
	}
}
