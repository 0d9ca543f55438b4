package migrate

// Each voter keeps track of the processes of etcd that have had the mirror's history, since none outlives a restore.
// So an election in either cluster needs no comparison of keys, and a gap in the copy need not end the migration.

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// marksFile has [etcd.Marks] as JSON. It is not synced: to lose it only brings more doubt.
const marksFile = "etcd-processes.json"

func (m *mirror) marksPath() string { return filepath.Join(m.opts.Store.Dir.Path(), marksFile) }

// recallTrust takes over what an earlier run of this replica has noted, if that can be read.
func (m *mirror) recallTrust() {
	var marks etcd.Marks
	stored, err := os.ReadFile(m.marksPath())
	if err == nil && json.Unmarshal(stored, &marks) == nil {
		m.etcd.Recall(marks)
	}
}

// trust takes processes that were seen before etcd was found to have the mirror's history.
func (m *mirror) trust(ctx context.Context, seen etcd.Processes) {
	m.trusting.Lock()
	defer m.trusting.Unlock()
	m.etcd.Trust(seen)
	m.etcd.LeaveMarks(ctx, seen, fmt.Sprintf("swapline-%x", m.opts.Store.Identity().Member))
	m.saveMarks()
}

// keepMarking has the marks follow the mirror's changes for so long, so that a rollback of any of those shows.
func (m *mirror) keepMarking(ctx context.Context, duration time.Duration, marked int64) {
	for end := time.Now().Add(duration); time.Now().Before(end) && wait.Sleep(ctx, markPause) && m.Active(); {
		if revision := m.mark().Revision; revision != marked {
			marked = revision
			m.trusting.Lock()
			m.etcd.RaiseMarks(ctx)
			m.saveMarks()
			m.trusting.Unlock()
		}
	}
}

// saveMarks needs m.trusting.
func (m *mirror) saveMarks() {
	encoded, err := json.Marshal(m.etcd.Marks())
	if err == nil {
		err = os.WriteFile(m.marksPath()+".new", encoded, 0o600)
	}
	if err == nil {
		err = os.Rename(m.marksPath()+".new", m.marksPath())
	}
	if err != nil {
		m.opts.Logger.Warn("cannot note etcd's processes", "error", err)
	}
}

// tendTrust runs until the cut. confirm returns nil once the leader has found the mirror to have all that etcd has.
func (m *mirror) tendTrust(ctx context.Context, confirm func(context.Context) error) {
	follows := func(r state.Migration) bool { return r.Phase == state.Following }
	for m.awaitRecord(ctx, follows) && ctx.Err() == nil {
		asking, cancel := context.WithTimeout(ctx, lookLimit)
		seen, revision := m.etcd.Processes(asking), m.mark().Revision
		if confirm(asking) == nil {
			m.trust(ctx, seen)
		}
		cancel()
		m.keepMarking(ctx, trustPause, revision)
	}
	if !m.Active() {
		_ = os.Remove(m.marksPath()) // there may be none
	}
}
