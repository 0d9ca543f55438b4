// Package history answers who changed what, and when.
//
// The store keeps old values only until a compaction, and never who wrote them. An archive's log entries have the
// caller, but not the effect: a deletion names a range, and a transaction has two branches. So this package replays
// the entries on a base with the ordinary applier, and reads what each did from the state that it left.
// Decoding them here instead would be a second state machine, which would sooner or later disagree with the first.
//
// The server does not import this package.
package history

import (
	"bytes"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/state"
)

// A Change is one of a key, or of users and rights.
type Change struct {
	// Revision is the one that it made. A change of users or rights makes none, and has the one that it followed.
	Revision int64 `json:"revision"`
	// Time is when the archiving replica had seen it. It is zero without an archive.
	Time time.Time `json:"time,omitzero"`
	// By is empty if the cluster made the change itself, or the caller is not known.
	By     string      `json:"by,omitempty"`
	Cause  state.Cause `json:"cause,omitempty"`
	Action string      `json:"action"`

	Key      Text  `json:"key,omitzero"`
	Value    Text  `json:"value,omitzero"`
	Previous Text  `json:"previous,omitzero"`
	Lease    int64 `json:"lease,omitempty,string"`

	// The rest is for users and rights.
	User       string `json:"user,omitempty"`
	Role       string `json:"role,omitempty"`
	Permission string `json:"permission,omitempty"`
	Rule       string `json:"rule,omitempty"`
	End        Text   `json:"end,omitzero"`
}

// The actions on keys.
const (
	Put    = "put"
	Delete = "delete"
)

// describe fills in what an event did. previous is nil if the key is new, or its last value is not known.
func (c *Change) describe(e *mvccpb.Event, previous *mvccpb.KeyValue) {
	c.Revision, c.Action, c.Key, c.Lease = e.Kv.ModRevision, Delete, e.Kv.Key, e.Kv.Lease
	if e.Type == mvccpb.Event_PUT {
		c.Action, c.Value = Put, present(e.Kv.Value)
	}
	if previous != nil {
		c.Previous = present(previous.Value)
	}
}

// present tells an empty value from none.
func present(value []byte) Text {
	if value == nil {
		return Text{}
	}
	return value
}

// A Bound is a revision or a time. The zero Bound is none.
type Bound struct {
	Revision int64
	Time     time.Time
}

// A Filter chooses changes. Both of its bounds are inclusive.
type Filter struct {
	Prefix       []byte
	Since, Until Bound
	// By, unless it is empty, is the only caller.
	By string
	// Accounts adds the changes of users and rights.
	Accounts bool
}

func (f Filter) hasKey(key []byte) bool { return bytes.HasPrefix(key, f.Prefix) }

// admits looks at all of a change but its key.
func (f Filter) admits(c *Change) bool {
	at := archive.Point{Time: c.Time, Revision: c.Revision}
	return (f.By == "" || c.By == f.By) && !f.early(at) && !f.late(at)
}

func (f Filter) early(p archive.Point) bool {
	return p.Revision < f.Since.Revision || p.Time.Before(f.Since.Time)
}

func (f Filter) late(p archive.Point) bool {
	return f.Until.Revision != 0 && p.Revision > f.Until.Revision || !f.Until.Time.IsZero() && p.Time.After(f.Until.Time)
}

// An Output takes each change in turn. It must copy what it keeps.
type Output func(*Change) error
