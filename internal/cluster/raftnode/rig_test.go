package raftnode

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/health/healthtest"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

var must = storetest.Must

// rig is member 1 of three, on a real disk. The test plays the other two, and
// decides when the log is synced. No clock ticks.
type rig struct {
	*Node
	t     *testing.T
	disk  storetest.Disk
	trio  []state.Member
	heard map[uint64]chan *raftpb.Message
	// refilled gets what any member is sent on a catch-up's connection.
	refilled chan *raftpb.Message
}

func newNetwork(t *testing.T, id uint64) *peer.Network {
	network := peer.New(peer.Options{
		Identity: func() peer.Identity { return peer.Identity{Cluster: storetest.Cluster, Member: id} },
		Logger:   slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	t.Cleanup(network.Close)
	return network
}

func newRig(t *testing.T) *rig { return startRig(t, true) }

// startRig is newRig, with a disk that is proven or not.
func startRig(t *testing.T, proven bool) *rig { return startRigAt(t, compat.Newest, proven) }

func startRigAt(t *testing.T, version compat.Version, proven bool) *rig {
	t.Parallel()
	r := &rig{t: t, trio: []state.Member{{ID: 1}}, heard: map[uint64]chan *raftpb.Message{}, refilled: make(chan *raftpb.Message, 1<<10)}
	r.trio = append(r.trio, r.play(2), r.play(3))
	r.disk = storetest.FoundAt(t, version, store.Retention{}, r.trio...)
	routes := route.NewTable()
	var err error
	r.Node, err = New(Options{
		HeartbeatInterval: time.Minute, ElectionTimeout: 10 * time.Minute, Hold: func() uint64 { return store.NoHold },
		Store: r.disk.Store, Network: newNetwork(t, 1), Routes: routes, Health: healthtest.Judge(func() uint64 { way, _ := routes.Get(); return way.Leader }),
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	must(t, err)
	t.Cleanup(func() {
		r.stop(nil)
		r.finish()
	})
	r.blockage.testing = true // so none begins in the background, where it could meet a test's inlet with no connection
	must(t, r.prover.start(proven))
	must(t, r.greeter.awaitStartupCheck())
	must(t, r.startRaft())
	r.await(func() bool { return r.links.get(2).outbox.Load() != nil && r.links.get(3).outbox.Load() != nil })
	return r
}

// play starts a member that welcomes the node and keeps what it is sent.
func (r *rig) play(id uint64) state.Member {
	heard, network := make(chan *raftpb.Message, 1<<14), newNetwork(r.t, id)
	r.heard[id] = heard
	network.Handle(peer.Raft, func(_ context.Context, conn *peer.Conn) {
		hello, err := peer.ReadJSON[greeting](conn)
		if err != nil || peer.WriteJSON(conn, replyWelcome) != nil {
			return
		}
		for frame, err := conn.ReadFrame(); err == nil; frame, err = conn.ReadFrame() {
			if m, _, _ := decodeFrame(frame); m != nil && hello.CatchUp {
				r.refilled <- m
			} else if m != nil {
				heard <- m
			}
		}
	})
	listener, err := network.Listen("http://127.0.0.1:0")
	must(r.t, err)
	go func() { _ = network.Serve(r.t.Context(), listener) }()
	return state.Member{ID: id, PeerURLs: []string{"http://" + listener.Addr().String()}}
}

// await waits until done, which is called with raft to itself, holds.
func (r *rig) await(done func() bool) {
	r.t.Helper()
	for began, ok := time.Now(), false; r.drive(func() { ok = done() }) && !ok; time.Sleep(time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			r.t.Fatal("waited in vain")
		}
	}
}

func (r *rig) sync() {
	must(r.t, r.writer.sync())
	must(r.t, r.writer.marker.mark())
}

// hear gives the node a message.
func (r *rig) hear(kind raftpb.MessageType, from, term uint64, m *raftpb.Message) {
	m.Type, m.From, m.To, m.Term = &kind, &from, &r.id, &term
	// The played members' own epochs have no IDs, but they know the node's.
	if prev := r.Store.History().At(m.GetIndex()); kind == raftpb.MsgApp && m.Context == nil && prev.ID != 0 && prev.Term == m.GetLogTerm() {
		nameHistory(m, datadir.Extend(r.Store.History().Through(m.GetIndex()), m.GetEntries()), m.GetEntries())
	}
	r.drive(func() { r.receive(m) })
}

// entriesAfter returns an append of count writes of one term, which follow (index, logTerm).
func entriesAfter(index, logTerm, term, count, commit uint64) *raftpb.Message {
	m := &raftpb.Message{Index: &index, LogTerm: &logTerm, Commit: &commit}
	for i := index + 1; i <= index+count; i++ {
		m.Entries = append(m.Entries, &raftpb.Entry{Index: new(i), Term: &term, Data: storetest.Put(i)})
	}
	return m
}

// expectSent compares the messages of one type that a member has been sent since the last call.
func (r *rig) expectSent(to uint64, kind raftpb.MessageType, want ...string) {
	r.t.Helper()
	r.links.sendMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: &to}) // marks the end
	var got []string
	for m := <-r.heard[to]; m.GetType() != raftpb.MsgTimeoutNow; m = <-r.heard[to] {
		if m.GetType() == kind && !m.GetReject() {
			got = append(got, fmt.Sprintf("term %d, index %d", m.GetTerm(), m.GetIndex()))
		}
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("%v to member %d: got %q, want %q", kind, to, got, want)
	}
}

// stand makes the node a candidate in term 2.
func (r *rig) stand() {
	r.drive(func() { r.elections.chosenTerm = 2 })
	r.winPreVote()
}

func (r *rig) winPreVote() {
	r.drive(func() {
		_ = r.raft.Campaign()
		r.settle()
		r.receive(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(uint64(2)), To: &r.id, Term: new(uint64(2))})
	})
}

// lead makes the node the leader in term 2, with its first entry, 2, applied.
func (r *rig) lead() {
	r.stand()
	r.sync()
	r.hear(raftpb.MsgVoteResp, 2, 2, &raftpb.Message{})
	r.acknowledge(2)
}

// acknowledge has every member save the leader's log up to index, and waits until raft knows that it is applied.
func (r *rig) acknowledge(index uint64) {
	r.sync()
	r.hear(raftpb.MsgAppResp, 2, 2, &raftpb.Message{Index: &index})
	r.hear(raftpb.MsgAppResp, 3, 2, &raftpb.Message{Index: &index})
	r.await(func() bool { return r.raft.BasicStatus().Applied >= index })
}

// write proposes one write, and returns once it is in the log.
func (r *rig) write() (outcome <-chan error) {
	done, index := make(chan error, 1), r.Store.LastIndex()+1
	go func() {
		ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
		defer cancel()
		results, err := r.Propose(ctx, []state.Command{storetest.Put(index)})
		if err == nil {
			err = results[0].Err
		}
		done <- err
	}()
	r.await(func() bool { return r.Store.LastIndex() == index })
	return done
}

// showStaged has the node finish the fetch of a file from this term.
func (r *rig) showStaged(index, term, donorTerm uint64, members ...state.Member) {
	file := &fetchedFile{members: members}
	file.Staged, file.DonorTerm = r.disk.Stage(r.t, index, term, members...), donorTerm
	r.drive(func() {
		r.transfer.staged = file
		r.transfer.steer(r.raft.BasicStatus())
	})
}

// awaitQuestion returns the question of the one read that waits.
func (r *rig) awaitQuestion() (asked question) {
	r.t.Helper()
	r.await(func() bool {
		r.polls.mu.Lock()
		defer r.polls.mu.Unlock()
		for number := range r.polls.waiting {
			asked = question{r.polls.boot, number}
		}
		return len(r.polls.waiting) == 1
	})
	return asked
}
