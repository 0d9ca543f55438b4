package raftnode

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/datadir"
	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/store"
)

const (
	// A report goes out when something in it has changed, within these bounds.
	reportAtMostEvery  = 50 * time.Millisecond
	reportAtLeastEvery = time.Second
	// reportLifetime is how long a peer's last report is believed.
	reportLifetime = 2 * time.Second
	// holdLifetime is how long the log is held for a peer that has gone silent.
	// It outlasts a stall, since one lapse wastes a whole transfer.
	holdLifetime = 15 * time.Second
	// helperLag is how many entries a peer may trail the best and still be
	// asked to answer reads: the age of a report, at 50,000 writes a second.
	helperLag = 5000
)

// report is what each member tells all the others, outside raft.
type report struct {
	// Counter is the log's, which only grows and is synced before it is told.
	Counter uint64
	Applied uint64
	// NeedsLogAfter, if not zero, asks peers not to trim past it.
	NeedsLogAfter uint64
	// Current is set by a member that follows a leader closely.
	Current bool
	// HasTurn is set by a member that is defragmenting.
	HasTurn bool
	Audit   Audit
	// Late is not sent by earlier versions.
	Late [delays]bool
}

func (r report) frame() []byte {
	frame, _ := binary.Append([]byte{frameReport}, binary.BigEndian, r) // fixed-size fields cannot fail
	return frame
}

func decodeReport(data []byte) (r report, err error) {
	_, err = binary.Decode(slices.Concat(data, make([]byte, len(r.Late))), binary.BigEndian, &r)
	return r, err
}

// witnessed is the highest counter heard from a peer, and from which of its starts.
type witnessed struct{ Boot, Counter uint64 }

// roster is the membership as of one index.
type roster struct {
	members []state.Member
	index   uint64
}

// peers is what this node has heard from the others.
type peers struct {
	log               *raftlog.Log
	boot, bootCounter uint64
	membership        atomic.Pointer[roster]
	helpers           atomic.Pointer[[]peer.Address]
	audit             atomic.Pointer[Audit]
	hasTurn, current  atomic.Bool
	// donor is the member that is sending this node a file, or zero.
	donor atomic.Uint64

	// choosing keeps an older choice of helpers from overwriting a newer one.
	choosing sync.Mutex

	// sent is this node's last report. It is used inside drive.
	sent   report
	sentAt time.Time

	mu      sync.Mutex
	reports map[uint64]heardReport
	passed  map[uint64]bool
	boots   map[uint64]uint64 // from each peer's last greeting
	// witnessed is kept in the log's note, so it outlives a restart.
	witnessed map[uint64]witnessed
	unsaved   bool
}

type heardReport struct {
	report
	at time.Time
}

func loadPeers(log *raftlog.Log) (*peers, error) {
	p := &peers{
		log: log, boot: datadir.NewID(), bootCounter: log.Counter(),
		reports: map[uint64]heardReport{}, passed: map[uint64]bool{}, boots: map[uint64]uint64{},
		witnessed: map[uint64]witnessed{},
	}
	p.helpers.Store(new([]peer.Address))
	p.audit.Store(new(Audit))
	if err := json.Unmarshal(log.Note(), &p.witnessed); err != nil {
		return nil, fmt.Errorf("read the log's note: %w", err)
	}
	return p, nil
}

func (p *peers) record(from, boot uint64, r report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reports[from] = heardReport{r, time.Now()}
	if r.Counter > p.witnessed[from].Counter {
		p.witnessed[from], p.unsaved = witnessed{boot, r.Counter}, true
	}
}

// rolledBack reports whether a peer started with less than an earlier run of it had synced.
func (p *peers) rolledBack(from uint64, hello greeting) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	seen := p.witnessed[from]
	return seen.Boot != hello.Boot && seen.Counter > hello.Counter
}

// restarted takes a peer's greeting, and reports whether its last came from another run.
func (p *peers) restarted(from uint64, hello greeting) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	last, met := p.boots[from]
	p.boots[from] = hello.Boot
	return met && last != hello.Boot
}

// saveNote hands new evidence to the log, and reports whether there was any.
func (p *peers) saveNote() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.unsaved {
		return false
	}
	if known := p.membership.Load(); known != nil && len(p.witnessed) > maxMembers {
		maps.DeleteFunc(p.witnessed, func(id uint64, _ witnessed) bool {
			_, listed := findMember(known.members, id)
			return !listed
		})
	}
	note, _ := json.Marshal(p.witnessed) // numbers cannot fail
	p.log.SetNote(note)
	p.unsaved = false
	return true
}

// forget drops a former member.
func (p *peers) forget(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.reports, id)
	delete(p.boots, id)
	delete(p.witnessed, id)
}

func (p *peers) passedBy(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.passed[id] = true
}

func (p *peers) passedCount() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.passed)
}

// recent returns the reports heard within the last age.
func (p *peers) recent(age time.Duration) map[uint64]heardReport {
	p.mu.Lock()
	defer p.mu.Unlock()
	recent := maps.Clone(p.reports)
	maps.DeleteFunc(recent, func(_ uint64, r heardReport) bool { return time.Since(r.at) > age })
	return recent
}

// hold returns the index past which trimming would cost a peer another file.
func (p *peers) hold() uint64 {
	hold := uint64(store.NoHold)
	for _, r := range p.recent(holdLifetime) {
		if r.NeedsLogAfter != 0 {
			hold = min(hold, r.NeedsLogAfter)
		}
	}
	return hold
}

// newestApplied returns the highest index that any peer has reported.
func (p *peers) newestApplied() (newest uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.reports {
		newest = max(newest, r.Applied)
	}
	return newest
}

func (n *Node) report() report {
	applied, needs := n.Store.Applier.Applied(), n.needsLogAfter()
	return report{
		Counter: n.Store.Log.Counter(), Applied: applied, NeedsLogAfter: needs,
		Current: needs == 0 && n.InTouch() && applied+helperLag >= n.peers.newestApplied(),
		HasTurn: n.peers.hasTurn.Load(),
		Audit:   *n.peers.audit.Load(),
		Late:    n.lateness.own(),
	}
}

// announce sends a report if one is due. A new need for the log cannot wait.
func (n *Node) announce() {
	p := n.peers
	age := time.Since(p.sentAt)
	if age < reportAtMostEvery && (p.sent.NeedsLogAfter != 0 || n.needsLogAfter() == 0) {
		return
	}
	if r := n.report(); r != p.sent || age > reportAtLeastEvery-n.HeartbeatInterval {
		p.sent, p.sentAt = r, time.Now()
		p.current.Store(r.Current)
		n.links.broadcast(r.frame())
	}
}

func (n *Node) hearReport(from, boot uint64, r report) {
	n.peers.record(from, boot, r)
	n.chooseHelpers()
}

// Helpers returns the followers that are up to date, to which this node can
// turn for a read or a file. The caller must not change the slice.
func (n *Node) Helpers() []peer.Address { return *n.peers.helpers.Load() }

// chooseHelpers runs after each report and each change of leader or donor.
func (n *Node) chooseHelpers() {
	n.peers.choosing.Lock()
	defer n.peers.choosing.Unlock()
	way, _ := n.Routes.Get()
	reports, newest := n.peers.recent(reportAtLeastEvery*3/2), n.peers.newestApplied()
	var helpers []peer.Address
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		r := reports[id]
		if address, ok := n.links.address(id); ok && id != way.Leader && r.Current && r.Applied+helperLag >= newest {
			helpers = append(helpers, address)
		}
	}
	if donor := n.peers.donor.Load(); len(helpers) > 1 { // its replies would queue behind the file
		helpers = slices.DeleteFunc(helpers, func(a peer.Address) bool { return a.Member == donor })
	}
	n.peers.helpers.Store(&helpers)
}

// InTouch reports whether clients of this cluster could renew leases just now:
// whether this node has lately heard from a leader, or as one from a majority.
func (n *Node) InTouch() bool { return n.inTouch.Load() }

func (n *Node) heardFromCluster(status raft.BasicStatus) bool {
	heard := func(id uint64) bool {
		return id == n.id || time.Since(n.lastHeard[id]) < 3*n.HeartbeatInterval
	}
	if status.RaftState != raft.StateLeader {
		return status.Lead != raft.None && heard(status.Lead)
	}
	return hasMajority(n.voters, heard)
}

func hasMajority(voters []uint64, counts func(id uint64) bool) bool {
	count := 0
	for _, id := range voters {
		if counts(id) {
			count++
		}
	}
	return count > len(voters)/2
}
