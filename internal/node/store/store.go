// Package store is one replica's disk at work: its identity, its log, its storage file and the applier that moves
// entries from the one to the other. Voters and read replicas differ only in where their entries come from.
//
// The log and the file are synced apart, so a crash can leave either ahead. And a disk can come back damaged or old.
//
//  1. The storage file is the truth. The log continues from the index stored in it, and is never trimmed past that
//     index. Otherwise a restart would apply an entry twice, or not at all.
//  2. A disk that may have forgotten anything is never used under its old identity, since it could vote twice in one
//     term. It is quarantined ("set aside" and "in doubt" in the code), and the replica rejoins under a new ID.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/snapshot"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

// Options configures a Store.
type Options struct {
	Dir         *datadir.Dir
	ReadReplica bool
	// Prefixes, if there are any, make a read replica partial.
	Prefixes  state.Prefixes
	Quota     int64
	Retention Retention
	// WholeFiles is that of [snapshot.ReceiverOptions].
	WholeFiles bool
	// PretendHeavy is that of [backend.Options].
	PretendHeavy bool
	// Fail is told of a failed flush, or of damage that any reader meets.
	Fail    func(error)
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Store is an open disk.
type Store struct {
	Dir      *datadir.Dir
	Log      *raftlog.Log
	Backend  *backend.Handle
	Applier  *apply.Applier
	Receiver *snapshot.Receiver
	Prefixes state.Prefixes

	logger  *slog.Logger
	trimmer trimmer
	erasure erasure
	history history
	dispute atomic.Pointer[datadir.Dispute]
	// diskID is the ID that stays on a read replica's disk, while this run has another.
	diskID uint64
	// expected is set by Expect.
	expected state.StoreID
	forks    forks
	scrutiny atomic.Int32
	// lastDonor is the peer that Fetch last reached.
	lastDonor peer.Address

	identityMu wait.Mutex // orders updates
	identity   atomic.Pointer[datadir.Identity]

	heardVersion atomic.Uint32 // the highest that a peer has stated
}

// blankNote marks a log as ours. A log without a note has just been created,
// which is how a deleted log is told from an empty one.
var blankNote = []byte("{}")

// Open opens the live disk, or creates it. If the disk cannot be trusted, the
// error is one for which Doubted is true.
func Open(o Options) (_ *Store, err error) {
	if err := o.Dir.RequireNoRestore(); err != nil {
		return nil, err
	}
	live := o.Dir.Live()
	id, err := live.Identity()
	hasIdentity := !errors.Is(err, fs.ErrNotExist)
	if err != nil && hasIdentity {
		return nil, err
	}
	if hasIdentity && id.ReadReplica != o.ReadReplica {
		return nil, roleMismatch(o, id)
	}
	if id.Member == 0 && !o.ReadReplica {
		if err := vfs.RequireLastingIdentity(o.Dir.Path()); err != nil {
			return nil, err
		}
	}

	s := &Store{Dir: o.Dir, Prefixes: o.Prefixes, logger: o.Logger}
	defer func() {
		if err != nil {
			_ = s.Close()
		}
	}()
	for _, dir := range []string{string(live), live.Log(), live.State()} {
		if err := vfs.Mkdir("datadir.layout", dir); err != nil {
			return nil, err
		}
	}
	// A read replica promises nothing, so a copy of its disk is as good as the original.
	s.Log, err = raftlog.Open(raftlog.Options{Dir: live.Log(), AllowCopy: o.ReadReplica, Fail: o.Fail, Logger: o.Logger, Metrics: o.Metrics})
	if err != nil {
		return nil, err
	}
	s.Backend, err = backend.Open(backend.Options{
		Dir: live.State(), Quota: o.Quota, Sweep: state.Sweep, Convert: state.Convert,
		MayUpgrade: state.MayUpgradeFile, PretendHeavy: o.PretendHeavy, Fail: o.Fail, Logger: o.Logger, Metrics: o.Metrics,
	})
	if err != nil {
		return nil, err
	}
	s.Applier = apply.New(s.Backend, s.versionRaised)
	s.Receiver = snapshot.NewReceiver(snapshot.ReceiverOptions{Backend: s.Backend, WholeFiles: o.WholeFiles, Logger: o.Logger, Metrics: o.Metrics})
	if s.LastIndex() > 0 {
		s.EraseLog()
	}
	s.forks.start(id.Marks, o.Metrics)
	s.trimmer = trimmer{
		Retention: o.Retention, lastCut: s.Applier.Applied(),
		leastHeld: leastHeld, minRetained: minRetained, maxRetained: maxRetained,
	}
	if o.ReadReplica && id.Member != 0 {
		id.Listing = cmp.Or(id.Listing, id.Member)
		s.diskID, id.Member = id.Member, datadir.NewID() // copies of this disk may be running too
	}
	s.identity.Store(&id)
	if id.Seed == nil { // an accepted disk only tells its fellow founders of a dispute
		s.dispute.Store(id.Dispute)
	}
	if id.Outdated { // the file has been converted, which closes the disk to the first release
		if err := s.UpdateIdentity(func(id *datadir.Identity) {
			id.Outdated, id.Received = false, datadir.Received{Origin: UnknownOrigin, Index: s.Applier.Applied()}
		}); err != nil {
			return nil, err
		}
	}

	switch {
	case id.Seed != nil && id.Seed.Contents.Index != s.Applier.Applied():
		err = &Doubt{Reason: "the storage file is not the one that was restored or accepted"}
	case id.Member == 0:
		err = s.baptize(o.ReadReplica)
	default:
		err = s.checkWhole()
	}
	if err != nil {
		return nil, err
	}
	view := s.Backend.Pin()
	defer view.Release()
	if err := s.checkPrefixes(view); err != nil {
		return nil, err
	}
	if err := s.noteVersionOf(view); err != nil {
		return nil, err
	}
	if err := s.AlignLog(); err != nil || !id.WasMember {
		return s, err
	}
	return s, s.UpdateIdentity(func(id *datadir.Identity) { id.WasMember = false })
}

func roleMismatch(o Options, id datadir.Identity) error {
	if o.ReadReplica && id.Seed != nil {
		return fmt.Errorf("%s is to bootstrap a cluster: drop --follow, and give every voter one --initial-cluster "+
			"that lists them all", o.Dir.Path())
	}
	if o.ReadReplica {
		return fmt.Errorf("%s belongs to a cluster member: drop --follow, or give the read replica a new --data-dir", o.Dir.Path())
	}
	return fmt.Errorf("%s belongs to a read replica: pass --follow, or give the member a new --data-dir", o.Dir.Path())
}

// baptize gives a new disk its random ID.
func (s *Store) baptize(readReplica bool) error {
	used := s.Applier.Applied() > 0 || s.Log.HardState().GetTerm() > 0
	if used && s.Identity().Seed == nil {
		return &Doubt{Reason: "the identity file is missing"}
	}
	s.Log.SetNote(blankNote)
	if err := s.Log.Sync(); err != nil {
		return err
	}
	former, _ := s.Dir.Doubted().Identity() // there is usually none
	_, assigned := s.Dir.AssignedRole()
	return s.UpdateIdentity(func(id *datadir.Identity) {
		id.Member, id.ReadReplica, id.Reassigned = datadir.NewID(), readReplica, assigned
		if readReplica {
			id.Listing, id.FormerListings = cmp.Or(former.Listing, former.Member, id.Member), former.FormerListings
		}
	})
}

// checkWhole makes sure that the log and the file are the ones that the identity was written beside.
func (s *Store) checkWhole() error {
	id, applied := s.Identity(), s.Applier.Applied()
	if len(s.Log.Note()) == 0 {
		return &Doubt{Reason: "the log is missing"}
	}
	if applied < s.FirstIndex()-1 {
		return &Doubt{Reason: fmt.Sprintf("the storage file ends at index %d, but the log starts at %d", applied, s.FirstIndex())}
	}
	if id.Cluster == 0 || id.Genesis || applied == 0 {
		return nil
	}
	cluster, err := s.FileCluster()
	if err == nil && cluster != id.Cluster {
		return &Doubt{Reason: "the storage file belongs to another cluster"}
	}
	return err
}

// FirstIndex returns the index of the log's first entry.
func (s *Store) FirstIndex() uint64 {
	first, _ := s.Log.FirstIndex() // the error is only there for raft's interface
	return first
}

// LastIndex returns the index of the log's last entry.
func (s *Store) LastIndex() uint64 {
	last, _ := s.Log.LastIndex()
	return last
}

// FileCluster returns the cluster ID in the storage file, which is zero in a blank one.
func (s *Store) FileCluster() (uint64, error) {
	view := s.Backend.Pin()
	defer view.Release()
	return state.ClusterID(view)
}

// Members returns the applied membership, and the index at which it was read.
func (s *Store) Members() ([]state.Member, uint64, error) {
	view := s.Backend.Pin()
	defer view.Release()
	members, err := state.Members(view)
	return members, view.Mark().Index, err
}

// Identity returns the disk's identity. The caller must not change it.
func (s *Store) Identity() *datadir.Identity { return s.identity.Load() }

// UpdateIdentity changes the identity on disk, and then in memory.
func (s *Store) UpdateIdentity(change func(*datadir.Identity)) error {
	s.identityMu.Lock()
	defer s.identityMu.Unlock()
	id := *s.Identity()
	change(&id)
	id.Version = max(id.Version, s.Identity().Version)
	saved := id
	saved.Member = cmp.Or(s.diskID, id.Member)
	if err := s.Dir.Live().SaveIdentity(saved); err != nil {
		return err
	}
	s.identity.Store(&id)
	return nil
}

// Close flushes and closes the files. The applier must have stopped.
func (s *Store) Close() error {
	s.history.saves.Wait()
	var errs []error
	if s.Receiver != nil {
		s.Receiver.Close()
	}
	if s.Backend != nil {
		errs = append(errs, s.Backend.Close())
	}
	if s.Log != nil {
		errs = append(errs, s.Log.Close())
	}
	return errors.Join(errs...)
}
