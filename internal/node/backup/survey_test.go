package backup

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A store is anything that answers etcd's reads: a server or a restored file.
type store interface {
	ask(req, reply proto.Message) error
	// events returns the changes of revisions [from, to], with previous values.
	events(from, to int64) []*mvccpb.Event
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func describe(kv *mvccpb.KeyValue) string {
	if kv == nil {
		return "none"
	}
	return fmt.Sprintf("%q=%q created %d changed %d version %d lease %d", kv.Key, kv.Value, kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease)
}

// survey writes down, a fact to a line, all that a client can learn from s.
func survey(t *testing.T, s store) string {
	var out strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&out, format+"\n", args...) }
	surveyKeys(t, s, say)
	surveyLeases(t, s, say)
	surveyAuth(t, s, say)
	return out.String()
}

func surveyKeys(t *testing.T, s store, say func(string, ...any)) {
	all, reply := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}, &pb.RangeResponse{}
	check(t, s.ask(all, reply))
	newest, floor := reply.Header.Revision, int64(1)
	for all.Revision = 1; all.Revision <= newest+1; all.Revision++ {
		if err := s.ask(all, reply); err != nil {
			if say("at %d: %v", all.Revision, err); all.Revision < newest {
				floor++
			}
			continue
		}
		for _, kv := range reply.Kvs {
			say("at %d: %s", all.Revision, describe(kv))
		}
	}
	for _, e := range s.events(floor, newest) {
		say("%v %s, before %s", e.Type, describe(e.Kv), describe(e.PrevKv))
	}
}

func surveyLeases(t *testing.T, s store, say func(string, ...any)) {
	var list pb.LeaseLeasesResponse
	check(t, s.ask(&pb.LeaseLeasesRequest{}, &list))
	slices.SortFunc(list.Leases, func(a, b *pb.LeaseStatus) int { return int(a.ID - b.ID) })
	for _, l := range list.Leases {
		var lease pb.LeaseTimeToLiveResponse
		check(t, s.ask(&pb.LeaseTimeToLiveRequest{ID: l.ID, Keys: true}, &lease))
		slices.SortFunc(lease.Keys, slices.Compare)
		say("lease %d for %d s: %q", l.ID, lease.GrantedTTL, lease.Keys)
	}
}

func surveyAuth(t *testing.T, s store, say func(string, ...any)) {
	var status pb.AuthStatusResponse
	var users pb.AuthUserListResponse
	var roles pb.AuthRoleListResponse
	check(t, s.ask(&pb.AuthStatusRequest{}, &status))
	check(t, s.ask(&pb.AuthUserListRequest{}, &users))
	check(t, s.ask(&pb.AuthRoleListRequest{}, &roles))
	say("auth %v at %d, roles %q", status.Enabled, status.AuthRevision, roles.Roles)
	for _, name := range users.Users {
		var user pb.AuthUserGetResponse
		check(t, s.ask(&pb.AuthUserGetRequest{Name: name}, &user))
		say("user %s: %q", name, user.Roles)
	}
	for _, name := range roles.Roles {
		var role pb.AuthRoleGetResponse
		check(t, s.ask(&pb.AuthRoleGetRequest{Role: name}, &role))
		for _, p := range role.Perm {
			say("role %s: %v %q to %q", name, p.PermType, p.Key, p.RangeEnd)
		}
	}
}

// restored is the storage file of a data directory that Restore has made.
type restored struct {
	*backend.Handle
	t    *testing.T
	seed *datadir.Seed
}

func restore(t *testing.T, path string, opts Options) restored {
	t.Helper()
	dataDir := t.TempDir()
	_, err := Restore(t.Context(), path, dataDir, opts)
	check(t, err)
	dir, err := datadir.Open(dataDir)
	check(t, err)
	defer dir.Close()
	identity, err := dir.Live().Identity()
	check(t, err)
	r := openState(t, dir.Live())
	r.seed = identity.Seed
	return r
}

func openState(t *testing.T, d datadir.Disk) restored {
	h, err := backend.Open(backend.Options{
		Dir: d.State(), Sweep: state.Sweep, Convert: state.Convert, Fail: func(err error) { t.Error(err) },
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	check(t, err)
	t.Cleanup(func() { check(t, h.Close()) })
	return restored{Handle: h, t: t}
}

func (r restored) askAs(c state.Credential, req, reply proto.Message) error {
	v := r.Pin()
	defer v.Release()
	answer, err := state.Query(r.t.Context(), v, c, req)
	if proto.Reset(reply); err == nil {
		proto.Merge(reply, answer)
	}
	return err
}

func (r restored) ask(req, reply proto.Message) error { return r.askAs(state.Server, req, reply) }

func (r restored) events(from, _ int64) (events []*mvccpb.Event) {
	v := r.Pin()
	defer v.Release()
	check(r.t, state.History(v, from, math.MaxInt64, func(e state.Event) bool {
		previous, err := state.Previous(v, e)
		check(r.t, err)
		events = append(events, &mvccpb.Event{Type: e.Type, Kv: proto.CloneOf(e.Kv), PrevKv: previous})
		return true
	}))
	return events
}
