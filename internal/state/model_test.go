package state

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

// The model keeps a whole copy of the keys for every revision, for ever, and
// shares no logic with the state machine.
type model struct {
	states []modelKeys // by revision
	events []*mvccpb.Event
	leases map[int64]LeaseChange
	floor  int64
	index  uint64
	base   int64 // the revision before the current command
}

type modelKeys map[string]*mvccpb.KeyValue

func newModel() *model {
	return &model{states: []modelKeys{{}, {}}, leases: map[int64]LeaseChange{}, index: 1}
}

func (m *model) revision() int64            { return int64(len(m.states) - 1) }
func (m *model) now() modelKeys             { return m.states[m.revision()] }
func (m *model) header() *pb.ResponseHeader { return &pb.ResponseHeader{Revision: m.revision()} }

func (m *model) begin() {
	m.index++
	m.base = m.revision()
}

func (s modelKeys) within(key, end []byte) (kvs []*mvccpb.KeyValue) {
	for _, k := range slices.Sorted(maps.Keys(s)) {
		if len(end) == 0 && k == string(key) || len(end) > 0 && k >= string(key) && (string(end) == "\x00" || k < string(end)) {
			kvs = append(kvs, proto.CloneOf(s[k]))
		}
	}
	return kvs
}

// set records a change; a version of 0 is a deletion.
func (m *model) set(kv *mvccpb.KeyValue) {
	if m.revision() == m.base {
		m.states = append(m.states, maps.Clone(m.now()))
	}
	kv.ModRevision = m.revision()
	e := &mvccpb.Event{Kv: kv}
	m.now()[string(kv.Key)] = kv
	if kv.Version == 0 {
		e.Type = mvccpb.Event_DELETE
		delete(m.now(), string(kv.Key))
	}
	m.events = append(m.events, e)
}

func (m *model) history(from int64) (events []*mvccpb.Event) {
	for _, e := range m.events {
		if at := e.Kv.ModRevision; at >= from {
			e = proto.CloneOf(e)
			if at > m.floor && e.Kv.CreateRevision != at {
				e.PrevKv = m.states[at-1][string(e.Kv.Key)]
			}
			events = append(events, e)
		}
	}
	return events
}

// refusal returns the error that req meets in the present state.
func (m *model) refusal(req proto.Message) error {
	switch req := req.(type) {
	case *pb.RangeRequest:
		if req.Revision > m.revision() {
			return rpctypes.ErrGRPCFutureRev
		} else if req.Revision > 0 && req.Revision < m.floor {
			return rpctypes.ErrGRPCCompacted
		}
	case *pb.CompactionRequest:
		if req.Revision <= m.floor {
			return rpctypes.ErrGRPCCompacted
		} else if req.Revision > m.revision() {
			return rpctypes.ErrGRPCFutureRev
		}
	case *pb.PutRequest:
		if req.Lease != 0 && m.leases[req.Lease].TTL == 0 {
			return rpctypes.ErrGRPCLeaseNotFound
		} else if (req.IgnoreLease || req.IgnoreValue) && m.now()[string(req.Key)] == nil {
			return rpctypes.ErrGRPCKeyNotFound
		}
	case *pb.LeaseGrantRequest:
		if m.leases[req.ID].TTL != 0 {
			return rpctypes.ErrGRPCLeaseExist
		}
	case *pb.LeaseRevokeRequest:
		if m.leases[req.ID].TTL == 0 {
			return rpctypes.ErrGRPCLeaseNotFound
		}
	case *pb.TxnRequest:
		_, ops := m.branch(req)
		for _, op := range ops {
			if err := m.refusal(requestOf(op)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *model) do(req proto.Message) (proto.Message, error) {
	m.base = m.revision()
	if err := m.refusal(req); err != nil {
		return nil, err
	}
	switch req := req.(type) {
	case *pb.RangeRequest:
		return m.get(req), nil
	case *pb.PutRequest:
		return m.put(req), nil
	case *pb.DeleteRangeRequest:
		return m.delete(req), nil
	case *pb.TxnRequest:
		reply := m.txn(req)
		reply.Header = m.header()
		return reply, nil
	case *pb.CompactionRequest:
		m.floor = req.Revision
		return &pb.CompactionResponse{Header: m.header()}, nil
	case *pb.LeaseGrantRequest:
		m.leases[req.ID] = LeaseChange{LeaseStamp: LeaseStamp{req.ID, m.index}, TTL: max(req.TTL, 2)}
		return &pb.LeaseGrantResponse{Header: m.header(), ID: req.ID, TTL: m.leases[req.ID].TTL}, nil
	case *pb.LeaseRevokeRequest:
		m.endLease(req.ID)
		return &pb.LeaseRevokeResponse{Header: m.header()}, nil
	}
	panic("the model does not know this request")
}

func (m *model) attached(id int64) (keys [][]byte) {
	for _, kv := range m.now().within([]byte{0}, []byte{0}) {
		if kv.Lease == id {
			keys = append(keys, kv.Key)
		}
	}
	return keys
}

func (m *model) endLease(id int64) {
	m.base = m.revision()
	for _, key := range m.attached(id) {
		m.set(&mvccpb.KeyValue{Key: key})
	}
	delete(m.leases, id)
}

func (m *model) put(req *pb.PutRequest) *pb.PutResponse {
	old, checked := m.now()[string(req.Key)], m.states[m.base][string(req.Key)]
	kv := &mvccpb.KeyValue{Key: req.Key, Value: req.Value, Lease: req.Lease, Version: old.GetVersion() + 1}
	kv.CreateRevision = cmp.Or(old.GetCreateRevision(), m.base+1)
	if req.IgnoreValue {
		kv.Value = checked.Value
	}
	if req.IgnoreLease {
		kv.Lease = checked.Lease
	}
	m.set(kv)
	if !req.PrevKv {
		old = nil
	}
	return &pb.PutResponse{Header: m.header(), PrevKv: old}
}

func (m *model) delete(req *pb.DeleteRangeRequest) *pb.DeleteRangeResponse {
	kvs := m.now().within(req.Key, req.RangeEnd)
	for _, kv := range kvs {
		m.set(&mvccpb.KeyValue{Key: kv.Key})
	}
	reply := &pb.DeleteRangeResponse{Header: m.header(), Deleted: int64(len(kvs))}
	if req.PrevKv {
		reply.PrevKvs = kvs
	}
	return reply
}

func (m *model) get(req *pb.RangeRequest) *pb.RangeResponse {
	kvs := m.states[cmp.Or(req.Revision, m.revision())].within(req.Key, req.RangeEnd)
	reply := &pb.RangeResponse{Header: m.header(), Count: int64(len(kvs))}
	if req.CountOnly {
		return reply
	}
	limit := int(req.Limit)
	kvs = slices.DeleteFunc(kvs, func(kv *mvccpb.KeyValue) bool {
		return kv.ModRevision < req.MinModRevision || kv.ModRevision > cmp.Or(req.MaxModRevision, kv.ModRevision) ||
			kv.CreateRevision < req.MinCreateRevision || kv.CreateRevision > cmp.Or(req.MaxCreateRevision, kv.CreateRevision)
	})
	slices.SortStableFunc(kvs, func(a, b *mvccpb.KeyValue) int {
		if req.SortOrder == pb.RangeRequest_DESCEND {
			a, b = b, a
		}
		return []int{
			bytes.Compare(a.Key, b.Key), int(a.Version - b.Version), int(a.CreateRevision - b.CreateRevision),
			int(a.ModRevision - b.ModRevision), bytes.Compare(a.Value, b.Value),
		}[req.SortTarget]
	})
	if reply.More = limit > 0 && len(kvs) > limit; reply.More {
		kvs = kvs[:limit]
	}
	for _, kv := range kvs {
		if req.KeysOnly {
			kv.Value = nil
		}
	}
	reply.Kvs = kvs
	return reply
}

func (m *model) branch(t *pb.TxnRequest) (bool, []*pb.RequestOp) {
	for _, c := range t.Compare {
		kvs := m.states[m.base].within(c.Key, c.RangeEnd)
		if len(kvs) == 0 && c.Target == pb.Compare_VALUE {
			return false, t.Failure
		} else if len(kvs) == 0 {
			kvs = append(kvs, &mvccpb.KeyValue{})
		}
		for _, kv := range kvs {
			order := []int64{
				kv.Version - c.GetVersion(), kv.CreateRevision - c.GetCreateRevision(), kv.ModRevision - c.GetModRevision(),
				int64(bytes.Compare(kv.Value, c.GetValue())), kv.Lease - c.GetLease(),
			}[c.Target]
			if ![]bool{order == 0, order > 0, order < 0, order != 0}[c.Result] {
				return false, t.Failure
			}
		}
	}
	return true, t.Success
}

func (m *model) txn(t *pb.TxnRequest) *pb.TxnResponse {
	succeeded, ops := m.branch(t)
	reply := &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: succeeded}
	for _, op := range ops {
		r := &pb.ResponseOp{}
		switch req := requestOf(op).(type) {
		case *pb.RangeRequest:
			r.Response = &pb.ResponseOp_ResponseRange{ResponseRange: m.get(req)}
		case *pb.PutRequest:
			r.Response = &pb.ResponseOp_ResponsePut{ResponsePut: m.put(req)}
		case *pb.DeleteRangeRequest:
			r.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: m.delete(req)}
		case *pb.TxnRequest:
			r.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: m.txn(req)}
		}
		reply.Responses = append(reply.Responses, r)
	}
	return reply
}
