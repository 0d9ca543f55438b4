package state

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Member is one replica that takes part in raft.
type Member struct {
	ID         uint64   `json:"id"`
	Name       string   `json:"name,omitempty"`
	PeerURLs   []string `json:"peerURLs,omitempty"`
	ClientURLs []string `json:"clientURLs,omitempty"`
	Learner    bool     `json:"learner,omitempty"`
	// WantsVote marks a learner that the leader promotes once it has caught up.
	WantsVote bool `json:"wantsVote,omitempty"`
	// Claim is nonzero once a disk has taken this ID.
	Claim uint64 `json:"claim,omitempty"`
	// Moved is when an update gave it PeerURLs, in Unix milliseconds, until it has run at those.
	// It is kept from the third version on.
	Moved int64 `json:"moved,omitempty"`

	// The rest is kept from the sixth version on.

	Zone string `json:"zone,omitempty"`
	// Replaces is the ID of the member whose place this one is taking, until that has left.
	Replaces uint64 `json:"replaces,omitempty"`
	// Spare is set meanwhile if no operator has asked for that.
	Spare bool `json:"spare,omitempty"`
	// Formerly has the earlier holders of its place, oldest first.
	Formerly []Holder `json:"formerly,omitempty"`
}

// A MemberChange changes one member, and so at most one voter.
type MemberChange struct {
	Kind   MemberChangeKind `json:"kind"`
	ID     uint64           `json:"id,omitempty"`
	Member Member           `json:"member"`
	// While, if set, must be the replacement that is under way, or the change is refused. It needs the sixth version.
	While Replacement `json:"while,omitzero"`
}

// A MemberChangeKind says which fields of a MemberChange count. The numbers are
// stored in the log.
type MemberChangeKind uint8

const (
	// MemberAdd adds Member, whose ID the caller draws. It always enters as a
	// learner, and wants a vote unless Member.Learner is set without WantsVote.
	MemberAdd MemberChangeKind = iota + 1
	// MemberRemove removes ID, unless it is the last voter.
	MemberRemove
	// MemberUpdate gives ID Member.PeerURLs, and Member.Moved if those are new.
	MemberUpdate
	// MemberPromote makes the learner ID a voter.
	MemberPromote
	// MemberPublish gives ID Member.Name, Member.ClientURLs and Member.Zone. It ends a move to Member.PeerURLs.
	MemberPublish
	// MemberClaim sets ID's claim to Member.Claim. It can be repeated, and is
	// refused with "member ID already exist" if another disk came first.
	MemberClaim
	// MemberReplace turns ID into a claimed learner Member.ID with the same name,
	// URLs and wish to vote. It can be repeated.
	MemberReplace

	// MemberAddHeir adds Member as a learner that is to take the place of ID. A learner that
	// was to do so leaves, if While names it. It needs the sixth version.
	MemberAddHeir MemberChangeKind = 190
)

// Members returns the members in order of ID. A blank file has none.
func Members(r backend.Reader) ([]Member, error) {
	stored, err := r.Get(schema.MetaBucket, schema.MembersKey)
	if stored == nil {
		return nil, err
	}
	var members []Member
	if json.Unmarshal(stored, &members) != nil {
		return nil, schema.Damaged("malformed members")
	}
	return members, nil
}

func (q *query) listMembers() (*pb.MemberListResponse, error) {
	members, err := Members(q.r)
	reply := &pb.MemberListResponse{Header: q.header()}
	for _, m := range members {
		reply.Members = append(reply.Members, m.Proto())
	}
	return reply, err
}

// MeantToVote reports whether the member votes, or will once it has caught up.
func (m Member) MeantToVote() bool { return !m.Learner || m.WantsVote }

// Proto returns the member as clients see it. One that was added as a voter
// shows as that until a disk takes its place: from then on an operator may be
// waiting for its vote before stopping another.
func (m Member) Proto() *pb.Member {
	unstarted := m.WantsVote && m.Claim == 0
	return &pb.Member{ID: m.ID, Name: m.Name, PeerURLs: m.PeerURLs, ClientURLs: m.ClientURLs, IsLearner: m.Learner && !unstarted}
}

func storeMembers(b *backend.Batch, members []Member) {
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	b.Put(schema.MetaBucket, schema.MembersKey, encodeJSON(members))
}

// Found makes a blank or restored file the first state of a new cluster. It
// replaces the membership, clears the alarms and takes the next log index.
func Found(b *backend.Batch, clusterID uint64, members []Member) error {
	for i, m := range members {
		if err := roster(members[:i]).admit(m); err != nil {
			return err
		}
	}
	if err := RequireOwnStore(b); err != nil {
		return err
	}
	b.Put(schema.MetaBucket, schema.ClusterKey, binary.BigEndian.AppendUint64(nil, clusterID))
	storeMembers(b, slices.Clone(members))
	storeAlarms(b, nil)
	mark := b.Mark()
	b.SetMark(backend.Mark{Index: mark.Index + 1, Term: max(mark.Term, 1), Revision: max(mark.Revision, 1), Floor: mark.Floor})
	return nil
}

// SkipTo raises the revision and compacts there. A client that comes with an
// earlier one is then told to read afresh, whatever history it had seen.
func SkipTo(b *backend.Batch, revision int64) {
	mark := b.Mark()
	mark.Revision, mark.Floor = revision, revision
	b.SetMark(mark)
}

func (u *update) changeMembers(body []byte) ([]Member, error) {
	var change MemberChange
	if json.Unmarshal(body, &change) != nil {
		return nil, schema.ErrMalformed
	}
	if err := u.caller.MayAdminister(); err != nil {
		return nil, err
	}
	members, err := Members(u.r)
	if err != nil {
		return nil, err
	}
	if !u.rules.MemberChangeRecords {
		change.Member.Moved = 0
	}
	if !u.rules.Replacements {
		change.Member.Zone = ""
		if change.Kind == MemberAddHeir || change.While != (Replacement{}) {
			return nil, ErrNotUpgraded
		}
	}
	before := slices.Clone(members)
	if members, err = roster(members).changed(change); err != nil {
		return nil, err
	}
	roster(members).dateSuccession(ReplacementIn(before), u.batch.Mark().Index)
	for _, m := range before {
		if Lists(members, m.ID) {
			continue
		}
		if err := recordFormer(u.batch, m.ID); err != nil {
			return nil, err
		}
	}
	if change.Kind == MemberPromote {
		if err := u.unlistHeir(members[roster(members).index(change.ID)]); err != nil {
			return nil, err
		}
	}
	if change.Kind == MemberReplace || change.Kind == MemberRemove {
		// The disk that was wrong has left the cluster.
		if _, err := u.alarm(&pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: change.ID, Alarm: pb.AlarmType_CORRUPT}); err != nil {
			return nil, err
		}
	}
	storeMembers(u.batch, members)
	u.effects.MembersChanged = true
	return members, nil
}

// Lists reports whether one of the members has this ID.
func Lists(members []Member, id uint64) bool { return roster(members).index(id) >= 0 }

type roster []Member

func (r roster) index(id uint64) int {
	return slices.IndexFunc(r, func(m Member) bool { return m.ID == id })
}

func (r roster) lastVoter(id uint64) bool {
	return !slices.ContainsFunc(r, func(m Member) bool { return !m.Learner && m.ID != id })
}

func (r roster) admit(m Member) error {
	if m.ID == 0 {
		return schema.ErrMalformed
	}
	if r.index(m.ID) >= 0 {
		return rpctypes.ErrGRPCMemberExist
	}
	return r.checkURLs(m.ID, m.PeerURLs)
}

func (r roster) checkURLs(id uint64, urls []string) error {
	for _, other := range r {
		if other.ID != id && slices.ContainsFunc(urls, func(url string) bool { return slices.Contains(other.PeerURLs, url) }) {
			return rpctypes.ErrGRPCPeerURLExist
		}
	}
	return nil
}

// changed may overwrite r, whether or not it refuses the change.
func (r roster) changed(c MemberChange) (roster, error) {
	if (c.While != Replacement{} || c.Kind == MemberAddHeir) && c.While != ReplacementIn(r) {
		return nil, ErrReplacementChanged
	}
	switch i := r.index(c.ID); {
	case c.Kind == MemberAdd:
		m := c.Member
		m.Learner, m.WantsVote = true, m.WantsVote || !m.Learner
		return append(r, m), r.admit(m)
	case c.Kind == MemberReplace && i < 0 && r.index(c.Member.ID) >= 0:
		return r, nil
	case i < 0:
		return nil, rpctypes.ErrGRPCMemberNotFound
	case (c.Kind == MemberRemove || c.Kind == MemberReplace) && r.lastVoter(c.ID):
		return nil, rpctypes.ErrGRPCMemberNotEnoughStarted
	case c.Kind == MemberRemove:
		r.redirectHeir(c.ID, 0)
		return slices.Delete(r, i, i+1), nil
	case c.Kind == MemberAddHeir:
		return r.withHeir(r[i], c.Member)
	default:
		return r, r.edit(&r[i], c.Kind, c.Member)
	}
}

func (r roster) edit(m *Member, kind MemberChangeKind, given Member) error {
	switch kind {
	case MemberUpdate:
		if !slices.Equal(m.PeerURLs, given.PeerURLs) {
			m.PeerURLs, m.Moved = given.PeerURLs, given.Moved
		}
		return r.checkURLs(m.ID, m.PeerURLs)
	case MemberPromote:
		if !m.Learner {
			return rpctypes.ErrGRPCMemberNotLearner
		}
		m.Learner, m.WantsVote = false, false
	case MemberPublish:
		m.Name, m.ClientURLs, m.Zone = given.Name, given.ClientURLs, given.Zone
		if slices.Equal(m.PeerURLs, given.PeerURLs) {
			m.Moved = 0
		}
	case MemberClaim:
		if m.Claim != 0 && m.Claim != given.Claim {
			return rpctypes.ErrGRPCMemberExist
		}
		m.Claim = given.Claim
	case MemberReplace:
		if err := r.admit(Member{ID: given.ID}); err != nil {
			return err
		}
		r.redirectHeir(m.ID, given.ID)
		m.ID, m.Claim = given.ID, given.ID
		m.Learner, m.WantsVote = true, m.WantsVote || !m.Learner
	default:
		return schema.ErrMalformed
	}
	return nil
}
