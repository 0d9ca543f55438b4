package join

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// Application is a new disk's request for the place of the member with its peer URL.
// A leader refuses it with the code NotFound or FailedPrecondition, and a reason to log.
type Application struct {
	// Disk is a random ID that the disk has drawn in this run.
	Disk     uint64
	PeerURLs []string
	// Concedes is set if an operator has said that the last disk was on the wrong side of a dispute.
	Concedes bool `json:",omitempty"`
	// Newest is the highest cluster version that its build knows. Builds before the fifth do not say.
	Newest compat.Version `json:",omitempty"`
	// SetAside has the histories of the applicant's quarantined disks, as a list of fork.Side. Release 5 ignores them.
	SetAside json.RawMessage `json:",omitempty"`
}

// RequireBuildFor refuses an applicant that lacks the cluster's version, which a promoted cluster's handshake does not show it.
func (a Application) RequireBuildFor(version compat.Version) error {
	if version <= max(a.Newest, compat.Fourth) {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "not admitted: %v: its cluster is at version %d, which this build does not know: upgrade it", peer.ErrVersion, version)
}

// Admission is the leader's consent.
type Admission struct {
	Cluster, Member, Since uint64
	Members                []state.Member
	// History is what the leader has committed.
	History epoch.History `json:",omitzero"`
}

// rejoin applies for a place in the cluster that was decided on.
func (s *starter) rejoin(ctx context.Context, d decision, now situation) error {
	if err := s.drawApplicantID(); err != nil {
		return err
	}
	consent, refusal := s.apply(ctx, d.cluster, s.addressesOf(ctx, d.members, now.toAsk()), s.setAside())
	switch {
	case refusal != "":
		return notYet{reason: refusal}
	case consent.Cluster == 0:
		return notYet{reason: "the cluster has no leader", majorityLost: now.former.Cluster == d.cluster || now.former.Cluster == 0}
	}
	s.logger.Info("joining as a learner", "cluster", hexID(consent.Cluster), "member", hexID(consent.Member))
	return s.store.UpdateIdentity(func(id *datadir.Identity) {
		*id = datadir.Identity{
			Member: consent.Member, Cluster: consent.Cluster, Since: consent.Since,
			Members: consent.Members, Admitted: consent.History, Reassigned: id.Reassigned,
		}
	})
}

// drawApplicantID gives the disk a new ID before the first application of a run. A leader repeats its consent to an
// ID that it knows, and this disk may have been admitted, have voted, and have been rolled back to when it was empty.
func (s *starter) drawApplicantID() error {
	if s.applied {
		return nil
	}
	err := s.store.UpdateIdentity(func(id *datadir.Identity) { id.Member = datadir.NewID() })
	s.applied = err == nil
	return err
}

// addressesOf returns the URLs at which a cluster answers. The others that it lists may lead to another store.
func (s *starter) addressesOf(ctx context.Context, cluster []answer, asked []string) (urls []string) {
	var listed []state.Member
	for _, a := range cluster {
		listed = append(listed, a.Members...)
	}
	unasked := slices.DeleteFunc(s.othersURLs(nil, listed), func(url string) bool { return slices.Contains(asked, url) })
	for _, a := range slices.Concat(cluster, answersOf(cluster[0].Cluster, s.survey(ctx, unasked))) {
		urls = append(urls, a.url)
	}
	return urls
}

// apply asks at every URL, since only the leader can decide. Both results are zero if none did.
func (s surveyor) apply(
	ctx context.Context, cluster uint64, urls []string, setAside json.RawMessage,
) (consent Admission, refusal string) {
	application := Application{
		Disk: s.store.Identity().Member, PeerURLs: s.PeerURLs,
		Concedes: s.store.Dir.Concedes(), Newest: compat.Newest, SetAside: setAside,
	}
	body, _ := json.Marshal(application) // strings and numbers cannot fail
	type outcome struct {
		reply []byte
		err   error
	}
	ctx, cancel := context.WithTimeout(ctx, s.network.Stretch(peer.Address{URL: urls[0]}, admissionTimeout, admissionTrips))
	defer cancel()
	outcomes := make(chan outcome, len(urls))
	for _, url := range urls {
		go func() {
			reply, err := s.network.Call(ctx, peer.Address{URL: url}, peer.CallAdmit, body)
			outcomes <- outcome{reply, err}
		}()
	}
	for range urls {
		switch o := <-outcomes; status.Code(o.err) {
		case codes.OK:
			if json.Unmarshal(o.reply, &consent) == nil && consent.Cluster == cluster {
				return consent, ""
			}
		case codes.NotFound, codes.FailedPrecondition:
			if !errors.Is(o.err, rpctypes.ErrGRPCNotLeader) {
				refusal = status.Convert(o.err).Message()
			}
		}
	}
	return Admission{}, refusal
}
