// Package follow builds the tree of read replicas. Each one follows the
// committed log of an upstream, a voter or another read replica, and is an
// upstream in turn. None is known to raft, so none costs the leader anything.
//
// Invariants:
//  1. A feed carries only entries that its sender has applied. They are
//     committed, so any two feeds of one cluster agree, and a replica can
//     change its upstream at any index. Only a rollback of the voters' disks
//     breaks that: see history.go.
//  2. The tree's shape only affects speed. A read is linearizable because of
//     its read index, which comes from the leader by whatever path, but only
//     through a run that has compared the replica's history with its own.
//  3. A replica feeds no more others than its fan-out, and sends one of them a
//     file at a time.
package follow

import (
	"encoding/json"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/fork"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

const (
	// maxDepth ends a cycle even if its members' IDs were somehow missed.
	maxDepth      = 32
	maxFrameBytes = 1 << 20
)

// request opens a feed.
type request struct {
	URL string
	// After is the last index that the replica has.
	After uint64
	// History is that of the entries which it has received.
	History epoch.History `json:",omitzero"`
	// Standing goes with the history, if that is the replica's own. Release 5 sends none.
	Standing *fork.Standing `json:",omitempty"`
	// SetAside has the histories of the replica's quarantined disks, until it has a file. Release 5 ignores them.
	SetAside []fork.Side `json:",omitempty"`
	// TakesFile accepts an upstream whose log starts later than that.
	TakesFile bool
	// Desperate also accepts those that are otherwise spared: the leader, and any that has just been too slow.
	Desperate bool
	// Unfed is set by a replica that has no feed meanwhile. It needs a stand-in, unless its search has found one.
	// Releases 5 and 6 send neither, and take any replica for a stand-in.
	Unfed, HasStandIn bool `json:",omitempty"`
	// Brief asks for a second feed, of old entries, which needs no place in the tree.
	Brief bool `json:",omitempty"`
	// Unpacks says that the replica can take compressed entries. Release 5 compresses nothing without it.
	Unpacks bool
	// Newest is the highest cluster version that the replica's build knows.
	Newest compat.Version
	// Zone is the replica's own. Within, if set, is the zone that the upstream must be in, and Before an inlet that the upstream's must come before.
	Zone, Within string `json:",omitempty"`
	Before       Inlet  `json:",omitzero"`
	// Part is set by a partial replica.
	Part *part `json:",omitempty"`

	// whole is History with all its epochs. It is sent only where the last few cannot show where a fork began.
	whole epoch.History
}

// awaitsFile reports whether a replica that is declined will keep asking for a file. An empty one is given its
// appointment from its first question on, since thousands may start at once, and each question costs a handshake.
func (r request) awaitsFile(reply answer) bool {
	return reply.TooOld && (r.TakesFile || r.Unfed && r.After == 0)
}

// answer accepts a request, or says where else to ask.
type answer struct {
	Accepted bool
	Store    state.StoreID `json:",omitempty"`
	// Sifts says that the answerer can feed a partial replica. Any other may have taken it for a whole one.
	Sifts bool `json:",omitempty"`
	// NeedsFile, if not zero, is the index of the oldest file that would do. The
	// entries then start once an ack has said which file was swapped in.
	NeedsFile uint64
	// Landmarks go with that file.
	Landmarks []epoch.TermBoundary `json:",omitempty"`
	Beat      beat
	// Forked declines because the replica has applied entries that the answerer's history lacks.
	Forked bool `json:",omitempty"`
	// SameEntries adds that only their states differ, which is a matter for audits and no conflict.
	SameEntries bool `json:",omitempty"`
	// Side is then the answerer's, unless it has release 5.
	Side *fork.Side `json:",omitempty"`
	// TooOld declines because the log does not reach back far enough.
	TooOld bool
	// Busy adds that the answerer is sending its file to another, so sources are on their way.
	Busy bool
	// Crowded adds that the answerer stands in for enough replicas: see guests.go.
	Crowded bool `json:",omitempty"`
	// Appointment is how long a replica that waits for a file, or a partial one for room, should wait to ask again.
	Appointment time.Duration `json:"Turn"`
	// Beside are the voters, if a voter answers. Below are the answerer's downstreams, or in a crowd fewer.
	Beside, Below []string
	// Formerly has the URLs of the voters whose places those have taken.
	Formerly []string `json:",omitempty"`
}

// sendsFile reports whether a feed that was accepted begins with a file.
func (a answer) sendsFile() bool { return a.NeedsFile != 0 || a.TooOld }

// beat is an upstream's account of itself.
type beat struct {
	Position
	Leader, Term, Applied uint64
	// Sent is the time on the sender's own clock, which starts at zero.
	Sent time.Duration
	// Voters is the health of the voters.
	Voters health.Summary `json:",omitzero"`
	// Distance is the sender's own: see route.Table.
	Distance time.Duration `json:",omitempty"`
	// Others are the read replicas that the sender and its ancestors feed, if they have changed since the last beat.
	Others []string `json:",omitempty"`
	// Spared is set by a leader that has followers, who should do the feeding.
	Spared bool
	// Leaving is set by a sender that is about to stop, or to run out of entries since its disk hangs.
	// It is also set for a partial replica that has lost its place.
	Leaving bool   `json:",omitempty"`
	Zone    string `json:",omitempty"`
	// Voter is set by a read replica that follows one directly.
	Voter peer.Address `json:",omitzero"`
	// Run is the sender's, and VoterRun that voter's: see Server.Run.
	Run, VoterRun uint64 `json:",omitempty"`
	// Dispute, unless it is zero, is the index from which the sender's state is in dispute.
	Dispute uint64 `json:",omitempty"`
	// Marks are the sender's open ones.
	Marks []datadir.Mark `json:",omitempty"`

	// heldUp is the receiver's note that the sender or its link has kept the beat back.
	heldUp bool
}

// Position is a replica's place in the tree.
type Position struct {
	// Path holds the IDs from a voter down to the replica.
	Path []uint64
	// Current is set if all of them are fit.
	Current bool
	// Strained is set if the replica itself is too slow for that, whatever those above it do.
	Strained bool
	// Inlet is set if the replica has a zone.
	Inlet Inlet `json:",omitzero"`
	// Audit is the latest hash on which a majority of the voters agreed.
	Audit raftnode.StateHash
	// Disputed, unless it is zero, says that the voter at the top hears a member that is in dispute at that index.
	Disputed uint64 `json:",omitempty"`
	// Cleared is the index of the last dispute that the voters have settled.
	Cleared uint64 `json:",omitempty"`
}

// ack tells an upstream that its downstream lives, and how far it is.
type ack struct {
	// Resume, if not zero, is the index of the file that was swapped in.
	Resume uint64
	// Branch has the cards of the sender and the replicas below it, from [census.Encode], if any has changed.
	Branch []byte `json:",omitempty"`
}

// After its answer an upstream sends frames that start with one of these bytes.
const (
	frameEntries byte = iota + 1
	frameBeat
	frameCompressed // a zero follows, and then the compressed entries
	frameDelta
)

var errBadFrame = errors.New("malformed frame in a feed")

func entriesFrame(entries []*raftpb.Entry) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend([]byte{frameEntries}, &raftpb.Message{Entries: entries})
}

func (b beat) frame() ([]byte, error) {
	body, err := json.Marshal(b)
	return append([]byte{frameBeat}, body...), err
}

// decodeFrame returns the beat in a frame, or else its entries.
func decodeFrame(frame []byte) (*beat, []*raftpb.Entry, error) {
	if len(frame) == 0 {
		return nil, nil, errBadFrame
	}
	var m raftpb.Message
	switch kind, body := frame[0], frame[1:]; kind {
	case frameBeat:
		b := new(beat)
		return b, nil, json.Unmarshal(body, b)
	case frameCompressed:
		body = peer.Decompress(nil, body[min(1, len(body)):])
		defer peer.Return(body)
		fallthrough
	case frameEntries:
		if proto.Unmarshal(body, &m) != nil {
			return nil, nil, errBadFrame
		}
	}
	if len(m.Entries) == 0 {
		return nil, nil, errBadFrame
	}
	return nil, m.Entries, nil
}

// feed is an open connection to an upstream.
type feed struct {
	conn    *peer.Conn
	address peer.Address
	answer  answer
	// part is that of the request.
	part *part
	// took is how long the handshake did.
	took time.Duration
}

// stagger returns how long a healthy replica should need to answer, going by this one.
func (f *feed) stagger() time.Duration { return min(max(2*f.took, leastStagger), handshakeTimeout) }
