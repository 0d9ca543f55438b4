package migrate

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// pageBytes is how much of the keys is compared at a time.
const pageBytes = 1 << 20

var errStoresDiffer = errors.New("the stores differ")

// Compared counts what was found to be the same in both stores.
type Compared struct{ Keys, Leases, Users, Roles int }

// A comparer checks that the mirror equals etcd.
type comparer struct {
	*mirror
	leases   *leaseCopier
	accounts *accountCopier
}

// compare reads both stores through. etcd's own hash of its keys would hold up its writes for as long as that takes.
func (cm *comparer) compare(ctx context.Context) (c Compared, err error) {
	if phase := cm.record.Load().Phase; phase != state.Following {
		return c, fmt.Errorf("the migration is %s, and not following etcd", phaseNames[phase])
	}
	for from := []byte{0}; from != nil; {
		keys, next, err := cm.comparePage(ctx, from)
		if errors.Is(err, rpctypes.ErrGRPCCompacted) && wait.Sleep(ctx, retryPause) { // since the mirror's revision
			continue
		} else if err != nil {
			return c, err
		}
		c.Keys, from = c.Keys+keys, next
	}
	if c.Users, c.Roles, err = cm.compareAccounts(ctx); err != nil {
		return c, err
	}
	cm.leases.mu.Lock()
	defer cm.leases.mu.Unlock()
	c.Leases, err = cm.leases.copyLeases(ctx, true)
	return c, err
}

// comparePage compares some keys, at the mirror's newest revision. It returns how many, and where the next page starts, if there is one.
func (cm *comparer) comparePage(ctx context.Context, from []byte) (keys int, next []byte, _ error) {
	ctx, cancel := context.WithTimeout(ctx, lookLimit)
	defer cancel()
	request := &pb.RangeRequest{Key: from, RangeEnd: []byte{0}}
	piece, err := cm.ownPage(ctx, request, pageBytes)
	var own pb.RangeResponse
	if err == nil {
		err = proto.Unmarshal(piece.Keys, &own)
	}
	if err != nil {
		return 0, nil, err
	}
	if request.Revision, request.Limit = piece.Revision, int64(len(own.Kvs)+1); !piece.Done {
		next = append(own.Kvs[len(own.Kvs)-1].Key, 0)
		request.RangeEnd = next
	}
	theirs, err := etcd.Call[*pb.RangeResponse](ctx, cm.etcd, request)
	for i := 0; err == nil && i < max(len(own.Kvs), len(theirs.Kvs)); i++ {
		if i >= min(len(own.Kvs), len(theirs.Kvs)) || !proto.Equal(own.Kvs[i], theirs.Kvs[i]) {
			err = fmt.Errorf("%w at revision %d: etcd has %s, and this cluster has %s. Check etcd with `etcdctl endpoint hashkv --cluster`, and begin again with empty replicas",
				errStoresDiffer, piece.Revision, describe(theirs.Kvs[i:]), describe(own.Kvs[i:]))
		}
	}
	return len(own.Kvs), next, err
}

// ownPage returns at least one key, unless there is none.
func (cm *comparer) ownPage(ctx context.Context, request *pb.RangeRequest, room int) (state.Piece, error) {
	view := cm.pin()
	defer view.Release()
	for {
		piece, err := new(state.Querier).Scan(ctx, view, state.Server, request, state.Cursor{}, state.Room{Keys: make([]byte, 0, room)})
		if err != nil || piece.Done || len(piece.Keys) > 0 {
			return piece, err
		}
		room = piece.NextBytes
	}
}

func describe(kvs []*mvccpb.KeyValue) string {
	if len(kvs) == 0 {
		return "no key"
	}
	kv := kvs[0]
	return fmt.Sprintf("%.100q (version %d, of revision %d, with %d bytes and lease %x)", kv.Key, kv.Version, kv.ModRevision, len(kv.Value), kv.Lease)
}

func (cm *comparer) compareAccounts(ctx context.Context) (users, roles int, _ error) {
	for cm.accounts.inDoubt() {
		if !wait.Sleep(ctx, retryPause) {
			return 0, 0, errAccountsBehind
		}
	}
	theirs, exact, err := cm.etcd.Rights(ctx)
	for err == nil && !exact {
		theirs, exact, err = cm.etcd.Rights(ctx)
	}
	if err != nil {
		return 0, 0, err
	}
	if !cm.awaitRecord(ctx, func(r state.Migration) bool { return r.Passwords >= etcd.StampOf(theirs) }) {
		return 0, 0, errAccountsBehind
	}
	own, err := cm.accounts.ownAccounts()
	if err != nil {
		return 0, 0, err
	}
	own.complete(theirs)
	if etcd.StampOf(own.Accounts) != etcd.StampOf(theirs) {
		return 0, 0, errAccountsChanged
	}
	if d := own.changesTo(theirs)[0]; len(d.Users)+len(d.Roles)+len(d.GoneUsers)+len(d.GoneRoles) > 0 {
		return 0, 0, errors.New("the stores' users or roles differ: begin again with empty replicas")
	}
	return len(theirs.Users), len(theirs.Roles), nil
}
