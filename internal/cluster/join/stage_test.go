package join

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/datadir"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

// script is the joiner of "a", one of three founders, on a real blank disk and a virtual clock.
// The test gives it the answers of each survey.
type script struct {
	*Joiner
	t *testing.T
}

// nobody is a network with no one on it.
type nobody struct{}

var errNobody = errors.New("nobody is there")

func (nobody) Listen(string) (net.Listener, error)                           { return nil, errNobody }
func (nobody) Dial(context.Context, string, time.Duration) (net.Conn, error) { return nil, errNobody }
func (nobody) Lookup(context.Context, string) ([]netip.Addr, error)          { return nil, errNobody }

func urlOf(name string) string { return "http://" + name + ".test:2380" }

func play(t *testing.T, steps func(script)) {
	synctest.Test(t, func(t *testing.T) {
		disk, err := storetest.Open(t, t.TempDir(), store.Retention{})
		storetest.Must(t, err)
		logger := slog.New(slog.DiscardHandler)
		network := peer.New(peer.Options{
			Identity: func() peer.Identity { return peer.Identity{Member: disk.Identity().Member} },
			Sockets:  nobody{}, Logger: logger, Metrics: prometheus.NewRegistry(),
		})
		defer network.Close()
		founders := map[string][]string{"a": {urlOf("a")}, "b": {urlOf("b")}, "c": {urlOf("c")}}
		s := script{New(Settings{Name: "a", PeerURLs: founders["a"], Founders: founders}, disk.Store, network, logger), t}
		s.listener.start()
		steps(s)
	})
}

// free is the answer of a blank founder that has finished listening.
func (s script) free(name string) answer {
	self, err := s.standing()
	storetest.Must(s.t, err)
	return answer{Standing{Name: name, ID: uint64(name[0]), MayFound: true, Charter: self.Charter, Newest: compat.Newest}, urlOf(name)}
}

// survey requires these answers to lead to a stage, and to an outcome that says something.
func (s script) survey(want stage, says string, answers ...answer) {
	s.t.Helper()
	if outcome := fmt.Sprint(s.act(s.t.Context(), answers)); s.current() != want || !strings.Contains(outcome, says) {
		s.t.Fatalf("at %v with %q, want %v with %q", s.current(), outcome, want, says)
	}
}

func (s script) outlastListening() { time.Sleep(s.listener.period) }

func TestFoundersListenThenNeedEveryAnswer(t *testing.T) {
	play(t, func(s script) {
		b, c := s.free("b"), s.free("c")
		s.survey(listening, "listening", b, c)
		s.outlastListening()
		s.survey(negotiating, `"c" has not answered`, b)
		other := c
		other.Charter = "another"
		s.survey(negotiating, "flags differ", b, other)
		s.survey(founding, "<nil>", b, c)
		storetest.Must(s.t, s.writeGenesis(s.t.Context()))
		members, _, err := s.store.Members()
		storetest.Must(s.t, err)
		storetest.Equal(s.t, "stage", s.current(), member)
		storetest.Equal(s.t, "members in the file", len(members), 3)
	})
}

func TestADiskThatWasInvitedNeverFounds(t *testing.T) {
	play(t, func(s script) {
		b, c := s.free("b"), s.free("c")
		s.outlastListening()
		s.survey(negotiating, "has not answered")
		body, _ := json.Marshal(invitation{[]state.Member{{ID: 4, PeerURLs: []string{urlOf("d")}}}})
		_, err := s.listener.serve(s.t.Context(), peer.Identity{Cluster: 7, Member: 4}, body)
		storetest.Must(s.t, err)
		s.survey(invited, "cannot be called back", b, c)
		_ = s.step(s.t.Context()) // which notes the invitation, and finds nobody
		s.outlastListening()
		s.survey(negotiating, "a member of one has called it", b, c)
	})
}

func TestOneMemberOfAClusterOutweighsEveryFounder(t *testing.T) {
	play(t, func(s script) {
		s.outlastListening()
		s.survey(applying, "no leader", s.free("b"), s.free("c"), answer{Standing{Name: "d", ID: 4, Cluster: 7}, urlOf("d")})
	})
}

func TestAFounderWithoutTheFoundingContentsStaysBlank(t *testing.T) {
	play(t, func(s script) {
		record := &datadir.Founding{Members: []state.Member{{ID: s.store.Identity().Member}}, Contents: datadir.Contents{Term: 2, Index: 9}}
		s.survey(founding, "<nil>", answer{Standing{Name: "b", ID: 2, Cluster: 7, Founding: record}, urlOf("b")})
		storetest.Must(s.t, s.writeGenesis(s.t.Context()))
		storetest.Equal(s.t, "stage", s.current(), member)
		storetest.Equal(s.t, "applied", s.store.Applier.Applied(), 0)
	})
}

func TestNewsThatNoDiskIsLeftIsFinal(t *testing.T) {
	play(t, func(s script) {
		b, c := s.free("b"), s.free("c")
		s.outlastListening()
		s.survey(stranded, "swapline accept", answer{Standing{Name: "b", ID: 2, Stranded: true}, urlOf("b")})
		defer func() { storetest.Equal(s.t, "panic", recover(), "joining went from stranded to negotiating") }()
		_ = s.act(s.t.Context(), []answer{b, c})
	})
}

func TestAMemberIsTrustedOnlyOnceAMajorityHasPassedIt(t *testing.T) {
	play(t, func(s script) {
		s.outlastListening()
		s.survey(founding, "<nil>", s.free("b"), s.free("c"))
		storetest.Must(s.t, s.writeGenesis(s.t.Context()))
		witness, err := NewWitness(s.store.Log, 0)
		storetest.Must(s.t, err)
		vetted := make(chan error)
		go func() { vetted <- s.AwaitVetting(s.t.Context(), witness, func(Roster) {}) }()
		time.Sleep(time.Minute)
		storetest.Equal(s.t, "stage with no pass", s.current(), vetting)
		witness.PassedBy('b')
		time.Sleep(vettingGrace / 2)
		storetest.Equal(s.t, "stage while the third may object", s.current(), vetting)
		storetest.Must(s.t, <-vetted)
		storetest.Equal(s.t, "stage", s.current(), trusted)
	})
}
