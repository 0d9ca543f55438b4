package raftnode

import (
	"context"
	"encoding/json"
	"errors"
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
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/wait"
)

const (
	joinPause       = 50 * time.Millisecond
	standingTimeout = 500 * time.Millisecond
	acceptHint      = "stop every member, run `swapline accept --data-dir DIR` on each, and start them again"
)

// standing is a replica's answer to one that is looking for its cluster.
type standing struct {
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
}

func (n *Node) standing() standing {
	id := n.Store.Identity()
	s := standing{
		Name: n.Name, ID: id.Member, ClientURLs: n.ClientURLs,
		Cluster: id.Cluster, Members: id.Members, Founding: id.Founding, Newest: compat.Newest,
	}
	if id.Cluster == 0 {
		s.HasDoubted = n.Store.Dir.Doubted().Exists()
		s.MayFound = id.Seed != nil || !n.Existing && !s.HasDoubted
		s.Charter = fmt.Sprintf("token %q, members %s", n.Token, strings.Join(slices.Sorted(maps.Keys(n.founders())), ","))
	}
	if id.Seed != nil {
		s.Contents, s.Raise = id.Seed.Contents, id.Seed.Raise
	}
	return s
}

func (n *Node) serveStanding(context.Context, peer.Identity, []byte) ([]byte, error) {
	return json.Marshal(n.standing())
}

func (n *Node) askStanding(ctx context.Context, url string) (s standing, err error) {
	ctx, cancel := context.WithTimeout(ctx, standingTimeout)
	defer cancel()
	reply, err := n.Network.Call(ctx, peer.Address{URL: url}, peer.CallStanding, nil)
	if err != nil {
		return s, err
	}
	return s, json.Unmarshal(reply, &s)
}

// founders returns the peer URLs of those with whom this replica would found a cluster.
func (n *Node) founders() map[string][]string {
	if seed := n.Store.Identity().Seed; seed != nil && len(seed.Peers) > 0 {
		return seed.Peers
	}
	return n.Founders
}

// othersURLs returns the founders' and these members' peer URLs, less this replica's.
func (n *Node) othersURLs(members []state.Member) []string {
	urls := slices.Concat(slices.Collect(maps.Values(n.founders()))...)
	for _, m := range members {
		urls = append(urls, m.PeerURLs...)
	}
	slices.Sort(urls)
	return slices.DeleteFunc(slices.Compact(urls), func(url string) bool { return slices.Contains(n.PeerURLs, url) })
}

// notYet says why a replica cannot join now. It is worth trying again.
type notYet struct{ error }

func notYetf(format, detail string) error { return notYet{fmt.Errorf(format, detail)} }

// join returns once the disk belongs to a cluster.
func (n *Node) join() error {
	// A doubted disk still knows whom to ask, if the flags do not.
	former, _ := n.Store.Dir.Doubted().Identity()
	complained := time.Now().Add(-complaintInterval + time.Second)
	for n.Store.Identity().Cluster == 0 {
		err := n.tryJoin(n.survey(n.othersURLs(former.Members)))
		if _, retry := errors.AsType[notYet](err); !retry {
			if err != nil {
				return err
			}
			break
		}
		if time.Since(complained) > complaintInterval {
			complained = time.Now()
			n.Logger.Warn("not in a cluster yet", "reason", err, "ifMostDisksAreLost", acceptHint)
		}
		if !wait.Sleep(n.ctx, joinPause) {
			return context.Cause(n.ctx)
		}
	}
	n.id = n.Store.Identity().Member
	return n.writeGenesis()
}

// survey returns the standing of each replica that answers.
func (n *Node) survey(urls []string) []standing {
	answers := make([]standing, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		asking.Go(func() { answers[i], _ = n.askStanding(n.ctx, url) })
	}
	asking.Wait()
	return slices.DeleteFunc(answers, func(s standing) bool { return s.ID == 0 })
}

func (n *Node) tryJoin(others []standing) error {
	var members []state.Member
	for _, s := range others {
		if s.Founding != nil {
			if _, listed := findMember(s.Founding.Members, n.id); listed {
				return n.becomeFounder(s.Cluster, s.Founding)
			}
		}
		members = append(members, s.Members...)
	}
	if len(members) == 0 {
		return n.tryFound(others)
	}
	if seed := n.Store.Identity().Seed; seed != nil && seed.Contents != (datadir.Contents{}) {
		return notYet{errors.New("this disk was restored or accepted, but its peers still belong to a cluster: restore or accept theirs too, or empty this one")}
	}
	consent, err := n.applyTo(members)
	if err != nil {
		return notYet{err}
	}
	n.Logger.Info("joining as a learner", "cluster", hexID(consent.Cluster), "member", hexID(consent.Member))
	return n.Store.UpdateIdentity(func(id *datadir.Identity) {
		*id = datadir.Identity{Member: consent.Member, Cluster: consent.Cluster, Since: consent.Since, Members: consent.Members}
	})
}

// tryFound starts a cluster if every founder is free to, and this is the one
// to decide: the first by name of those with the most advanced contents.
func (n *Node) tryFound(others []standing) error {
	self := n.standing()
	if !self.MayFound {
		return notYet{errors.New("no peer that answers belongs to a cluster, and this replica may not found one")}
	}
	var (
		founders []standing
		founding = datadir.Founding{Version: compat.Newest}
		answers  = append(others, self)
	)
	for _, name := range slices.Sorted(maps.Keys(n.founders())) {
		i := slices.IndexFunc(answers, func(s standing) bool { return s.Name == name })
		switch {
		case i < 0:
			return notYetf("founding needs every member, and %q has not answered", name)
		case !answers[i].MayFound:
			return notYetf("%q has been in a cluster, or was started with --initial-cluster-state existing", name)
		case answers[i].Charter != self.Charter:
			return notYetf("the founders' flags differ: %s", fmt.Sprintf("%q has %s, and this replica %s", name, answers[i].Charter, self.Charter))
		}
		s := answers[i]
		founders, founding.Version = append(founders, s), min(founding.Version, s.Newest.OrFirst())
		founding.Members = append(founding.Members,
			state.Member{ID: s.ID, Claim: s.ID, Name: name, PeerURLs: n.founders()[name], ClientURLs: s.ClientURLs})
	}
	best := slices.MaxFunc(founders, func(a, b standing) int { return a.Contents.Compare(b.Contents) })
	founding.Contents = best.Contents
	outdone := func(s standing) bool { return s.Contents != best.Contents && s.Contents != datadir.Contents{} }
	disagrees := func(s standing) bool {
		return best.Contents.Index > 0 && s.Contents == best.Contents && s.Raise != best.Raise
	}
	switch {
	case best.Contents.Index == 0 && slices.ContainsFunc(founders, func(s standing) bool { return s.HasDoubted }):
		// An empty cluster would deny all that was saved, and then delete what is left of it.
		return notYet{errors.New("every accepted disk is empty or damaged: restore a backup, or move each doubted/ directory away to start with no data")}
	case outdone(self):
		blank := &datadir.Identity{Seed: &datadir.Seed{Peers: n.Store.Identity().Seed.Peers}}
		return &store.Doubt{Reason: fmt.Sprintf("founder %q has newer data", best.Name), Successor: blank}
	case slices.ContainsFunc(founders, disagrees):
		return notYet{errors.New("some founders were restored or accepted with --keep-revision and some without: do it again, alike")}
	case best.ID != n.id || slices.ContainsFunc(founders, outdone):
		return notYetf("waiting for %q to found the cluster", best.Name)
	}
	if self.Raise && self.Contents.Index > 0 {
		founding.Revision = raisedRevision(n.Store.Backend.Flushed().Revision, time.Now())
	}
	return n.becomeFounder(datadir.NewID(), &founding)
}

// raisedRevision is above any that the file's old cluster can have reached, and
// any cluster founded from the same file before: none makes a revision every
// microsecond. With a clock that is far behind, it is still leastRaise higher.
func raisedRevision(kept int64, now time.Time) int64 {
	const leastRaise = 1_000_000_000
	return max(kept+leastRaise, now.UnixMicro())
}

// becomeFounder records the founding. A founder without the founding contents
// stays blank: it cannot be elected, and its first leader sends it a file.
func (n *Node) becomeFounder(cluster uint64, founding *datadir.Founding) error {
	n.Logger.Info("founding a cluster", "cluster", hexID(cluster), "member", hexID(n.id), "members", len(founding.Members))
	hasContents := n.standing().Contents == founding.Contents
	return n.Store.UpdateIdentity(func(id *datadir.Identity) {
		*id = datadir.Identity{
			Member: id.Member, Cluster: cluster, Since: founding.Contents.Index + 1,
			Members: founding.Members, Founding: founding, Genesis: hasContents,
		}
	})
}

// writeGenesis puts a recorded founding into the storage file. A crash at any
// point leaves it to be done again.
func (n *Node) writeGenesis() error {
	id := n.Store.Identity()
	if !id.Genesis {
		return nil
	}
	cluster, err := n.Store.FileCluster()
	if err == nil && cluster != id.Cluster {
		err = n.Store.Applier.Found(id.Cluster, id.Founding.Members, id.Founding.Revision, id.Founding.Version)
	}
	if err == nil {
		err = n.Store.Backend.Flush(n.ctx)
	}
	if err == nil {
		err = n.Store.AlignLog()
	}
	if err != nil {
		return fmt.Errorf("write the founding: %w", err)
	}
	return n.Store.UpdateIdentity(func(id *datadir.Identity) { id.Genesis = false })
}
