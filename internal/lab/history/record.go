// Package history records what clients sent to a store that speaks etcd's API
// and what came back, and checks that record against Swapline's promises. It
// knows the API and the promises, and nothing of the server.
//
// The check needs no search, because every reply names its revision:
//
//  1. One watch, the witness, gives the order of changes that the store claims.
//  2. Each of those changes must be exactly what one request would do to the
//     state before it, and each acknowledged write must be one of them.
//  3. Each reply must equal the model at the revision that it names.
//  4. Revisions must respect real time.
//
// Together these exhibit a linearization, so a wrong witness cannot hide a
// wrong answer. A history covers one key prefix, which nobody else may write,
// and takes all its times from one monotonic clock.
package history

import (
	"fmt"
	"hash/crc32"
	"time"
)

// Outcome is what a client may conclude from how a request ended.
type Outcome string

const (
	// OK means that the request was answered.
	OK Outcome = ""
	// Refused means that the request had no effect and never will.
	Refused Outcome = "refused"
	// Unknown means that the request may take effect, once, at any later time.
	Unknown Outcome = "unknown"
	// Resend is Unknown, reported with a code on which etcd's clients send a write again.
	Resend Outcome = "resend"
)

// Recorder stands for the recording process itself in Record.Node.
const Recorder = -1

// FirstRoamer and above stand in Record.Node for clients that choose their own replica, and repeat their own calls.
const FirstRoamer = 1 << 20

// RoamerPatience is how long those wait for an answer. It outlasts any loss of the majority that a run brings about.
const RoamerPatience = time.Minute

// Record is one request with its reply, one watch response, or one interval.
// Exactly one of the fields after Revision is set.
type Record struct {
	Node     int           // which replica; the number follows its address, not its disk
	Call     time.Duration // since the recording began
	Return   time.Duration
	Outcome  Outcome `json:",omitzero"`
	Error    string  `json:",omitzero"`
	Revision int64   `json:",omitzero"` // from the reply's header

	Txn      *Txn     `json:",omitzero"`
	Ballast  *Ballast `json:",omitzero"`
	Watch    *Watch   `json:",omitzero"`
	Lease    *Lease   `json:",omitzero"`
	Rights   *Rights  `json:",omitzero"`
	Quota    *Quota   `json:",omitzero"`
	Hold     *Hold    `json:",omitzero"`
	Usage    []Usage  `json:",omitzero"` // a list of the quotas
	Copy     *Copy    `json:",omitzero"`
	Hash     *Hash    `json:",omitzero"`
	Fault    *Fault   `json:",omitzero"`
	Compact  int64    `json:",omitzero"` // the revision asked for
	Applied  uint64   `json:",omitzero"` // the applied index in a status reply
	Installs int      `json:",omitzero"` // snapshots installed since the node was last asked
	Down     []int    `json:",omitzero"` // nodes whose process was stopped or paused on purpose
	Silent   bool     `json:",omitzero"` // the node was slow to answer even a ping
	Starved  bool     `json:",omitzero"` // and the machine was seen to hold it up
	Stuck    string   `json:",omitzero"` // what failed to happen once all faults were healed
}

// Txn is any key-value request. A plain read, put or delete is a Txn of one Op.
type Txn struct {
	If           []Compare `json:",omitzero"`
	Then         []Op
	Else         []Op `json:",omitzero"`
	Serializable bool `json:",omitzero"`
	Anonymous    bool `json:",omitzero"` // sent with no credential to a cluster that requires one

	Failed  bool     `json:",omitzero"` // the reply says that Else ran
	Results []Result `json:",omitzero"`
}

// Compare holds if the key was last changed at Mod, or is absent and Mod is 0.
type Compare struct {
	Key string
	Mod int64
}

// Verb says what an Op does.
type Verb string

// The verbs of an Op.
const (
	Get    Verb = "get"
	Put    Verb = "put"
	Delete Verb = "delete"
)

// Op is one step of a Txn. No two puts in a history have the same Value.
type Op struct {
	Verb Verb
	Span
	Value    string `json:",omitzero"` // as Digest gives it
	Lease    int64  `json:",omitzero"`
	Revision int64  `json:",omitzero"` // a read of the past
	Limit    int64  `json:",omitzero"`
	Bare     bool   `json:",omitzero"` // it asks for no pairs: a count, or a change without the previous values
}

// Span is one key, or the keys in [Key, End).
type Span struct {
	Key string
	End string `json:",omitzero"`
}

// Prefix returns the span of the keys that start with p, which ends in ASCII.
func Prefix(p string) Span {
	return Span{Key: p, End: p[:len(p)-1] + string(rune(p[len(p)-1]+1))}
}

func (s Span) contains(key string) bool {
	return key == s.Key || (key > s.Key && key < s.End)
}

// Result is what one Op returned: the pairs read, or those replaced or deleted.
type Result struct {
	KVs   []KV  `json:",omitzero"`
	Count int64 `json:",omitzero"` // keys in the span of a read, or keys deleted
}

// KV is one version of a key. In an Event, Version 0 is a deletion.
type KV struct {
	Key     string
	Value   string `json:",omitzero"`
	Create  int64  `json:",omitzero"`
	Mod     int64
	Version int64 `json:",omitzero"`
	Lease   int64 `json:",omitzero"`
}

// Event is one change to one key.
type Event struct {
	KV
	Prev KV `json:",omitzero"`
}

// Watch is one response to one watch. A watch that resumes gets a new ID. A
// response that neither creates, cancels nor has events reports progress. The
// Call of one that creates is when the watch was asked for.
type Watch struct {
	ID        int64
	Created   *Watched `json:",omitzero"`
	Events    []Event  `json:",omitzero"`
	Compacted int64    `json:",omitzero"` // the floor given as the reason to cancel
}

// Watched is what a watch asked for.
type Watched struct {
	Span
	Start   int64 `json:",omitzero"`
	Prev    bool  `json:",omitzero"`
	Witness bool  `json:",omitzero"` // part of the unbroken chain of watches on the whole prefix
}

// LeaseVerb says what a lease request does.
type LeaseVerb string

// The verbs of a Lease.
const (
	Grant   LeaseVerb = "grant"
	Renew   LeaseVerb = "renew"
	Revoke  LeaseVerb = "revoke"
	Inspect LeaseVerb = "inspect"
)

// Lease is one lease request. No ID is granted twice.
type Lease struct {
	Verb LeaseVerb
	ID   int64
	TTL  int64 `json:",omitzero"` // the granted seconds in the reply; 0 means no such lease
}

// Hash is one replica's hash of its keys up to Revision, or of all its state at Index.
type Hash struct {
	Revision int64  `json:",omitzero"`
	Floor    int64  `json:",omitzero"`
	Index    uint64 `json:",omitzero"`
	Sum      uint32
}

// Fault is something done to the cluster between Call and Return.
type Fault struct {
	Name   string
	Detail string `json:",omitzero"`
	// Patience is set if no other node was in trouble. Clients of those waited that long for a write, and none may have got an unknown outcome sooner.
	Patience time.Duration `json:",omitzero"`
	// Also lists the nodes that failed with it, which are not among those others.
	Also []int `json:",omitzero"`
}

// digestPrefix is how much of a value stays readable in a history.
const digestPrefix = 12

// Digest shortens a long value to a stand-in that depends on all its bytes.
func Digest(value []byte) string {
	if len(value) <= digestPrefix {
		return string(value)
	}
	return fmt.Sprintf("%s#%08x", value[:digestPrefix], crc32.ChecksumIEEE(value))
}

// OnlyCompares reports whether neither branch has an Op.
func (t *Txn) OnlyCompares() bool { return len(t.Then)+len(t.Else) == 0 }

// ran returns the branch that the reply says was taken.
func (t *Txn) ran() []Op {
	if t.Failed {
		return t.Else
	}
	return t.Then
}

// wrote reports whether the reply says that something changed.
func (t *Txn) wrote() bool {
	for i, op := range t.ran() {
		if op.Verb == Put || (op.Verb == Delete && i < len(t.Results) && t.Results[i].Count > 0) {
			return true
		}
	}
	return false
}

// read returns the only Op of a plain read.
func (t *Txn) read() (Op, bool) {
	if len(t.If) > 0 || len(t.Then) != 1 {
		return Op{}, false
	}
	return t.Then[0], t.Then[0].Verb == Get
}
