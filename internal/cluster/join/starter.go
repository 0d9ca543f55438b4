package join

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/rollcall"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/trouble"
	"github.com/swapline/swapline/internal/wait"
)

// farewellSurveys is how long a stranded replica still answers, so that the others learn of it too.
const farewellSurveys = 3

// A starter gathers a disk's situation, and does what [decide] says.
type starter struct {
	surveyor
	// opened is the part of the situation that no start changes, unless it was unreadable.
	opened     situation
	unreadable error
	// setAside is the argument of Join.
	setAside func() json.RawMessage
	// applied is set once Join has drawn the ID under which it applies for a place.
	applied bool

	listener listener
	claims   claims
	clusters heardClusters
	survivor atomic.Pointer[string] // see calls
	stranded atomic.Bool
	// convertedElsewhere is that of the situation.
	convertedElsewhere atomic.Pointer[[]string]
	kin                atomic.Pointer[map[uint64]rollcall.Kinship] // see calls
	// chosen is set once the disk has found itself in a founding, before that is recorded.
	chosen atomic.Bool
	// formerVolume is that of the situation.
	formerVolume atomic.Pointer[string]
	// obstacle is what holds Join up, while something does.
	obstacle atomic.Pointer[string]
}

func newStarter(on surveyor) *starter {
	s := &starter{surveyor: on, opened: situation{Settings: on.Settings, stated: on.store.ExpectedID(), resumed: on.store.Identity().Cluster != 0}}
	s.opened.former, _ = on.store.Dir.Doubted().Identity()
	s.opened.hasDoubted = on.store.Dir.Doubted().Exists()
	s.opened.file, s.unreadable = summarize(on.store)
	s.listener.store = s.opened.stated
	s.listener.period = on.listeningTime()
	on.network.HandleCall(peer.CallNodeStatus, s.serveStatus)
	on.network.HandleCall(peer.CallInvite, s.listener.serve)
	on.network.HandleCall(peer.CallRemind, s.serveReminder)
	on.network.OnIncompatible(s.listener.hearIncompatible)
	return s
}

func summarize(disk *store.Store) (fileSummary, error) {
	view := disk.Backend.Pin()
	defer view.Release()
	f := fileSummary{revision: view.Mark().Revision}
	var errs [7]error
	f.cluster, errs[0] = state.ClusterID(view)
	f.store, errs[1] = state.StoreOf(view)
	f.members, errs[2] = state.Members(view)
	f.readReplicas, errs[3] = state.ReadReplicas(view)
	f.version, errs[4] = state.ClusterVersion(view)
	f.versionHeld, errs[5] = state.VersionHeld(view)
	f.milestone, errs[6] = state.MilestoneOf(view)
	return f, errors.Join(errs[:]...)
}

// situation returns all of it but the answers.
func (s *starter) situation() situation {
	now := s.opened
	now.disk, now.now, now.newCluster, now.newStore = *s.store.Identity(), trouble.Wall(), datadir.NewID(), state.NewStoreID()
	now.listening = s.listener.listening()
	now.claims, now.later = s.claims.all()
	for url, c := range now.claims {
		c.kinship = s.kinshipOf(c.History, c.Milestone)
		now.claims[url] = c
		s.clusters.add(c.Store, c.Lineage)
	}
	now.clusters = s.clusters.all()
	var recent bool
	if now.inviters, recent = s.listener.invitation(); recent && !now.disk.Promoting() { // the cluster that it replaces may list it
		now.invited = s.listener.obstacle()
	}
	if survivor := s.survivor.Load(); survivor != nil {
		now.survivor = *survivor
	}
	if kin := s.kin.Load(); kin != nil {
		now.kin = *kin
	}
	if urls := s.convertedElsewhere.Load(); urls != nil {
		now.convertedElsewhere = *urls
	}
	if note := s.formerVolume.Load(); note != nil {
		now.formerVolume = *note
	}
	return now
}

// NoteFormerVolume keeps an empty disk from founding a store by itself, unless path is "". It comes before Join.
func (s *starter) NoteFormerVolume(path string) { s.formerVolume.Store(&path) }

// Join returns once the disk belongs to a cluster. setAside gives [Application.SetAside].
func (s *starter) Join(ctx context.Context, setAside func() json.RawMessage) error {
	s.setAside = setAside
	if err := errors.Join(s.unreadable, s.drawOwnID()); err != nil {
		return err
	}
	s.listener.start()
	defer s.obstacle.Store(nil)
	var announcer sync.WaitGroup
	defer announcer.Wait()
	joining, joined := context.WithCancel(ctx)
	defer joined()
	announcer.Go(func() { s.announce(joining) })
	outside, contested := newComplaints(s.logger, "not in a cluster yet"), newComplaints(s.logger, "refusing clients")
	for {
		now, err := s.observe(ctx)
		if err != nil {
			return err
		}
		next := decide(now)
		if next.step == stepRun {
			return s.finish(ctx, now.disk)
		}
		err = s.carryOut(ctx, next, now)
		switch obstacle, retry := errors.AsType[notYet](err); {
		case retry && now.disk.Cluster == 0:
			s.obstacle.Store(new("is not in a cluster yet: " + obstacle.forStatus()))
			outside.make(obstacle)
		case retry:
			s.obstacle.Store(new("is refusing clients: " + obstacle.forStatus()))
			contested.make(obstacle)
		case err != nil:
			return err
		}
		if (err != nil || next.step == stepWait) && !wait.Sleep(ctx, surveyPause) {
			return context.Cause(ctx)
		}
	}
}

// Obstacle says why Join is waiting, or returns nil. The replica's name is its subject.
func (s *starter) Obstacle() error {
	if obstacle := s.obstacle.Load(); obstacle != nil {
		return errors.New(*obstacle)
	}
	return nil
}

// drawOwnID gives a disk with no cluster a new ID, unless it drew its own under this
// name and address. Every machine from one image has the ID of the image's first start.
func (s *starter) drawOwnID() error {
	holder := datadir.HolderAt(s.Name, s.PeerURLs)
	if id := s.store.Identity(); id.Cluster != 0 || id.Holder == holder {
		return nil
	}
	return s.store.UpdateIdentity(func(id *datadir.Identity) { id.Member, id.Holder = datadir.NewID(), holder })
}

// observe surveys the peers once. Calls that come meanwhile count too.
func (s *starter) observe(ctx context.Context) (situation, error) {
	before := s.situation()
	if err := s.remember(before, before.inviters); err != nil {
		return before, err
	}
	s.claims.collect(ctx, s.surveyor, before.silent())
	s.claims.learn(ctx, s.surveyor, s.situation())
	answers := s.survey(ctx, before.toAsk())
	if len(s.Seeds) > 0 && before.disk.Cluster == 0 && before.disk.Seed == nil {
		answers = append(answers, s.surveyBeyond(ctx, before.toAsk(), answers)...)
	}
	var converted []string
	for _, a := range answers {
		converted = append(converted, a.Converted...)
	}
	s.convertedElsewhere.Store(&converted)
	if before.recovering() {
		s.compare(answers)
	}
	after := s.situation()
	after.answers = answers
	return after, nil
}

func (s *starter) carryOut(ctx context.Context, d decision, now situation) error {
	switch d.step {
	case stepFound:
		return s.becomeFounder(d.cluster, d.founding)
	case stepApply:
		if err := s.remember(now, d.members[0].Members); err != nil {
			return err
		}
		return s.rejoin(ctx, d, now)
	case stepFollow:
		return cmp.Or(s.store.UpdateIdentity(func(id *datadir.Identity) {
			member := id.Member
			*id = s.BlankReadReplica(d.cluster, d.members[0].Members)
			id.Member = member
		}), ErrNewRole)
	case stepYield:
		successor := seed.Blank(now.disk)
		successor.Seed.Owner = now.owner()
		return &store.Doubt{Reason: d.why.Error(), Successor: &successor}
	case stepStrand:
		if s.stranded.Store(true); len(now.answers) > 0 {
			wait.Sleep(ctx, farewellSurveys*s.callTimeout(now.answers[0].url))
		}
	}
	return d.why
}

// remember notes on a blank disk that it has been invited or has met its cluster, so
// that it founds nothing after a restart either. Restoring or accepting overrules that.
func (s *starter) remember(now situation, members []state.Member) error {
	if len(members) == 0 || now.recovering() || len(now.disk.Members) > 0 {
		return nil
	}
	return s.store.UpdateIdentity(func(id *datadir.Identity) { id.Members = members })
}

// becomeFounder records the founding. A founder without the founding contents
// stays blank: it cannot be elected, and its first leader sends it a file.
func (s *starter) becomeFounder(cluster uint64, founding *datadir.Founding) error {
	s.chosen.Store(true)
	s.logger.Info("bootstrapping a cluster", "cluster", hexID(cluster), "store", founding.Store,
		"member", hexID(s.store.Identity().Member), "members", len(founding.Members))
	return s.store.UpdateIdentity(func(id *datadir.Identity) {
		var contents datadir.Contents
		if id.Seed != nil {
			contents = id.Seed.Contents
		}
		*id = datadir.Identity{
			Member: id.Member, Cluster: cluster, Since: founding.Contents.Index + 1, Order: id.Order,
			Members: founding.Members, Founding: founding, Genesis: contents == founding.Contents, Regions: founding.Regions,
		}
	})
}

// finish readies a disk that may run in its cluster.
func (s *starter) finish(ctx context.Context, id datadir.Identity) error {
	if !id.Genesis && !id.Contested {
		return nil
	}
	if id.Genesis {
		if err := s.writeGenesis(ctx, id.Cluster, id.Founding); err != nil {
			return fmt.Errorf("record the bootstrap: %w", err)
		}
	}
	return s.store.UpdateIdentity(func(next *datadir.Identity) {
		next.Genesis, next.Contested = false, next.Contested && !id.Contested // a contest since the decision stands
	})
}

// writeGenesis puts a recorded founding into the storage file. A crash at any
// point leaves it to be done again.
func (s *starter) writeGenesis(ctx context.Context, cluster uint64, founding *datadir.Founding) error {
	written, err := s.store.FileCluster()
	if err == nil && written != cluster {
		err = s.writeFirstState(cluster, founding)
	}
	if err == nil {
		err = s.store.Backend.Flush(ctx)
	}
	if err == nil {
		err = s.store.AlignLog()
	}
	return err
}

func (s *starter) writeFirstState(cluster uint64, founding *datadir.Founding) error {
	if founding.Store != 0 {
		s.store.WriteStoreID(founding.Store)
	}
	if err := s.store.WriteRegions(founding.Regions); err != nil {
		return err
	}
	if err := s.store.WriteLineage(cluster, founding); err != nil {
		return err
	}
	return s.store.Applier.Found(cluster, founding.Members, founding.Revision, founding.Version)
}

func (s *starter) nodeStatus() (NodeStatus, error) {
	nodeStatus := s.situation().nodeStatus()
	if nodeStatus.inCluster() {
		known, err := s.roster()
		nodeStatus.Members, nodeStatus.AsOf, nodeStatus.Store = known.Members, known.Index, s.store.StoreID()
		nodeStatus.Lineage = s.store.Lineage()
		return nodeStatus, err
	}
	if nodeStatus.Stranded = s.stranded.Load(); s.chosen.Load() {
		nodeStatus.MayFound, nodeStatus.AwaitsInit = false, false
	}
	return nodeStatus, nil
}

func (s *starter) serveStatus(_ context.Context, _ peer.Identity, request []byte) ([]byte, error) {
	nodeStatus, err := s.nodeStatus()
	if err != nil {
		return nil, err
	}
	if theirs, err := epoch.Decode(request); err == nil && nodeStatus.Accepted {
		nodeStatus.History = s.store.DigestedFor(nodeStatus.History, theirs)
	}
	return json.Marshal(nodeStatus)
}
