package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Foresee names the single keys that applying a usual write may look up, and begins its drafts.
// It is only a hint, and needs no state.
func (c Command) Foresee(p *backend.Preview, drafts Drafts) Drafts {
	e, err := c.openBody()
	if err != nil {
		return drafts
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	req, ok := w.decoder.usual(&e)
	if !ok {
		return drafts
	}
	switch req := req.(type) {
	case *pb.PutRequest:
		foreseePut(p, req)
	case *pb.DeleteRangeRequest:
		foreseeRange(p, req.Key, req.RangeEnd)
	case *pb.TxnRequest:
		for _, c := range req.Compare {
			foreseeRange(p, c.Key, c.RangeEnd)
		}
		everyOp(req, func(op *pb.RequestOp) bool {
			if put := op.GetRequestPut(); put != nil {
				foreseePut(p, put)
			} else if del := op.GetRequestDeleteRange(); del != nil {
				foreseeRange(p, del.Key, del.RangeEnd)
			}
			return true
		})
	}
	if len(c) > MostDraftBytes {
		return drafts
	}
	return drafts.begin(req, w.decoder.sent)
}

// PrefetchKeys asks for the memory that Foresee will read: a usual write's keys are before and after its value.
func (c Command) PrefetchKeys() {
	const start, end = 192, 96
	memory.PrefetchBytes(c[:min(len(c), start)])
	memory.PrefetchBytes(c[max(len(c)-end, 0):])
}

// prefetch asks for the memory that applying the command will read. The processor itself keeps ahead of a longer copy.
func (c Command) prefetch() {
	const start, end = 512, 96
	memory.PrefetchBytes(c[:min(len(c), start)])
	memory.PrefetchBytes(c[max(len(c)-end, min(len(c), start)):])
}

func foreseePut(p *backend.Preview, req *pb.PutRequest) {
	if p.Want(schema.IndexBucket, req.Key); req.Lease != 0 {
		p.Want(schema.LeaseBucket, leaseKey(req.Lease, nil))
	}
}

func foreseeRange(p *backend.Preview, key, end []byte) {
	if len(end) == 0 {
		p.Want(schema.IndexBucket, key)
	}
}
