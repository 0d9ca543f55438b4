package state

// A write's reply may never be read, so it is the applier that reports a large deletion.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// ManyKeys is how many must go together to make a [LargeDeletion].
const ManyKeys = 1000

// A LargeDeletion is a deletion, a transaction or a lease's revocation that has been applied.
type LargeDeletion struct {
	// Call is the name of the request's method.
	Call string
	// Key and End are those of a DeleteRange, and Lease that of a LeaseRevoke.
	Key, End string
	Lease    int64
	// Job is set in place of Caller if the write was one. An earlier [JobCaller] names its caller.
	Job            uint64
	Caller         string
	Keys, Revision int64
}

// A JobCaller says who began a job, which the file does not keep.
type JobCaller struct {
	Job    uint64
	Caller string
}

// noteDeletion follows a request that has been applied to its end.
func (u *update) noteDeletion(req proto.Message) {
	if u.changes < ManyKeys {
		return
	}
	d := LargeDeletion{Keys: u.deletedKeys, Revision: u.revision}
	switch req := req.(type) {
	case *pb.DeleteRangeRequest:
		d.Call, d.Key, d.End = "DeleteRange", string(req.Key), string(req.RangeEnd)
	case *pb.TxnRequest:
		d.Call = "Txn"
	case *pb.LeaseRevokeRequest:
		d.Call, d.Lease, d.Keys = "LeaseRevoke", req.ID, int64(u.changes)
	}
	if u.job != nil {
		d.Job = u.job.id
	} else {
		d.Caller = u.caller.Name()
	}
	if d.Keys >= ManyKeys {
		u.effects.LargeDeletions = append(u.effects.LargeDeletions, d)
	}
}
