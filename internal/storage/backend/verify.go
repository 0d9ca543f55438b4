package backend

import (
	"bytes"
	"context"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/cores"
)

// warmStep is how much of a cold file one read asks for.
const warmStep = 1 << 20

// An effort is what a check takes from the foreground: how many cores, and at what rank.
type effort struct {
	workers int
	rank    cores.Rank
}

// alongside keeps up with the sending of the file, which cannot end before the check.
var alongside = effort{1, cores.Upkeep}

// pressing is for a check that a start or a swap waits for.
func pressing() effort { return effort{min(max(runtime.GOMAXPROCS(0)/2, 1), 4), cores.Upkeep} }

// verify reads all of a commit, which also leaves it in memory and mapped. It
// checks every entry's checksum, the order of all keys, that the entries add up
// to the header's digest, and that each page is either free or used just once.
func (b *base) verify(ctx context.Context, e effort) (err error) {
	defer b.file.report(&err)
	free, err := readFreelist(b.file.raw, b.meta)
	if err != nil {
		return err
	}
	b.warm(ctx, free, e.rank)

	v := &verifier{tree: &b.tree, claimed: free, rank: e.rank}
	v.group, v.ctx = errgroup.WithContext(ctx)
	v.group.SetLimit(e.workers)
	v.group.Go(v.job(v.checkFile))
	switch err := v.group.Wait(); {
	case err != nil:
		return err
	case ctx.Err() != nil:
		return ctx.Err()
	case v.digest.Load() != b.header.Digest:
		return errWrongDigest
	case v.claimed.len() != int(b.meta.Pages-firstDataPage):
		return damaged("some pages are neither used nor free").error
	}
	return nil
}

// warm reads what is not in memory, in file order: the tree's order would take
// a disk read for each page.
func (b *base) warm(ctx context.Context, free pageSet, rank cores.Rank) {
	turn := cores.Turn{Rank: rank} // on a quick disk, no read lasts long enough to give its processor up
	for run := range free.gaps(b.meta.Pages, warmStep/pageSize) {
		turn.Stride()
		if ctx.Err() != nil {
			return
		}
		b.cache.load(b.data[run.Offset : run.Offset+run.Size])
	}
}

type verifier struct {
	*tree
	ctx     context.Context
	group   *errgroup.Group
	rank    cores.Rank
	claimed pageSet // free, or reached; shared by the workers
	digest  atomic.Uint64
}

func (v *verifier) job(check func(*cores.Turn)) func() error {
	return func() (err error) {
		defer catchDamage(&err, debug.SetPanicOnFault(true))
		check(&cores.Turn{Rank: v.rank})
		return nil
	}
}

func (v *verifier) checkFile(turn *cores.Turn) {
	v.claim(v.page(v.meta.Freelist))
	v.claimDirectory(asNode(v.page(v.meta.Root)), 0)
	for b, root := range v.roots {
		v.checkNode(turn, Bucket(b), root, nil, 0)
	}
}

// claimDirectory claims the pages that list the buckets.
func (v *verifier) claimDirectory(n node, depth int) {
	v.claim(n)
	for i := 0; !n.isLeaf() && i < n.count(); i++ {
		v.claimDirectory(v.descend(n, i, depth), depth+1)
	}
}

// claim records that a page and its overflow are in use.
func (v *verifier) claim(page []byte) {
	first := pageID(order.Uint64(page))
	if first == 0 {
		return // an inline bucket, inside the directory's page
	}
	for id := first; id < first+pageID(len(page)/pageSize); id++ {
		if bit := uint64(1) << (id % 64); atomic.OrUint64(&v.claimed[id/64], bit)&bit != 0 {
			panic(damaged("page %d is used twice, or both used and free", id))
		}
	}
}

// checkNode checks a subtree whose keys must all be below end, unless it is nil.
func (v *verifier) checkNode(turn *cores.Turn, b Bucket, n node, end []byte, depth int) {
	v.claim(n)
	var digest uint64
	for i := range n.count() {
		turn.Step()
		next := end
		if i+1 < n.count() {
			next = n.key(i + 1)
		}
		if next != nil && bytes.Compare(n.key(i), next) >= 0 {
			panic(damaged("page %d is out of order", order.Uint64(n)))
		}
		if n.isLeaf() {
			_, _, sum := n.entry(b, i)
			digest += uint64(sum)
		} else if v.ctx.Err() == nil {
			v.checkChild(turn, b, v.descend(n, i, depth), next, depth+1)
		}
	}
	if b != headerBucket {
		v.digest.Add(digest)
	}
}

// checkChild hands a branch to an idle worker, if there is one.
func (v *verifier) checkChild(turn *cores.Turn, b Bucket, n node, end []byte, depth int) {
	if n.isLeaf() || !v.group.TryGo(v.job(func(own *cores.Turn) { v.checkNode(own, b, n, end, depth) })) {
		v.checkNode(turn, b, n, end, depth)
	}
}
