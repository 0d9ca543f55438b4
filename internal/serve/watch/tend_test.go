package watch

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

var seeds = flag.Uint64("seeds", 10, "how many stories each randomized test tells")

func TestPauseMovesNobodyButBeingCutOffDoes(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connect(nobody)
		c.watch(key("a"))
		const pause = 10 * time.Second
		w.pause.Store(int64(pause))
		w.cutOff(true) // its connections are slow to come back
		time.Sleep(pause + time.Second)
		w.cutOff(false)
		if time.Sleep(lastMove); c.hasEnded() {
			w.t.Fatal("a pause moved the stream")
		}
		w.cutOff(true)
		go func() { // a client that reads takes the progress before the move
			select {
			case <-c.responses:
			case <-c.ended:
			}
		}()
		if time.Sleep(firstMove + 2*lagCheckInterval); !c.hasEnded() || !errors.Is(c.reason, ErrResume) {
			w.t.Errorf("a replica that is cut off kept its stream, or ended it with %v", c.reason)
		}
	})
}

func TestHelpersThatStopShortHoldNoEventBack(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connect(nobody)
		c.watch(key("a"))
		w.Do(put("a", "1"))
		w.level(w.helpers[:]...)
		w.Do(put("a", "2"))
		c.expect("2 PUT a=1", "3 PUT a=2")
	})
}

func TestEventsAreBorrowedWhileTheLeaderGivesNoIndex(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connect(nobody)
		c.watch(key("a"))
		w.leaderless.Store(true)
		for revision := 2; revision < 12; revision++ {
			w.Do(put("a", "new"))
			w.level(w.helpers[:]...)
			c.expect(fmt.Sprint(revision, " PUT a=new"))
			time.Sleep(time.Second)
		}
	})
}

// The peers have compacted what one watcher needs, and no file is on its way.
func TestWatcherThatOnlyTheLogCanServe(t *testing.T) {
	for _, logArrives := range []bool{true, false} {
		t.Run(fmt.Sprint("log=", logArrives), func(t *testing.T) {
			inWorld(t, func(w *world) {
				old, recent := w.connect(nobody), w.connect(nobody)
				old.watch(key("a"))
				recent.watch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 4})
				w.Do(put("a", "1"), put("a", "2"), put("a", "3"), &pb.CompactionRequest{Revision: 4})
				w.level(w.helpers[:]...)
				if logArrives {
					time.Sleep(logTimeout / 2)
					w.level(w.local) // the events and their compaction, in one batch
					old.expect("2 PUT a=1", "3 PUT a=2", "4 PUT a=3")
				} else if got := old.next(); got.CompactRevision != 4 {
					w.t.Errorf("got %v, want it compacted at 4", got)
				}
				recent.expect("4 PUT a=3")
			})
		})
	}
}

// One peer has compacted past the head, and the others only past a parked watcher.
func TestPeersWithDifferentFloorsKeepNobodyWaiting(t *testing.T) {
	inWorld(t, func(w *world) {
		current, parked := w.connect(nobody), w.connect(nobody)
		current.watch(key("a"))
		w.Do(put("a", "1"), put("a", "2"), put("a", "3"))
		current.expect("2 PUT a=1", "3 PUT a=2", "4 PUT a=3")
		w.Do(&pb.CompactionRequest{Revision: 3})
		w.level(w.helpers[:]...)
		w.Do(put("a", "4"), put("a", "5"), &pb.CompactionRequest{Revision: 6})
		parked.watch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
		for _, c := range []*client{current, parked} {
			if got := c.next(); got.CompactRevision == 0 {
				w.t.Errorf("got %v, want it compacted", got)
			}
		}
	})
}

// While the replica lags, installs, replays and is cut off, and its peers stall,
// die and compact, every watcher gets exactly the model's events or a true
// "compacted". Whenever the leader is in reach, that needs no help from the file.
//
// Promises: watch-4.
func TestWatchersOutliveTheirReplicasTroubles(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				s := &story{world: w, model: newModel(w.fixture, w, seed), following: []*member{w.local, w.helpers[0], w.helpers[1]}}
				for range 4 {
					for range 150 {
						s.clientStep()
						s.faultStep()
					}
					s.requireNobodyHangs()
				}
				w.level(w.local)
				s.model.passEveryStart()
				s.requireNobodyHangs()
			})
		})
	}
}

type story struct {
	*world
	model     *model
	following []*member // those that apply each entry at once
}

func (s *story) clientStep() {
	m := s.model
	s.resume()
	c := m.clients[m.rng.IntN(len(m.clients))]
	switch n := m.rng.IntN(100); {
	case n < 50:
		m.write()
	case n < 57:
		c.create()
	case n < 58:
		c.cancel(m.rng.Int64N(10))
	case n < 60:
		m.compact()
	case n < 68:
		c.askProgress()
	case n < 85:
		c.readSome(m.rng.IntN(30))
	default:
		time.Sleep(time.Duration(m.rng.IntN(400)) * time.Millisecond)
	}
	s.level(s.following...)
}

func (s *story) faultStep() {
	rng := s.model.rng
	peer := []*member{s.leader, s.helpers[0], s.helpers[1]}[rng.IntN(3)]
	switch n := rng.IntN(300); {
	case n < 4:
		s.follow(s.local, false)
		s.transferring.Store(n < 2)
	case n < 5:
		s.follow(s.local, true)
	case n < 9:
		s.install(rng.IntN(60))
	case n < 10:
		s.install(rng.IntN(30))
		s.install(rng.IntN(30))
	case n < 25 && !s.transferring.Load():
		s.replay(s.local, rng.IntN(10))
	case n < 31:
		s.follow(peer, n%2 == 0)
	case n < 37:
		peer.down.Store(n%2 == 0)
	case n < 41:
		peer.delay.Store(int64(rng.IntN(300)) * int64(time.Millisecond))
	case n < 45:
		s.leaderless.Store(n%2 == 0)
	case n < 46:
		s.pause.Store(int64(5 * time.Second))
	case n < 48:
		s.cutOff(true)
		time.Sleep(time.Duration(rng.Int64N(int64(2 * firstMove))))
		s.cutOff(false)
	}
}

func (s *story) follow(m *member, closely bool) {
	if s.following = slices.DeleteFunc(s.following, func(other *member) bool { return other == m }); closely {
		s.following = append(s.following, m)
	}
}

// resume opens the watches of a stream that has been moved again, from where they were told that they had got.
func (s *story) resume() {
	for i, old := range s.model.clients {
		if !old.hasEnded() {
			continue
		}
		if !errors.Is(old.reason, ErrResume) {
			s.t.Fatalf("a stream ended with %v", old.reason)
		}
		old.Close()
		fresh := &checkedClient{client: s.connect(nobody), model: s.model}
		for id, w := range old.watchers {
			if w.open || id >= old.created {
				request := proto.CloneOf(w.WatchCreateRequest)
				request.StartRevision = w.next
				fresh.start(request)
			}
		}
		s.model.clients[i] = fresh
	}
}

// requireNobodyHangs mends the leader alone.
func (s *story) requireNobodyHangs() {
	s.leader.down.Store(false)
	s.leaderless.Store(false)
	hanging := func(c *checkedClient) bool { return !c.finished() }
	for deadline := time.Now().Add(2 * lastMove); slices.ContainsFunc(s.model.clients, hanging); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatal("a watcher was left hanging")
		}
		s.resume()
		s.model.passEveryStart()
		s.level(s.following...)
		for _, c := range s.model.clients {
			c.askProgress()
			c.readSome(1000)
		}
	}
}
