package watch

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Users are enrolled, change roles and are revoked, while the file lags and lenders of
// any age break off. A revoked user hears nothing later, and the others hear everything once.
func TestRightsHoldWhateverTheAgesOfFileAndLender(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newRightsStory(t, seed)
				for range 300 {
					s.step()
				}
				s.apply(len(s.states))
				s.hub.await(s.hub.settleDoubts)
				time.Sleep(2 * MoveGrace)
				s.verify()
			})
		})
	}
}

type rightsStory struct {
	*fixture
	rng      *rand.Rand
	states   []publication // every one that the store has been in
	file     int           // the hub's, among them
	lent     *backend.View // the lender's
	machines []*machine
}

type publication struct {
	view    *backend.View
	effects state.Effects
}

// A machine is a user who may read the key of its name, until it is revoked.
type machine struct {
	name, role string
	revoked    bool
	allowed    []int64 // the revisions at which its key was written before that
	client     *client
	heard      map[int64][]int64 // by watch ID
}

func newRightsStory(t *testing.T, seed uint64) *rightsStory {
	s := &rightsStory{fixture: newFixture(t, 0), rng: rand.New(rand.NewPCG(seed, 0))}
	withReader(s.fixture)
	s.lagBehindLender()
	s.states = []publication{{view: s.Pin()}}
	s.lender.Lender.pin = func() *backend.View { s.lent.Retain(); return s.lent }
	s.Published = func(view *backend.View, fx state.Effects) {
		s.lender.Publish(view, fx)
		view.Retain()
		fx.Events, fx.Recheck = slices.Clone(fx.Events), slices.Clone(fx.Recheck)
		s.states = append(s.states, publication{view, fx})
	}
	t.Cleanup(func() {
		for _, p := range s.states {
			p.view.Release()
		}
	})
	return s
}

func (s *rightsStory) step() {
	n := s.rng.IntN(100)
	if n < 5 || len(s.machines) == 0 {
		name := fmt.Sprint("m", len(s.machines))
		s.Do(enrol(name)...)
		s.machines = append(s.machines, &machine{name: name, role: name, heard: map[int64][]int64{}})
		return
	}
	switch m := s.machines[s.rng.IntN(len(s.machines))]; {
	case n < 50:
		if s.Do(put(m.name, "v")); !m.revoked {
			m.allowed = append(m.allowed, s.Revision())
		}
	case n < 75:
		s.borrowAndBreak()
	case n < 79:
		s.apply(s.rng.IntN(12))
	case n < 81:
		s.setFile(min(s.file+s.rng.IntN(30), len(s.states)-1))
		s.hub.Swapped()
	case m.revoked:
	case n < 91:
		s.watchFromTheStart(m)
	case n < 97:
		old := m.role
		m.role += "+"
		s.Do(&pb.AuthRoleAddRequest{Name: m.role},
			&pb.AuthRoleGrantPermissionRequest{Name: m.role, Perm: &authpb.Permission{Key: []byte(m.name)}},
			&pb.AuthUserGrantRoleRequest{User: m.name, Role: m.role})
		s.Do(&pb.AuthRoleRevokePermissionRequest{Role: old, Key: []byte(m.name)})
	default:
		m.revoked = true
		s.Do(&pb.AuthRoleRevokePermissionRequest{Role: m.role, Key: []byte(m.name)})
	}
}

func (s *rightsStory) watchFromTheStart(m *machine) {
	if m.client == nil {
		m.client = s.connectAs(caller{credential: state.Credential{CommonName: m.name}, simple: true})
		go m.listen()
	}
	m.client.request(&pb.WatchCreateRequest{Key: []byte(m.name), StartRevision: 1})
}

func (m *machine) listen() {
	for {
		select {
		case response := <-m.client.responses:
			heard := m.heard[response.WatchId]
			for _, event := range response.Events {
				heard = append(heard, event.Kv.ModRevision)
			}
			m.heard[response.WatchId] = heard
		case <-m.client.ended:
			return
		}
	}
}

func (s *rightsStory) borrowAndBreak() {
	s.lent = s.states[max(0, len(s.states)-1-s.rng.IntN(3)*s.rng.IntN(15))].view
	frames := s.rng.IntN(12)
	_, _ = s.hub.borrow(func(asked request, rule func(ruling), take func(*excerpt) bool) error { // it may break
		return overLine(s.lender, func() error {
			if frames--; frames < 0 {
				return io.ErrUnexpectedEOF
			}
			return nil
		}, func(line Line) error { return streamed(line, asked, rule, take) })
	}, refuseHuge, noReprieve, noReprieve)
}

// apply moves the file on as the applier would.
func (s *rightsStory) apply(batches int) {
	for end := min(s.file+batches, len(s.states)-1); s.file < end; {
		s.setFile(s.file + 1)
		s.hub.Publish(s.states[s.file].view, s.states[s.file].effects)
	}
}

func (s *rightsStory) setFile(place int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.frozen.Release()
	s.file, s.frozen = place, s.states[place].view
	s.frozen.Retain()
}

func (s *rightsStory) verify() {
	synctest.Wait()
	for _, m := range s.machines {
		if m.client != nil && m.client.hasEnded() != m.revoked {
			s.t.Errorf("%s: revoked is %v, and the stream's end is %v", m.name, m.revoked, m.client.reason)
		}
		for id, heard := range m.heard {
			want := m.allowed
			if m.revoked {
				want = want[:min(len(heard), len(want))]
			}
			if !slices.Equal(heard, want) {
				s.t.Errorf("watch %d of %s heard %v, and was allowed %v", id, m.name, heard, m.allowed)
			}
		}
	}
}
