package state

import (
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/storage/backend"
)

// scanCounter counts the entries that scans visit.
type scanCounter struct {
	backend.Reader
	visited *int
}

func (r scanCounter) Scan(b backend.Bucket, from, to []byte, visit func(key, value []byte) bool) error {
	return r.Reader.Scan(b, from, to, func(key, value []byte) bool {
		*r.visited++
		return visit(key, value)
	})
}

func (n *node) page(t *testing.T, querier *Querier, req *pb.RangeRequest) (count int64, visited int) {
	v := n.Pin()
	defer v.Release()
	reply, err := querier.Query(t.Context(), scanCounter{v, &visited}, Server, req)
	n.check(err)
	return reply.(*pb.RangeResponse).Count, visited
}

func TestPagesCountExactlyWhateverIsRemembered(t *testing.T) {
	const total = 6 * milestoneSpacing
	n, querier, random := newNode(t), new(Querier), rand.New(rand.NewPCG(1, 2))
	n.fill(total, func(i int) *pb.PutRequest { return put(numbered(i), "v") })
	revisions := []int64{0}
	for range 12 {
		revisions = append(revisions, n.mark().Revision)
		first := random.IntN(total)
		n.do(del(numbered(first), numbered(first+random.IntN(200))), put(numbered(random.IntN(total))+"new", "v"))
		for range 60 {
			req := keys(numbered(random.IntN(total)), []string{"\x00", "l", numbered(total * 2 / 3)}[random.IntN(3)])
			req.Revision, req.CountOnly = revisions[random.IntN(len(revisions))], true
			want := n.get(req).Count
			req.CountOnly, req.Limit = false, 1+random.Int64N(20)
			got, _ := n.page(t, querier, req)
			same(t, "count of "+req.String(), got, want)
		}
	}
}

func TestPagedListIsCountedOnce(t *testing.T) {
	const total, limit = 10 * milestoneSpacing, 100
	n, querier := newNode(t), new(Querier)
	n.fill(total, func(i int) *pb.PutRequest { return put(numbered(i), "v") })
	for first := 0; first < total; first += limit {
		req := keys(numbered(first), "l")
		req.Limit = limit
		count, visited := n.page(t, querier, req)
		same(t, "count", count, int64(total-first))
		if first > 0 && visited > limit+milestoneSpacing+2 {
			t.Fatalf("the page from key %d read %d entries", first, visited)
		}
	}
}

// Promises: size-4.
func TestCountsBetweenManyPutsAreExactAndTakeFewSteps(t *testing.T) {
	const puts = 1000
	for _, whole := range []bool{false, true} {
		n := newNode(t)
		request := txn()
		for i := range puts {
			count := keys(numbered(i), numbered(i+2))
			if whole {
				count = keys("k", "l")
			}
			count.CountOnly = true
			request.Success = append(request.Success, op(put(numbered(i), "v")), op(count))
		}
		batch := n.Begin()
		result, err := Apply(batch, batch.Mark().Index+1, 1, n.command(Server, request), true, &Effects{})
		n.check(err)
		batch.Publish()
		view := n.Pin()
		q := query{keyspace: keyspaceOf(view), ctx: t.Context()}
		reply, err := result.unread.reply(&q)
		view.Release()
		n.check(err)
		for i := range int64(puts) {
			want := int64(1)
			if whole {
				want = i + 1
			}
			same(t, "count", reply.(*pb.TxnResponse).Responses[2*i+1].GetResponseRange().Count, want)
		}
		if q.steps > 50*puts {
			t.Errorf("%d counts took %d steps (of the whole span: %v)", puts, q.steps, whole)
		}
	}
}

func TestCountsOfManyLargeRangesBetweenPutsTakeFewSteps(t *testing.T) {
	const puts = 1000
	n, request := newNode(t), txn()
	for i := range puts {
		count := keys(numbered(i/2), "l")
		count.CountOnly = true
		request.Success = append(request.Success, op(put(numbered(i), "v")), op(count))
	}
	batch := n.Begin()
	result, err := Apply(batch, batch.Mark().Index+1, 1, n.command(Server, request), true, &Effects{})
	n.check(err)
	batch.Publish()
	view := n.Pin()
	defer view.Release()
	q := query{keyspace: keyspaceOf(view), ctx: t.Context()}
	reply, err := result.unread.reply(&q)
	n.check(err)
	for i := range int64(puts) {
		same(t, "count", reply.(*pb.TxnResponse).Responses[2*i+1].GetResponseRange().Count, i+1-i/2)
	}
	if q.steps > 50*puts {
		t.Errorf("%d counts took %d steps", puts, q.steps)
	}
}

func TestCountsOfAnotherClusterAreNotReused(t *testing.T) {
	querier, req := new(Querier), keys("k", "l")
	req.Limit = 1
	for cluster := range 2 {
		n := newNode(t)
		batch := n.Begin()
		n.check(Found(batch, uint64(cluster+1), []Member{{ID: 1}}))
		batch.Publish()
		n.fill(2*milestoneSpacing, func(i int) *pb.PutRequest { return put(numbered(i), "v") })
		n.do(del(numbered(2*milestoneSpacing-1-cluster), "l"))
		count, _ := n.page(t, querier, req)
		same(t, "count", count, int64(2*milestoneSpacing-1-cluster))
	}
}
