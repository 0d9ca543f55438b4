package replace

// This file has a member's loop, in which the leader takes the steps.

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

func (a *Agent) runMember(ctx context.Context) {
	complaints := rate.Sometimes{Interval: complaintInterval}
	for interval, looked := idleInterval, time.Now(); wait.Beat(ctx, interval); {
		elapsed := min(time.Since(looked), longestTick)
		confirmed := a.countSilence(ctx, elapsed)
		a.noteProgress(elapsed)
		looked, interval = time.Now(), idleInterval
		now := a.situation()
		if _, _, underWay := now.underWay(); underWay {
			interval = stepInterval
		}
		if !a.noteLead() {
			a.news.Store(new(""))
			continue
		}
		if err := a.lead(ctx, now, confirmed); err != nil && ctx.Err() == nil {
			complaints.Do(func() { a.Logger.Warn("a step in replacing a voter failed, and will be tried again", "error", err) })
		}
	}
}

func (a *Agent) situation() situation {
	now := situation{region: a.Region, obstacle: a.obstacle()}
	standings := a.Node.Standings()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, m := range standings {
		var silent time.Duration
		if !m.Heard {
			silent = a.silent[m.ID]
		}
		now.members = append(now.members, member{m, silent, a.progress.stalls[m.ID].lasts})
	}
	now.tried = a.progress.tried
	return now
}

// obstacle says why no voter can be replaced just now, as far as this replica knows, or returns "".
func (a *Agent) obstacle() string {
	switch {
	case a.Store.Forked():
		return "replicas have different histories"
	case a.Store.Disputed() || a.Node != nil && a.Node.AnyDisputed():
		return "the voters' states differ"
	case a.Store.Version() < state.ReplacementsSince:
		return fmt.Sprintf("the cluster is below version %d: finish the upgrade", state.ReplacementsSince)
	case a.Migrating():
		return "the migration from etcd is not finished"
	case a.Store.Identity().Regions.Switching:
		return "a switch of regions is under way"
	}
	return ""
}

// lead takes at most one step. It calls on a spare only if the other members have confirmed each silence.
func (a *Agent) lead(ctx context.Context, now situation, confirmed bool) error {
	if best, ok := now.choose(a.collectedOffers()); ok && confirmed {
		return a.takeSpare(ctx, now, best)
	}
	old, heir, underWay := now.underWay()
	if !underWay {
		a.news.Store(new(""))
		return nil
	}
	next, waitsFor := now.next()
	news := fmt.Sprintf("is replacing %q with %q", old.Name, heir.Name)
	if waitsFor != "" {
		news += ": " + waitsFor
	}
	if last := a.news.Swap(&news); *last != news && waitsFor != "" {
		a.Logger.Info("replacing a voter", "old", old.Name, "heir", heir.Name, "waitsFor", waitsFor)
	}
	change := state.MemberChange{While: now.replacement()}
	switch next {
	case promoteHeir:
		change.Kind, change.ID = state.MemberPromote, heir.ID
	case callOff:
		change.Kind, change.ID = state.MemberRemove, heir.ID
	case removeOld:
		change.Kind, change.ID = state.MemberRemove, old.ID
		if goOn := a.retire(ctx, old); !goOn {
			return nil
		}
	default:
		return nil
	}
	return a.take(ctx, next, change, old.Name, heir.Name)
}

// retire has a member that still runs send its clients away. It reports whether this leader is to go on and remove it.
func (a *Agent) retire(ctx context.Context, old member) bool {
	if !old.Heard {
		return true
	}
	_ = a.Role.Retire(ctx, old.Member) // or its clients go as they do after a crash
	next, _ := a.situation().next()    // that took time
	return next == removeOld && a.Leader.Leading()
}

// begin makes a read replica the heir of a member.
func (a *Agent) begin(ctx context.Context, now situation, how action, old member, c candidate) error {
	heir := state.Member{
		ID: datadir.NewID(), Name: c.Name, Zone: c.Zone, PeerURLs: c.PeerURLs, ClientURLs: c.ClientURLs,
		Spare: how == addSpare,
	}
	change := state.MemberChange{Kind: state.MemberAddHeir, ID: old.ID, Member: heir, While: now.replacement()}
	return a.take(ctx, how, change, old.Name, heir.Name)
}

// take never passes a change on, so a leader that was deposed cannot act on what it last saw.
func (a *Agent) take(ctx context.Context, step action, change state.MemberChange, old, heir string) error {
	if !a.Leader.Leading() {
		return raftnode.ErrNotLeader
	}
	ctx, cancel := a.limit(ctx)
	defer cancel()
	if _, err := a.Node.ChangeMembers(ctx, state.ChangeMembers(state.Server, change)); err != nil {
		return err
	}
	a.steps.WithLabelValues(string(step)).Inc()
	a.Logger.Warn("replacing a voter", "old", old, "heir", heir, "step", step)
	return nil
}
