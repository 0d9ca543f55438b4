package migrate

// Each voter keeps track of the processes of etcd that have had the mirror's history, since none outlives a restore.
// So an election in either cluster needs no comparison of keys, and a gap in the copy need not end the migration.

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"

	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// startTimesFile has [etcd.StartTimes] as JSON. It is not synced: to lose it only brings more doubt.
const startTimesFile = "etcd-processes.json"

func (m *mirror) startTimesPath() string {
	return filepath.Join(m.opts.Store.Dir.Path(), startTimesFile)
}

// recallTrust takes over what an earlier run of this replica has noted, if that can be read.
func (m *mirror) recallTrust() {
	var times etcd.StartTimes
	stored, err := os.ReadFile(m.startTimesPath())
	if err == nil && json.Unmarshal(stored, &times) == nil {
		m.etcd.Recall(times)
	}
}

// trust takes processes that were seen before etcd was found to have the mirror's history.
func (m *mirror) trust(seen etcd.Processes) {
	m.trusting.Lock()
	defer m.trusting.Unlock()
	before := m.etcd.StartTimes()
	m.etcd.Trust(seen)
	after := m.etcd.StartTimes()
	if maps.Equal(before, after) {
		return
	}
	encoded, err := json.Marshal(after)
	if err == nil {
		err = os.WriteFile(m.startTimesPath(), encoded, 0o600)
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
		seen := m.etcd.Processes(asking)
		if confirm(asking) == nil {
			m.trust(seen)
		}
		cancel()
		wait.Sleep(ctx, trustPause)
	}
	if !m.Active() {
		_ = os.Remove(m.startTimesPath()) // there may be none
	}
}
