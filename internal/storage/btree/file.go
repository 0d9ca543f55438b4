package btree

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/wait"
)

// A File is the writer of a file. After an error it must not be used again, but
// its snapshots stay readable. A full disk in Clean is the one exception.
type File struct {
	contents // of the commit that is being prepared
	allocator
	device  Device
	root    root   // of the last commit, but with the number of any draft since
	durable uint64 // the number of the last commit
	base    baseManifest
	pins    pins
	cleaner cleaner

	// syncing keeps a merge's sync apart from those of a commit. If it fails, it may have dropped the commit's writes.
	syncing wait.Mutex
	syncErr error

	heavy bool // see PretendHeavy

	pageBytes int64    // that the last change wrote
	deadPages []uint64 // that the last change has replaced
}

// A Record is a record to add, or to delete if Data is nil.
type Record struct {
	ID   ID
	Data []byte
	// Life is a guess at how far Major will have moved on when the record is superseded. Zero is very far.
	Life uint64
}

// A Batch is what one commit changes. Each list is in order, and has a key or ID
// only once. A record that is added must have a higher ID than any before it.
type Batch struct {
	Label   Label
	Records []Record
	Trees   [Trees][]Change
	// Unbuffered sends a tree's changes straight to its leaves. What they replace is then in no later image.
	Unbuffered [Trees]bool
}

func newFile(device Device, cache *Cache) *File {
	f := &File{device: device, allocator: allocator{space: space{end: rootsSize}}}
	s := &source{device: device, cache: cache, number: cache.files.Add(1)}
	for i := range f.heaps {
		f.heaps[i].source = s
	}
	f.format, f.cleaner.file = OldestFormat, f
	return f
}

// Create writes a blank file to an empty device. A crash meanwhile leaves a damaged one.
func Create(device Device, cache *Cache) (*File, *Snapshot, error) {
	f := newFile(device, cache)
	first, err := f.Commit(&Batch{})
	return f, first, err
}

// Open opens a file, and returns its last commit. It reads only the roots and
// the manifest, and writes nothing. Call Settle before relying on the commit or
// writing to the file.
func Open(device Device, cache *Cache) (*File, *Snapshot, error) {
	f := newFile(device, cache)
	var err error
	if f.root, _, err = readRoot(device); err != nil {
		return nil, nil, err
	}
	if f.length, err = device.Size(); err != nil {
		return nil, nil, err
	}
	f.durable, f.base.born = f.root.Commit, f.root.Commit
	if err := f.load(device, f.root, f.length); err != nil {
		return nil, nil, err
	}
	var used []run
	for _, manifest := range f.root.manifests() {
		used = append(used, manifest.run())
	}
	for e := range extentsOf(f.heaps[:]) {
		if e.run().size > f.length-e.Offset {
			return nil, nil, damaged("the file is truncated")
		}
		e.number, e.born, used = f.numberExtent(), f.root.Commit, append(used, e.run())
	}
	if f.space, err = newSpace(used); err != nil {
		return nil, nil, err
	}
	return f, f.snapshot(), nil
}

// Settle writes the root that Open found once more, to both copies. After a
// crash or a failed sync it may be in only one of them, or only in memory. It breaks any seal.
func (f *File) Settle() error {
	_, found, err := readRoot(f.device)
	if err != nil {
		return err
	}
	f.root.Sealed = false
	return writeRoots(f.device, f.root, found, stepOpenRoot, stepOpenSync)
}

// Upgrade gives the file the newest format from the next commit on, for good. Nothing is rewritten.
func (f *File) Upgrade() { f.format = NewestFormat }

// PretendHeavy is for tests.
// The file then sorts out brief records and writes short manifests, however little it is given.
func (f *File) PretendHeavy() { f.heavy = true }

// Forget drops the file's pages from the cache. The caller closes the device.
func (f *File) Forget() { f.source().cache.dropFile(f.source().number) }

func (f *File) nextCommit() uint64 { return f.root.Commit + 1 }

// PageBytes returns the bytes of the trees' pages that the last commit or draft wrote.
func (f *File) PageBytes() int64 { return f.pageBytes }

// Commit durably stores a batch, together with the drafts and the cleaner's work
// since the last commit. The caller must release the result.
func (f *File) Commit(b *Batch) (*Snapshot, error) {
	return f.CommitIf(b, func() bool { return true })
}

// Draft writes a batch into extents that no root names, so that a commit can be
// larger than memory. The result reads as a commit does, and the caller must release
// it. A restart finds none of it until the next Commit, and then all of it.
func (f *File) Draft(b *Batch) (*Snapshot, error) {
	return f.CommitIf(b, func() bool { return false })
}

// CommitIf writes a batch's extents, and then asks whether to go on as Commit does, or to end as Draft does.
func (f *File) CommitIf(b *Batch, commit func() bool) (*Snapshot, error) {
	if err := f.change(b); err != nil {
		return nil, err
	}
	if !commit() {
		f.root.Commit++
		f.cleaner.committed()
		return f.snapshot(), nil
	}
	if err := f.writeRoot(); err != nil {
		return nil, err
	}
	f.cleaner.committed()
	if err := f.truncate(); err != nil {
		return nil, err
	}
	return f.snapshot(), nil
}

func (f *File) change(b *Batch) error {
	f.reclaim()
	f.dropDeadPages()
	if err := f.changeHeaps(b); err != nil {
		return err
	}
	f.label = b.Label
	f.dropDeadExtents()
	return nil
}

// manyRecords are worth a goroutine, if that leaves a processor to the readers.
const manyRecords, leastProcessors = 1024, 3

// changeHeaps writes the records and the trees, side by side if there are many. They have no heap in common.
func (f *File) changeHeaps(b *Batch) error {
	if len(b.Records) < manyRecords || runtime.GOMAXPROCS(0) < leastProcessors {
		if err := f.changeRecords(f.device, b.Records); err != nil {
			return err
		}
		return f.changeTrees(f.device, b)
	}
	device, trees := &sharedDevice{Device: f.device}, make(chan error)
	go func() { trees <- f.changeTrees(device, b) }()
	err := f.changeRecords(device, b.Records)
	return cmp.Or(err, <-trees)
}

// dropDeadPages takes out of the cache what the last commit replaced. Its readers have moved on by the next.
func (f *File) dropDeadPages() {
	for _, serial := range f.deadPages {
		f.source().cache.drop(f.source().pageKey(serial))
	}
	f.deadPages = f.deadPages[:0]
}

func (f *File) changeRecords(device Device, records []Record) error {
	var appenders [heapCount]appender
	for heap := recordHeap; heap < heapCount; heap++ {
		appenders[heap] = appender{file: f, device: device, part: NewRecords}
	}
	briefLife := f.briefLife(records)
	for _, r := range records {
		var err error
		switch {
		case r.Data == nil:
			err = f.kill(recordHeap, r.ID)
		case r.ID.Compare(f.lastRecord) <= 0 || len(r.Data) > math.MaxInt32:
			panic(fmt.Sprintf("btree: record %v of %d bytes cannot follow record %v", r.ID, len(r.Data), f.lastRecord))
		default:
			f.lastRecord = r.ID
			err = appenders[r.heap(briefLife)].add(record{r.ID, r.Data, r.ID.sum(r.Data)})
		}
		if err != nil {
			return err
		}
	}
	if err := f.extend(recordHeap, &appenders[recordHeap]); err != nil {
		return err
	}
	return f.extend(briefHeap, &appenders[briefHeap])
}

func (f *File) changeTrees(device Device, b *Batch) error {
	changes := &b.Trees
	u := newUpdater(f, device)
	f.pageBytes = 0
	for i := range f.trees {
		u.drain, u.unbuffered = f.cleaner.drainOf(i), b.Unbuffered[i]
		if len(changes[i]) > 0 || u.drain != nil && f.trees[i].height >= groupHeight {
			if err := u.update(&f.trees[i], changes[i]); err != nil {
				return err
			}
		}
		if u.drain != nil && u.drain.groups > 0 {
			u.drain.tree, u.drain.from = i+1, nil
		}
	}
	return u.finish()
}

func (f *File) kill(pool int, id ID) error {
	size, err := kill(f.pool(pool), id, f.nextCommit())
	f.cleaner.died[pool] += int64(size)
	return err
}

// extend adds an appender's extents to the end of a heap.
func (f *File) extend(heap int, a *appender) error {
	written, err := a.finish()
	for _, e := range written {
		e.born = f.nextCommit()
	}
	h := &f.heaps[heap]
	h.replace(len(h.extents), len(h.extents), written)
	return err
}

func (f *File) dropDeadExtents() {
	for i := range f.heaps {
		h, kept := &f.heaps[i], 0
		for _, e := range h.extents {
			if e.LiveCount == 0 {
				f.retire(e)
			} else {
				h.extents[kept], h.firsts[kept] = e, e.First
				kept++
			}
		}
		h.replace(kept, len(h.extents), nil)
	}
}

// retire lets go of an extent as of the next commit.
func (f *File) retire(e *extent) {
	f.space.retired = append(f.space.retired, retiredRun{e.run(), e.born, f.nextCommit()})
	f.source().cache.drop(f.source().tableKey(e))
}

// writeRoot is the commit point: everything else is durable before a root names it.
func (f *File) writeRoot() error {
	next, err := f.writeManifest()
	if err != nil {
		return err
	}
	f.syncing.Lock()
	defer f.syncing.Unlock()
	if f.syncErr != nil {
		return f.syncErr
	}
	if err := f.device.Sync(stepCommit); err != nil {
		return err
	}
	if err := writeRoots(f.device, next, 1, stepRoot, stepRootSync); err != nil {
		return err
	}
	f.replaceManifests(next)
	f.root, f.durable = next, next.Commit
	return nil
}

// reclaim frees the space that has lost its last reader. A restart is a reader of the last commit.
func (f *File) reclaim() {
	reached := append(f.pins.list(), f.durable, f.root.Commit)
	slices.Sort(reached)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.space.reclaim(reached, f.cleaner.merging.holds)
}

// truncateStep is the most that one commit cuts off, since freeing many blocks at once delays other files' syncs.
const truncateStep = 128 << 20

// truncate cuts off the free end of the file, unless that is small enough to be needed again soon.
func (f *File) truncate() error {
	if f.reclaim(); f.cleaner.merging != nil { // which may be about to write there
		return nil
	}
	if free := f.length - f.space.end; free == 0 || free < min(f.length/4, truncateStep/2)+f.cleaner.leeway && !f.cleaner.shrinking {
		return nil
	}
	f.length = max(f.space.end, f.length-truncateStep)
	return f.device.Truncate(stepTruncate, f.length)
}

func (f *File) leafBytes() int64 { return measure(extentsOf(f.pool(leafHeap))).live }

// snapshot pins the last commit, after which nothing may have changed.
func (f *File) snapshot() *Snapshot {
	f.leavesFit = f.leafBytes() < f.source().cache.limit/leavesFitIn
	s := &Snapshot{contents: f.contents, file: f, root: f.root, durable: f.durable}
	s.usage = Usage{
		File: f.fileLength(), Live: rootsSize + max(f.root.Manifest.Size, f.root.Base.Size),
		Pinned: f.space.retiredBy(0, f.root.Commit-1), Written: f.writtenSoFar(),
	}
	for i := range s.heaps {
		s.heaps[i] = f.heaps[i].clone()
		for _, e := range s.heaps[i].extents {
			s.usage.Live, s.usage.Garbage = s.usage.Live+e.live(), s.usage.Garbage+e.garbage()
		}
	}
	f.pins.add(f.root.Commit)
	return s
}

// pins is the commits that have an open snapshot, in order.
type pins struct {
	mu      sync.Mutex
	commits []uint64
}

func (p *pins) add(commit uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.commits = append(p.commits, commit)
}

func (p *pins) remove(commit uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.commits, commit)
	if i < 0 {
		panic("btree: a snapshot was released twice")
	}
	p.commits = slices.Delete(p.commits, i, i+1)
}

func (p *pins) list() []uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.commits)
}
