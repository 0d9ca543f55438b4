//go:build crashpoints

package crashtest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// keepRevision lets the ledger go on counting one revision for each write.
const keepRevision = "--keep-revision"

// These scenarios have an operator in them, who repeats a command that fails.
func restoreScenarios() []scenario {
	return []scenario{
		{
			name: "restore", voters: 1, newMember: true,
			points: at("restore.clear", "open.mkdir", "install.rename", "identity.write.rename", "restore.rename", "restore.syncdir"),
			prepare: func(r *rig) func() {
				r.serve()
				r.saveBackup("new")
				r.wipeAll()
				return func() { _ = r.restore(r.victim, "new") }
			},
			resume: func(r *rig) {
				if !r.live().Exists() {
					r.must(r.restore(r.victim, "new"))
				}
			},
		},
		{
			name: "founding from an older disk", voters: 3, newMember: true, prepare: acceptUnequalDisks,
			points: slices.Concat(passes(2, "rejoin.rename", "rejoin.syncdir", "identity.write.rename"), at(mkdir("rejoin.create")...)),
		},
		{
			name: "accepting a doubted disk", voters: 1, newMember: true, prepare: doubtSoleVoter,
			points: slices.Concat(passes(9, "rejoin.drop"), passes(2, "identity.write.rename"), at("rejoin.rename", "flush.commit"), passes(2, "seal.root", "seal.sync")),
			resume: accept,
		},
		{
			name: "accepting twice", voters: 1, newMember: true, points: at("log.open.mkdir", "rejoin.drop"), resume: accept,
			prepare: func(r *rig) func() {
				trigger := doubtSoleVoter(r)
				accept(r)
				return trigger
			},
		},
	}
}

func accept(r *rig) { r.must(r.command(r.victim, "accept", keepRevision)) }

// doubtSoleVoter leaves the only disk set aside, with a write that is in its log alone.
func doubtSoleVoter(r *rig) func() {
	r.serve()
	r.set(always("flush.commit", fault.Stall))
	r.write(r.victim, 1, valueBytes)
	r.victim.Kill()
	r.copyDisk()
	r.dieAfter("identity.write.syncdir", r.start)
	r.set(fault.Plan{})
	return func() { _ = r.command(r.victim, "accept", keepRevision) }
}

// acceptUnequalDisks gives the victim less than its fellow founders, so that
// it has to set its disk aside.
func acceptUnequalDisks(r *rig) func() {
	r.serve()
	r.saveBackup("old")
	r.write(r.victim, 1, valueBytes)
	r.saveBackup("new")
	r.wipeAll()
	r.must(r.restore(r.victim, "old"))
	for _, n := range r.Nodes()[1:] {
		r.must(r.restore(n, "new"))
	}
	for _, n := range r.Nodes() {
		r.must(r.command(n, "accept", keepRevision))
	}
	return r.start
}

func (r *rig) backupPath(name string) string {
	return filepath.Join(filepath.Dir(r.victim.DataDir), name+".db")
}

// saveBackup stops the load and saves all that has been acknowledged.
func (r *rig) saveBackup(name string) {
	r.converge()
	r.must(r.victim.SaveBackup(r.t.Context(), r.backupPath(name)))
}

func (r *rig) wipeAll() {
	for _, n := range r.Nodes() {
		r.must(errors.Join(n.Wipe(), r.disks[n.Index].Settle()))
	}
}

func (r *rig) restore(n *cluster.Node, name string) error {
	return r.command(n, "snapshot", "restore", r.backupPath(name), keepRevision)
}

// command runs a subcommand on a node's data directory.
func (r *rig) command(n *cluster.Node, args ...string) error {
	cmd := exec.CommandContext(r.t.Context(), binary(r.t), append(args, "--data-dir", n.DataDir)...)
	cmd.Env = append(os.Environ(), r.disks[n.Index].Env())
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(args, " "), err, output)
	}
	return nil
}
