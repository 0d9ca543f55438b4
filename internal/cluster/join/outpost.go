package join

// A read replica's file can be all that is left of a store. It is no member, so it
// has no place to offer an empty disk. But it can object to an empty store in its voters' places.

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// callsPerListening is how often an outpost calls while a founder listens.
const callsPerListening = 4

// Outpost is a read replica, as a survivor of its cluster.
type Outpost struct {
	// Current reports whether it follows its cluster, and Orphaned whether it finds no trace of that.
	Current, Orphaned func() bool
	// HasUpstream is false as soon as it has lost that. It is not orphaned while its voters seem to be electing a leader.
	HasUpstream func() bool
	// KeepsUpstream returns at once if it has no upstream, and otherwise when that may have changed or ctx ends.
	KeepsUpstream func(ctx context.Context)

	// NeverVotes is set if the settings rule out that it has been a voter.
	NeverVotes bool

	*sentry
	// opened is when it began to listen, and inviter stands for the last cluster to have called it to its place.
	opened  time.Time
	inviter atomic.Pointer[answer]
	// claimedAt is when the leader of another cluster last did.
	claimedAt atomic.Pointer[time.Time]
}

// NewOutpost returns an Outpost whose functions must be set before Run, and registers its calls with the network.
func NewOutpost(settings Settings, disk *store.Store, network *peer.Network, logger *slog.Logger) *Outpost {
	o := &Outpost{sentry: newSentry(surveyor{settings, disk, network, logger}), opened: time.Now()}
	if !disk.Partial() { // which can show that the store had data, but has none to found it from
		network.HandleCall(peer.CallClaim, o.serveClaim)
		network.HandleCall(peer.CallInvite, o.serveInvitation)
		network.HandleCall(peer.CallRemind, o.serveReminder)
	}
	return o
}

// Run watches the voters' places until ctx ends.
func (o *Outpost) Run(ctx context.Context) {
	var (
		met   bool
		tried time.Time
	)
	_, setAside := o.store.Dir.SetAsideWithData()
	for pause := outpostRest; wait.Sleep(ctx, pause); {
		pause = outpostRest
		switch blank := o.store.Applier.Applied() == 0; {
		case blank && !setAside:
		case !blank && (o.Orphaned() || o.standsAsAccepted() && !o.Current()): // accepted disks look like voters without a leader
			o.object(ctx)
			pause = listeningPeriod(o.othersURLs(nil, o.voters())) / callsPerListening
		case blank, !o.HasUpstream(), !met && !o.Current(): // its voters may be recovering, and know nothing of it
			answers := o.askVoters(ctx)
			o.introduce(ctx, answers)
			o.claim(ctx, answers)
			pause = listeningPeriod(o.othersURLs(nil, o.voters())) / callsPerListening
		case !met && time.Since(tried) > meetingPause && o.Current():
			tried, met = time.Now(), o.meet(ctx)
		case met && !o.standsAsAccepted():
			o.KeepsUpstream(ctx)
		}
	}
}

func (o *Outpost) voters() []state.Member {
	known, _ := o.roster() // the store is told of a failed read
	return known.voters()
}

func (o *Outpost) askVoters(ctx context.Context) []answer {
	return o.survey(ctx, o.othersURLs(nil, o.latest(nil).voters(), []state.Member{{PeerURLs: o.Seeds}}))
}

// meet notes the store's token, that the cluster was alive, and at which address the disk follows it.
// An added member needs no token, so it may ask several.
func (o *Outpost) meet(ctx context.Context) (met bool) {
	meeting := datadir.Meeting{At: time.Now(), Token: o.store.Identity().Met.Token}
	for _, url := range o.othersURLs(nil, o.voters()) {
		s, err := ask[NodeStatus](ctx, o.surveyor, url, peer.CallNodeStatus, nil)
		if err != nil || s.Cluster != o.store.Identity().Cluster {
			continue
		}
		if met = true; given(s.Token) || s.Founding != nil {
			meeting.Token = s.Token
			break
		}
	}
	holder := datadir.HolderAt(o.Name, o.PeerURLs)
	if !met && o.store.Identity().Holder == holder {
		return false
	}
	return o.store.UpdateIdentity(func(id *datadir.Identity) {
		if id.Holder = holder; met {
			id.Met = meeting
		}
	}) == nil && met
}

// object tells the voters' namesakes that the store has data, if they are empty and have at least half of the places.
// It goes by the newest membership, since voters may have left while it was away.
func (o *Outpost) object(ctx context.Context) {
	id := o.store.Identity()
	answers := o.askVoters(ctx)
	o.introduce(ctx, answers)
	o.claim(ctx, answers)
	voters := o.latest(answers).voters()
	var (
		usurpers []answer
		places   = map[string]bool{}
	)
	for _, a := range o.stopRivals(ctx, answers, voters) {
		if sameToken := tokensAgree(a.Token, id.Met.Token) || !given(a.Token) && !given(id.Met.Token); !sameToken || a.disowns(o.store.StoreID()) {
			continue
		}
		var taken []state.Member
		switch {
		case !a.inCluster() && !a.hasData():
			taken = a.placesOf([]state.Member{{Name: a.Name, PeerURLs: []string{a.url}}}, voters)
		// An older cluster has taken nobody's place, unless it is this store's first, from before clusters had lists.
		case a.foundedEmptyBeside(id.Cluster) && (!a.predates(id.Met.At) || a.Store != 0 && a.Store == o.store.StoreID()):
			taken = a.placesOf(a.Founding.Members, voters)
		}
		for _, m := range taken {
			places[m.Name] = true
		}
		if len(taken) > 0 {
			usurpers = append(usurpers, a)
		}
	}
	if 2*len(places) >= len(voters) {
		o.contest(ctx, usurpers)
	}
}

// standsAsAccepted reports whether this read replica was accepted, and has applied nothing since.
func (o *Outpost) standsAsAccepted() bool {
	return o.store.Identity().AcceptedAt == o.store.Applier.Applied()
}

// claim tells accepted disks what this read replica has. Those of a promotion hear it only if it was accepted too.
func (o *Outpost) claim(ctx context.Context, answers []answer) {
	if o.store.Partial() || !slices.ContainsFunc(answers, func(a answer) bool { return a.Accepted }) {
		return
	}
	own, notices := o.ownClaim(), map[string]contest{}
	for _, a := range answers {
		if a.TakesClaims || a.Accepted && a.hasData() && a.Origin == own.Cluster && o.standsAsAccepted() {
			notices[a.url] = contest{Disk: a.ID, Claim: &own}
		}
	}
	o.tell(ctx, notices)
}

// serveClaim answers a founder.
func (o *Outpost) serveClaim(_ context.Context, _ peer.Identity, request []byte) ([]byte, error) {
	own := o.ownClaim()
	if string(request) == withListing {
		file, err := summarize(o.store)
		if err != nil {
			return nil, err
		}
		own.Listing = listing{file.members, file.readReplicas}
	}
	return json.Marshal(own)
}

// ownClaim covers the log, all of which is committed. After a crash, the file catches up with that only through an upstream.
func (o *Outpost) ownClaim() Claim {
	view := o.store.Backend.Pin()
	defer view.Release()
	mark := view.Mark()
	own := Claim{Revision: mark.Revision, Replica: o.title(), URL: o.PeerURLs[0], Store: o.store.StoreID(), Cluster: o.store.Identity().Cluster}
	id := o.store.Identity()
	own.Name, own.Disk, own.Formerly, own.Lineage = o.Name, id.Listing, id.FormerListings, o.store.Lineage()
	own.Milestone, _ = state.MilestoneOf(view) // the store is told of a failed read
	if mark.Index == 0 {
		return o.claimSetAside(own)
	}
	own.Owner = o.store.Identity().Owner()
	return own.of(o.store.History(), mark)
}

// claimSetAside returns the claim of a read replica that has no file. Only an upstream can make up for a disk that it has set aside.
func (o *Outpost) claimSetAside(blank Claim) Claim {
	disk, ok := o.store.Dir.SetAsideWithData()
	if !ok {
		_, blank.Incomplete = o.store.Dir.SetAsideReach(blank.Cluster) // its storage file may be damaged
		return blank
	}
	cluster, history, _ := disk.History() // as far as it can be read
	_, mark, _ := disk.Origin()
	id, _ := disk.Identity()
	blank.Milestone, _ = disk.Milestone() // without one, the founders ask their operator
	blank.Cluster, blank.Incomplete, blank.Owner = cluster, !disk.EndsAt(history.Last), id.Owner()
	return blank.of(history, mark)
}

// of returns the claim for a read replica's disk with this history, whose file is at mark.
func (c Claim) of(history epoch.History, mark backend.Mark) Claim {
	last := history.Last
	c.History, c.Revision = history, mark.Revision
	c.Last.Index, c.Last.Term, c.History.Committed, c.Unapplied = last, history.Newest().Term, last, last-min(last, mark.Index)
	return c
}
