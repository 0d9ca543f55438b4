package state

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/storage/backend"
)

// AuthEnabled reports whether requests need a credential.
func AuthEnabled(r backend.Reader) (bool, error) {
	a, err := loadAuth(r)
	return a.enabled, err
}

// MayRead authorises reading a range in etcd's notation.
func MayRead(r backend.Reader, c Credential, key, end []byte) error {
	p, err := identify(r, c)
	if err != nil {
		return err
	}
	return p.access(p.read, key, end)
}

// authorize holds the rule for every request. What it does not list needs root.
func (p *principal) authorize(r backend.Reader, req proto.Message) error {
	if p.root {
		return nil
	}
	switch req := req.(type) {
	case *pb.RangeRequest:
		return p.access(p.read, req.Key, req.RangeEnd)
	case *pb.PutRequest:
		if err := p.modify(req.Key, nil, req.PrevKv); err != nil || req.Lease == 0 {
			return err
		}
		return p.accessLease(r, p.write, req.Lease)
	case *pb.DeleteRangeRequest:
		return p.modify(req.Key, req.RangeEnd, req.PrevKv)
	case *pb.TxnRequest:
		return p.authorizeTxn(r, req)
	case *pb.LeaseGrantRequest:
		return p.authenticated()
	case *pb.LeaseRevokeRequest:
		return p.accessLease(r, p.write, req.ID)
	case *pb.LeaseKeepAliveRequest:
		return p.accessLease(r, p.write, req.ID)
	case *pb.LeaseTimeToLiveRequest:
		if !req.Keys {
			return p.authenticated()
		}
		return p.accessLease(r, p.read, req.ID)
	case *pb.LeaseLeasesRequest:
		return p.readAllLeases(r)
	}
	if p.mayInspect(req) {
		return nil
	}
	return p.administer()
}

// mayInspect lists the administrative reads that do not need root.
func (p *principal) mayInspect(req proto.Message) bool {
	switch req := req.(type) {
	case *pb.AuthStatusRequest:
		return true
	case *pb.AlarmRequest:
		return req.Action == pb.AlarmRequest_GET && p.authenticated() == nil
	case *pb.MemberListRequest:
		return p.authenticated() == nil
	case *pb.AuthUserGetRequest:
		return req.Name == p.name
	case *pb.AuthRoleGetRequest:
		return slices.Contains(p.roles, req.Role)
	}
	return false
}

// authorizeTxn checks both branches, whichever will run.
func (p *principal) authorizeTxn(r backend.Reader, t *pb.TxnRequest) error {
	for _, c := range t.Compare {
		if err := p.access(p.read, c.Key, c.RangeEnd); err != nil {
			return err
		}
	}
	return checkOps(t, func(op *pb.RequestOp) error { return p.authorize(r, requestOf(op)) })
}

func (p *principal) authenticated() error {
	switch {
	case p.root || p.exists || p.tolerated:
		return nil
	case p.name == "":
		return rpctypes.ErrGRPCUserEmpty
	}
	return rpctypes.ErrGRPCPermissionDenied
}

func (p *principal) administer() error {
	switch {
	case p.root:
		return nil
	case p.name == "":
		return rpctypes.ErrGRPCUserEmpty
	case !p.exists:
		return rpctypes.ErrGRPCUserNotFound
	}
	return rpctypes.ErrGRPCPermissionDenied
}

func (p *principal) access(allowed spanUnion, key, end []byte) error {
	if err := p.authenticated(); err != nil || p.root || allowed.covers(key, end) {
		return err
	}
	return rpctypes.ErrGRPCPermissionDenied
}

func (p *principal) modify(key, end []byte, returnsPrevious bool) error {
	if err := p.access(p.write, key, end); err != nil || !returnsPrevious {
		return err
	}
	return p.access(p.read, key, end)
}

// accessLease checks every key of a lease. It skips from each allowed span to
// the first key past it, so a lease with a million keys costs a few seeks.
func (p *principal) accessLease(r backend.Reader, allowed spanUnion, id int64) error {
	if err := p.authenticated(); err != nil || p.root {
		return err
	}
	for from := []byte{}; from != nil; {
		start := from
		from = nil
		err := attachedKeys(r, id, start, func(key []byte) (bool, error) {
			s, ok := allowed.find(key)
			if !ok {
				return false, rpctypes.ErrGRPCPermissionDenied
			}
			from = s.to
			return false, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *principal) readAllLeases(r backend.Reader) error {
	if err := p.authenticated(); err != nil {
		return err
	}
	return scan(r, leaseKeysBucket, span{}, func(key, _ []byte) (bool, error) {
		return true, p.access(p.read, key[min(leaseIDBytes, len(key)):], nil)
	})
}
