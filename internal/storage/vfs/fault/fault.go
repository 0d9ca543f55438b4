// Package fault makes the disk of another process misbehave, without root.
//
// The process must be built with the tag crashpoints, and its environment
// variable [Env] must name a control directory. At every step of package vfs
// it reads the [Plan] there, so a new plan holds from the next step on. It lists
// there the steps that it passes, and keeps a shadow of what it has synced, from
// which [Disk.PowerCut] takes away the rest.
//
// A test holds a [Disk]; the process under test holds a [Process].
package fault

import (
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Env is the environment variable that names the control directory.
const Env = "CRASHPOINTS_DIR"

// The files of a control directory.
const (
	planName   = "plan.json"
	passedName = "passed" // each step that a process has reached, one a line
	firedName  = "fired"  // each step at which a rule has acted
	shadowName = "shadow"
)

// Action is what a [Rule] does.
type Action string

// The actions.
const (
	Die     Action = "die"    // SIGKILL
	IOError Action = "eio"    // fail with EIO
	NoSpace Action = "enospc" // fail with ENOSPC
	Stall   Action = "stall"  // block until the plan is replaced
	Slow    Action = "slow"   // wait for Rule.Delay
)

// Rule makes steps misbehave.
type Rule struct {
	Step   string // a name, or a pattern of [path.Match] such as "log.*"
	Action Action
	After  bool          `json:",omitzero"` // act once the step's work is done, not before it
	Skip   int           `json:",omitzero"` // let this many passes go by first
	Times  int           `json:",omitzero"` // then act on this many; 0 is all
	Delay  time.Duration `json:",omitzero"`
}

// Plan says how a disk behaves. The zero plan is a healthy disk. Passes are
// counted from when the plan is set or the process starts, whichever is later.
type Plan struct {
	Rules []Rule
	Full  bool // no room is free, and every step that may need some fails

	// Crowded reports no free room, but lets every step succeed.
	Crowded bool
}

// orders is the content of the plan file.
type orders struct {
	Plan
	DataDir string
	Nonce   uint64 // makes a plan that is set again a new one
}

// Disk controls the disk of one process, and of its successors after restarts.
type Disk struct {
	dir     string
	dataDir string
}

// NewDisk sets up a healthy disk in the control directory dir, which must be
// outside dataDir and on the same file system. dataDir must be the absolute
// path that the process is given.
func NewDisk(dir, dataDir string) (*Disk, error) {
	d := &Disk{dir: dir, dataDir: dataDir}
	if err := d.Settle(); err != nil {
		return nil, err
	}
	return d, d.Set(Plan{})
}

// Env returns the entry to put in the process's environment.
func (d *Disk) Env() string { return Env + "=" + d.dir }

// Set replaces the plan.
func (d *Disk) Set(plan Plan) error {
	data, err := json.Marshal(orders{Plan: plan, DataDir: d.dataDir, Nonce: rand.Uint64()})
	if err != nil {
		return err
	}
	path := filepath.Join(d.dir, planName)
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// Passed returns the steps that have been reached, in order of name.
func (d *Disk) Passed() ([]string, error) { return d.list(passedName) }

// Fired returns the steps at which a rule or a full disk has acted.
func (d *Disk) Fired() ([]string, error) { return d.list(firedName) }

// Forget empties the lists of Passed and Fired. A process that is running lists
// a step again once the plan has been set again.
func (d *Disk) Forget() error {
	return errors.Join(os.RemoveAll(filepath.Join(d.dir, passedName)), os.RemoveAll(filepath.Join(d.dir, firedName)))
}

func (d *Disk) list(name string) ([]string, error) {
	data, err := os.ReadFile(filepath.Join(d.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	steps := strings.Fields(string(data))
	slices.Sort(steps)
	return slices.Compact(steps), err
}

// Settle counts all that is in the data directory as synced. Call it, while no
// process runs, after wiping or editing the directory.
func (d *Disk) Settle() error { return d.shadow().settle() }

// PowerCut discards every write, and every change to a directory, that has not
// been synced. No process may be running. Files keep their identity.
//
// It also takes what a failed sync left unwritten.
func (d *Disk) PowerCut() error { return d.shadow().revert(nil) }

// TornPowerCut is a PowerCut in which a seeded half of the unsynced sectors, and
// any growth of a file, had reached the disk.
func (d *Disk) TornPowerCut(seed uint64) error {
	return d.shadow().revert(rand.New(rand.NewPCG(seed, 0)))
}

// Unlink drops the shadow's hard links to a file, so that removing the file frees
// it. No power cut can bring it back after that.
func (d *Disk) Unlink(name string) error {
	links, err := filepath.Glob(filepath.Join(d.shadow().namesPath("*"), name))
	for _, link := range links {
		err = errors.Join(err, os.Remove(link))
	}
	return err
}

func (d *Disk) shadow() shadow {
	return shadow{dir: filepath.Join(d.dir, shadowName), dataDir: d.dataDir}
}
