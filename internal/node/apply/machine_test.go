package apply

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A machine is an applier on a file of its own, with the test as its log.
type machine struct {
	*Applier
	t    testing.TB
	last uint64
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newMachine(t testing.TB) *machine { return newMachineIn(t, t.TempDir()) }

func newMachineIn(t testing.TB, dir string) *machine { return newMachineAt(t, dir, compat.Newest) }

func newMachineAt(t testing.TB, dir string, version compat.Version) *machine {
	return newMachineSweeping(t, dir, version, state.Sweep)
}

func newMachineSweeping(
	t testing.TB, dir string, version compat.Version, sweep func(*backend.Sweep) (bool, error),
) *machine {
	file, err := backend.Open(backend.Options{
		Dir: dir, Quota: 8 << 30, Sweep: sweep, MayUpgrade: state.MayUpgradeFile,
		Fail:   func(err error) { t.Error(err) },
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	check(t, err)
	t.Cleanup(func() { check(t, file.Close()) })
	a := New(file, func(backend.Reader) error { return nil })
	if a.Applied() == 0 {
		check(t, a.Found(7, []state.Member{{ID: 1, Name: "one", PeerURLs: []string{"http://one"}}}, 0, version))
	}
	return &machine{Applier: a, t: t, last: a.Applied()}
}

func (m *machine) entry(req proto.Message) Entry {
	cmd, err := state.Request(state.Credential{}, req)
	check(m.t, err)
	m.last++
	return Entry{Index: m.last, Term: 1, Command: cmd}
}

func compareAndSwap(put *pb.PutRequest, seen int64) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: put.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: seen}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: put.Key}}}},
	}
}
