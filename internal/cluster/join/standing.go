package join

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/datadir"
	"github.com/swapline/swapline/internal/storage/raftlog"
)

const standingTimeout = 500 * time.Millisecond

// Standing is a replica's account of its disk and its settings.
type Standing struct {
	Name       string
	ID         uint64
	ClientURLs []string

	// Cluster is zero if the replica has none. If not, Members is the last
	// membership that it knows, and Founding is set if it was a founder.
	Cluster  uint64
	Members  []state.Member
	Founding *datadir.Founding

	// MayFound is set by a replica that is free to start a cluster, on the
	// terms in Charter, with Contents in its storage file.
	MayFound bool
	Charter  string
	Contents datadir.Contents
	Raise    bool // see datadir.Seed
	// HasDoubted is set while it keeps a disk that was set aside.
	HasDoubted bool

	// Newest is the highest cluster version that its build knows.
	Newest compat.Version
	// AsOf is a log index at which Members held.
	AsOf uint64 `json:",omitempty"`
	// Origin is the cluster that wrote Contents, and Revision their last.
	Origin   uint64 `json:",omitempty"`
	Revision int64  `json:",omitempty"`
	Accepted bool   `json:",omitempty"` // see datadir.Seed
	// Outline has the entries that an accepted disk's Contents came from.
	Outline  *raftlog.Outline `json:",omitempty"`
	Restored bool             `json:",omitempty"` // see datadir.Identity
	// Disputed is set if an accepted disk's state was in dispute.
	Disputed bool `json:",omitempty"`
	// Listening is set while it waits to hear from a surviving member.
	Listening bool `json:",omitempty"`
	// Stranded is set by a replica that is about to stop with ErrStranded.
	Stranded bool `json:",omitempty"`
	// Survivor names a read replica that has called it, and has the data of a store in whose place it is.
	Survivor string `json:",omitempty"`
	// Claim is the most advanced that an accepted read replica has made to it.
	Claim *Claim `json:",omitempty"`
	// Token is its --initial-cluster-token.
	Token string `json:",omitempty"`
	// WouldFoundWith names the founders that its settings allow it on an empty disk.
	WouldFoundWith []string `json:",omitempty"`
	// Clock is its wall clock.
	Clock time.Time `json:",omitzero"`
}

func (s Standing) inCluster() bool { return s.Cluster != 0 }

// hasData reports whether the replica waits to found a cluster from its file.
func (s Standing) hasData() bool { return s.Contents.Index > 0 }

func (j *Joiner) standing() (Standing, error) {
	id := j.store.Identity()
	s := Standing{Name: j.Name, ID: id.Member, ClientURLs: j.ClientURLs, Cluster: id.Cluster, Founding: id.Founding, Newest: compat.Newest, Token: j.Token}
	s.Clock = time.Now()
	if !j.Existing {
		s.WouldFoundWith = names(j.Founders)
	}
	if id.Cluster != 0 {
		known, err := j.roster()
		s.Members, s.AsOf, s.Restored = known.Members, known.Index, id.Restored
		return s, err
	}
	_, invited := j.listener.invitation()
	s.HasDoubted, s.Listening, s.Stranded = j.store.Dir.Doubted().Exists(), j.listener.listening(), j.stranded.Load()
	s.MayFound = !s.Listening && !invited && !j.chosen.Load() && !j.lacksFounders() &&
		(id.Seed != nil || !j.Existing && !s.HasDoubted && len(id.Members) == 0)
	if survivor := j.survivor.Load(); survivor != nil {
		s.Survivor = *survivor
	}
	s.Charter = fmt.Sprintf("token %q, members %s", j.Token, strings.Join(names(j.founders()), ","))
	if id.Seed == nil {
		return s, nil
	}
	s.Contents, s.Raise, s.Accepted, s.Revision = id.Seed.Contents, id.Seed.Raise, id.Seed.Accepted, j.store.Backend.Flushed().Revision
	s.Outline, s.Disputed, s.Claim = id.Outline, id.Dispute != nil, j.claims.foremost()
	var err error
	s.Origin, err = j.store.FileCluster()
	return s, err
}

func (j *Joiner) serveStanding(context.Context, peer.Identity, []byte) ([]byte, error) {
	s, err := j.standing()
	if err != nil {
		return nil, err
	}
	return json.Marshal(s)
}

// ask returns the standing of the replica at a peer URL, whatever its cluster.
func (j *Joiner) ask(ctx context.Context, url string) (s Standing, err error) {
	ctx, cancel := context.WithTimeout(ctx, j.callTimeout(url))
	defer cancel()
	reply, err := j.network.Inquire(ctx, url, peer.CallStanding)
	if err != nil {
		return s, err
	}
	return s, json.Unmarshal(reply, &s)
}

// callTimeout bounds a call that is answered at once, on a new connection.
func (j *Joiner) callTimeout(url string) time.Duration {
	const trips = 4
	return j.network.Stretch(peer.Address{URL: url}, standingTimeout, trips)
}

// answer is a standing, and where and when it was asked for.
type answer struct {
	Standing
	url   string
	asked time.Time
}

// survey returns the answers at these URLs.
func (j *Joiner) survey(ctx context.Context, urls []string) []answer {
	answers := make([]answer, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		answers[i].url, answers[i].asked = url, time.Now()
		asking.Go(func() { answers[i].Standing, _ = j.ask(ctx, url) })
	}
	asking.Wait()
	return slices.DeleteFunc(answers, func(a answer) bool { return a.ID == 0 })
}

// othersURLs returns the peer URLs of these founders and members, less this replica's.
func (j *Joiner) othersURLs(founders map[string][]string, members ...[]state.Member) (urls []string) {
	for _, m := range slices.Concat(append(members, asMembers(founders))...) {
		urls = append(urls, m.PeerURLs...)
	}
	slices.Sort(urls)
	return slices.DeleteFunc(slices.Compact(urls), func(url string) bool { return peer.Overlap(j.PeerURLs, []string{url}) })
}

// founders returns those with whom this disk would found a cluster.
func (j *Joiner) founders() map[string][]string {
	if seed := j.store.Identity().Seed; seed != nil && len(seed.Peers) > 0 {
		return seed.Peers
	}
	return j.Founders
}

// lacksFounders reports whether this is a seed that has been told that there are
// other voters, and not who they are. Each of them would found a cluster alone.
func (j *Joiner) lacksFounders() bool {
	seed := j.store.Identity().Seed
	return seed != nil && len(seed.Peers) == 0 && j.Existing && j.Unlisted
}

func names(founders map[string][]string) []string { return slices.Sorted(maps.Keys(founders)) }

// asMembers returns founders in order of name, as voters with no ID yet.
func asMembers(founders map[string][]string) (members []state.Member) {
	for _, name := range names(founders) {
		members = append(members, state.Member{Name: name, PeerURLs: founders[name]})
	}
	return members
}
