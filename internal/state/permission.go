package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// MayRead authorises reading a range in etcd's notation.
func MayRead(r backend.Reader, c Credential, key, end []byte) error {
	p, err := auth.Identify(r, c)
	if err != nil {
		return err
	}
	return p.MayRead(key, end)
}

// authorize holds the rule for every request. What it does not list needs root.
func authorize(r backend.Reader, p *auth.Principal, req proto.Message) error {
	if p.IsRoot() {
		return nil
	}
	switch req := req.(type) {
	case *pb.RangeRequest:
		return p.MayRead(req.Key, req.RangeEnd)
	case *pb.PutRequest:
		if err := mayModify(p, req.Key, nil, req.PrevKv); err != nil || req.Lease == 0 {
			return err
		}
		return accessLease(r, p, p.Writable, req.Lease)
	case *pb.DeleteRangeRequest:
		return mayModify(p, req.Key, req.RangeEnd, req.PrevKv)
	case *pb.TxnRequest:
		if err := authorizeTxn(r, p, req, map[int64]bool{}); err != nil || p.Authenticated() == nil {
			return err
		}
		// It names no key, and has no login.
		rules, err := schema.RulesOf(r)
		if err != nil || !rules.EmptyTxnNeedsLogin {
			return err
		}
		return p.Authenticated()
	case *pb.LeaseGrantRequest:
		return p.Authenticated()
	case *pb.LeaseRevokeRequest:
		return accessLease(r, p, p.Writable, req.ID)
	case *pb.LeaseKeepAliveRequest:
		return accessLease(r, p, p.Writable, req.ID)
	case *pb.LeaseTimeToLiveRequest:
		if !req.Keys {
			return p.Authenticated()
		}
		return accessLease(r, p, p.Readable, req.ID)
	case *pb.LeaseLeasesRequest:
		return readAllLeases(r, p)
	case *quotaListRequest:
		return p.May(auth.Monitor)
	}
	if mayInspect(p, req) {
		return nil
	}
	return p.MayAdminister()
}

// mayInspect lists the administrative reads that do not need root.
func mayInspect(p *auth.Principal, req proto.Message) bool {
	switch req := req.(type) {
	case *pb.AuthStatusRequest:
		return true
	case *pb.AlarmRequest:
		return req.Action == pb.AlarmRequest_GET && p.Authenticated() == nil
	case *pb.MemberListRequest:
		return p.Authenticated() == nil
	case *pb.AuthUserGetRequest:
		return p.Is(req.Name)
	case *pb.AuthRoleGetRequest:
		if power, asked := auth.PowerIn(req.Role); asked {
			return p.May(power) == nil
		}
		return p.Holds(req.Role)
	}
	return false
}

// authorizeTxn checks both branches, whichever will run, and each lease once.
func authorizeTxn(r backend.Reader, p *auth.Principal, t *pb.TxnRequest, checked map[int64]bool) error {
	for _, c := range t.Compare {
		if err := p.MayRead(c.Key, c.RangeEnd); err != nil {
			return err
		}
	}
	return checkOps(t, func(op *pb.RequestOp) error {
		switch req := requestOf(op).(type) {
		case *pb.TxnRequest:
			return authorizeTxn(r, p, req, checked)
		case *pb.PutRequest:
			if checked[req.Lease] {
				return mayModify(p, req.Key, nil, req.PrevKv)
			}
			checked[req.Lease] = true
		}
		return authorize(r, p, requestOf(op))
	})
}

func mayModify(p *auth.Principal, key, end []byte, returnsPrevious bool) error {
	if err := p.MayWrite(key, end); err != nil || !returnsPrevious {
		return err
	}
	return p.MayRead(key, end)
}

// keysPerSeek keys of a lease take about as long to pass over as one seek does.
const keysPerSeek = 16

// accessLease checks every key of a lease, and calls allowed once for each span that holds any. It seeks
// past a span that holds many, so a lease with a million keys under one permission costs two seeks.
func accessLease(r backend.Reader, p *auth.Principal, allowed func(key []byte) (schema.Span, bool), id int64) error {
	if err := p.Authenticated(); err != nil || p.IsRoot() {
		return err
	}
	for from := []byte{}; from != nil; {
		var span schema.Span
		passed := 0
		start := from
		from = nil
		err := attachedKeys(r, id, start, func(key []byte) (more bool, _ error) {
			if passed == 0 || !span.Holds(key) {
				var ok bool
				span, ok = allowed(key)
				if !ok {
					return false, rpctypes.ErrGRPCPermissionDenied
				}
				passed = 0
			}
			passed++
			if passed < keysPerSeek {
				return true, nil
			}
			from = span.To
			return false, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func readAllLeases(r backend.Reader, p *auth.Principal) error {
	if err := p.Authenticated(); err != nil {
		return err
	}
	return allAttachedKeys(r, func(key []byte) error { return p.MayRead(key, nil) })
}
