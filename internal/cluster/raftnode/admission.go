package raftnode

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/fork"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/join"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

// The applicant logs these refusals.
var (
	errNoPlace = status.Error(codes.NotFound,
		"no member has this replica's peer URL: add it with `etcdctl member add`")
	errPlaceTaken = status.Error(codes.FailedPrecondition,
		"the member with this replica's peer URL is still running: if it runs at another address, move its disk back here or run `etcdctl member update`")
	errWouldChoose = status.Error(codes.FailedPrecondition,
		"voters are in dispute, and replacing this replica's disk could leave the wrong side unopposed: "+
			"to choose the other side, create a file named `"+datadir.ConcedeName+"` in this data directory")
)

// admissions lets new disks into the cluster. The leader decides.
type admissions struct{ node *Node }

// serve lets a new disk in as a learner. A place that nobody has held is
// claimed, and keeps the ID that the operator was given. Otherwise the ID is
// replaced, so that what the old disk promised cannot be broken in its name.
func (a admissions) serve(ctx context.Context, from peer.Identity, body []byte) ([]byte, error) {
	n := a.node
	var applicant join.Application
	if err := json.Unmarshal(body, &applicant); err != nil {
		return nil, err
	}
	n.standstill.hearApplicant(applicant.PeerURLs)
	if err := applicant.RequireBuildFor(n.Store.Version()); err != nil {
		return nil, err
	}
	if err := a.requireNoConflict(); err != nil { // or the applicant would say that the cluster has no leader
		return nil, err
	}
	if err := a.weighInDispute(ctx, applicant); err != nil {
		return nil, err
	}
	if way, _ := n.Routes.Get(); !way.Leading {
		if from.Cluster != 0 || way.Upstream.URL == "" {
			return nil, ErrNotLeader
		}
		// The applicant knows only the leader's listed URLs, which may not lead there.
		return n.Network.Call(ctx, way.Upstream, peer.CallAdmit, body)
	}
	index, err := n.ReadIndex(ctx)
	if err == nil {
		err = n.Store.Applier.Await(ctx, index)
	}
	if err != nil {
		return nil, err
	}
	// The file now has every choice that an operator has made, so a history that was given up stops nobody.
	if err := a.meetSetAside(applicant.SetAside); err != nil {
		return nil, err
	}
	members, index, err := n.Store.Members()
	if err != nil {
		return nil, err
	}
	place, err := a.placeOf(ctx, applicant, members)
	if err != nil {
		return nil, err
	}
	consent := join.Admission{Cluster: n.Store.Identity().Cluster, Member: place.ID, Since: index, Members: members}
	consent.History = n.Store.History().Through(index)
	if place.Claim == applicant.Disk {
		return json.Marshal(consent) // an earlier answer was lost
	}
	change := state.MemberChange{Kind: state.MemberClaim, ID: place.ID, Member: state.Member{Claim: applicant.Disk}}
	if place.Claim != 0 {
		if a.wouldChoose(applicant, place, members) {
			return nil, errWouldChoose
		}
		change = state.MemberChange{Kind: state.MemberReplace, ID: place.ID, Member: state.Member{ID: applicant.Disk}}
		consent.Member = applicant.Disk
	}
	result, err := n.changes.commit(ctx, state.ChangeMembers(state.Server, change))
	if err != nil {
		return nil, err
	}
	n.Logger.Info("admitted a new disk as a learner", "name", place.Name, "was", hexID(place.ID), "member", hexID(consent.Member))
	consent.Since, consent.Members = result.Index, result.Members
	return json.Marshal(consent)
}

// encodeSetAside returns this replica's [join.Application.SetAside].
func (n *Node) encodeSetAside() json.RawMessage {
	sides := n.forks.SetAside()
	if len(sides) == 0 {
		return nil
	}
	encoded, _ := json.Marshal(sides) // strings and numbers cannot fail
	return encoded
}

// meetSetAside compares an applicant's quarantined disks with this history, and refuses it if one conflicts.
func (a admissions) meetSetAside(encoded json.RawMessage) error {
	var sides []fork.Side
	if len(encoded) > 0 {
		if err := json.Unmarshal(encoded, &sides); err != nil {
			return err
		}
	}
	for _, former := range sides {
		a.node.forks.Meet(former)
	}
	return a.requireNoConflict()
}

// requireNoConflict refuses an applicant while this member knows of another history.
func (a admissions) requireNoConflict() error {
	if reason := a.node.forks.Reason(); reason != nil {
		return status.Error(codes.FailedPrecondition, reason.Error())
	}
	return nil
}

// weighInDispute needs no leader. It lets a dispute end before the other side's replacement has committed,
// since that may need the log of a voter that waits for a file, which nobody in dispute sends.
func (a admissions) weighInDispute(ctx context.Context, applicant join.Application) error {
	n := a.node
	if !n.Store.Disputed() {
		return nil
	}
	members, _, _ := n.Store.Members() // an unreadable file stops the replica anyway
	place, err := a.placeOf(ctx, applicant, members)
	replaces := err == nil && place.Claim != applicant.Disk // the leader answers any other
	if replaces && a.wouldChoose(applicant, place, members) {
		return errWouldChoose
	}
	if _, heard := n.peers.recent(health.ReportLifetime)[place.ID]; replaces && !heard && n.peers.hold() != store.NoHold {
		n.Store.DropOpponent(place.ID)
	}
	return nil
}

// wouldChoose reports whether the mere loss of a disk could end a dispute, by taking away the last voter
// of one side. A member that is not in the dispute does not know the sides.
func (a admissions) wouldChoose(applicant join.Application, place state.Member, members []state.Member) bool {
	if !a.node.Store.Disputed() {
		return !applicant.Concedes && a.node.AnyDisputed()
	}
	return !applicant.Concedes && a.node.Store.Unopposed(slices.DeleteFunc(slices.Clone(members), func(m state.Member) bool { return m.ID == place.ID }))
}

// placeOf returns the member at whose address the applicant answers. One that
// cannot be dialled may only have a place that was added for its URL and never held.
func (a admissions) placeOf(ctx context.Context, applicant join.Application, members []state.Member) (state.Member, error) {
	place, ok := memberAt(members, applicant.PeerURLs)
	if !ok {
		return a.searchPlaces(ctx, applicant.Disk, members)
	}
	if place.Claim == applicant.Disk {
		return place, nil
	}
	switch err := a.answersAt(ctx, applicant.Disk, place.PeerURLs); {
	case errors.Is(err, errPlaceTaken):
		return place, errPlaceTaken
	case err != nil && place.Claim != 0:
		return place, status.Errorf(codes.FailedPrecondition, "the leader cannot reach this replica at its peer URL: %v", err)
	}
	return place, nil
}

// searchPlaces finds a disk that is listed by another name for its address, by dialling every absent member.
func (a admissions) searchPlaces(ctx context.Context, disk uint64, members []state.Member) (state.Member, error) {
	absent := slices.DeleteFunc(slices.Clone(members), func(m state.Member) bool { return m.ID == a.node.id || a.node.inlet(m.ID) != nil })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures := make([]error, len(absent))
	var dials sync.WaitGroup
	for i, m := range absent {
		dials.Go(func() {
			if failures[i] = a.answersAt(ctx, disk, m.PeerURLs); failures[i] == nil {
				cancel()
			}
		})
	}
	dials.Wait()
	if i := slices.Index(failures, nil); i >= 0 {
		return absent[i], nil
	}
	return state.Member{}, errNoPlace
}

// answersAt returns nil if the disk is behind one of these URLs. Otherwise its
// error wraps errPlaceTaken if another replica is.
func (a admissions) answersAt(ctx context.Context, disk uint64, urls []string) error {
	var failures []error
	for _, url := range urls {
		conn, err := a.node.Network.Dial(ctx, peer.Address{URL: url}, peer.Calls)
		if err == nil {
			_ = conn.Close()
			if conn.Remote.Member == disk {
				return nil
			}
			err = errPlaceTaken
		}
		failures = append(failures, err)
	}
	return cmp.Or(errors.Join(failures...), errNoPlace)
}
