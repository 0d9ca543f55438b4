// Package storetest opens real stores for the tests of the packages that drive them.
package storetest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Cluster is the ID of the cluster that Found starts.
const Cluster = 7

// Disk is an open store whose applier runs.
type Disk struct {
	*store.Store
	// Stop closes it, as the end of the test does. What the log has not synced is lost.
	Stop func()
}

// Open opens the data directory at path.
func Open(t *testing.T, path string, retention store.Retention) (Disk, error) {
	dir, err := datadir.Open(path)
	if err != nil {
		return Disk{}, err
	}
	s, err := store.Open(store.Options{
		Dir: dir, Quota: 1 << 20, Retention: retention, Fail: func(err error) { t.Error(err) },
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	if err != nil {
		return Disk{}, errors.Join(err, dir.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- s.Applier.Run(ctx, apply.Unobserved{}) }()
	stop := sync.OnceFunc(func() {
		cancel()
		Must(t, errors.Join(<-stopped, s.Close(), dir.Close()))
	})
	t.Cleanup(stop)
	return Disk{s, stop}, nil
}

// Found returns the disk of a new cluster's first member, at index 1 and term 1.
func Found(t *testing.T, retention store.Retention, members ...state.Member) Disk {
	return FoundAt(t, compat.Newest, retention, members...)
}

// FoundAt is Found for a cluster of any version.
func FoundAt(t *testing.T, version compat.Version, retention store.Retention, members ...state.Member) Disk {
	d, err := Open(t, t.TempDir(), retention)
	Must(t, err)
	Must(t, d.Applier.Found(Cluster, members, 0, version))
	Must(t, d.Backend.Flush(t.Context()))
	Must(t, d.AlignLog())
	Must(t, d.UpdateIdentity(func(id *datadir.Identity) {
		*id = datadir.Identity{Member: members[0].ID, Cluster: Cluster, Since: 1, Members: members}
	}))
	return d
}

// Put returns a command that gives the one key of these tests a value.
func Put(value uint64) state.Command {
	command, _ := state.Internal(&pb.PutRequest{Key: []byte("key"), Value: fmt.Append(nil, value)}) // a known request
	return command
}

// BeginDeletion puts long keys under "job/", and takes the first step of a job that deletes them.
func BeginDeletion(t *testing.T, h *backend.Handle) {
	batch := h.Begin()
	defer batch.Publish()
	run := func(command state.Command, err error) {
		Must(t, err)
		result, err := state.Apply(batch, batch.Mark().Index+1, batch.Mark().Term, command, false, new(state.Effects))
		Must(t, errors.Join(err, result.Err))
	}
	run(state.RaiseVersion(state.JobsSince), nil)
	for i := range 1000 { // enough for their deletion to spill
		run(state.Internal(&pb.PutRequest{Key: fmt.Appendf(nil, "job/%-8000d", i)}))
	}
	deletion, err := state.Internal(&pb.DeleteRangeRequest{Key: []byte("job/"), RangeEnd: []byte("job0")})
	run(deletion.AsJob(), err)
	run(new(state.Plan).Next(batch, state.StepWork))
}

// WantDeletionDone fails the test unless that job has ended, and left no key.
func WantDeletionDone(t *testing.T, h *backend.Handle) {
	t.Helper()
	view := h.Pin()
	defer view.Release()
	job, jobErr := state.JobIn(view)
	left, err := state.Query(t.Context(), view, state.Server, &pb.RangeRequest{Key: []byte("job/"), RangeEnd: []byte("job0"), KeysOnly: true})
	Must(t, errors.Join(jobErr, err))
	Equal(t, "the job", job, 0)
	Equal(t, "keys left", left.(*pb.RangeResponse).Count, 0)
}

// Stage stages another replica's file, which has a Put at each index from 2 to last.
func (d Disk) Stage(t *testing.T, last, term uint64, members ...state.Member) *backend.Staged {
	donor := Found(t, store.Retention{}, members...)
	batch := donor.Backend.Begin()
	for index := uint64(2); index <= last; index++ {
		_, err := state.Apply(batch, index, term, Put(index), false, new(state.Effects))
		Must(t, err)
	}
	batch.Publish()
	return d.StageFrom(t, donor)
}

// StageFrom stages the donor's file.
func (d Disk) StageFrom(t *testing.T, donor Disk) *backend.Staged {
	image, err := donor.Backend.Checkpoint(t.Context())
	Must(t, err)
	defer image.Release()
	staging, err := d.Backend.Stage(image.Size())
	Must(t, err)
	_, err = image.WriteTo(staging)
	Must(t, err)
	staged, err := staging.Finish(t.Context())
	Must(t, err)
	return staged
}

// Must ends the test on an error.
func Must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Equal fails the test unless got is want.
func Equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
