package fault

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// stallPoll is how often a stalled step looks for a new plan.
const stallPoll = 10 * time.Millisecond

// Process is this process's side of a control directory. A nil Process runs
// every operation as it is. It panics if the control directory fails, so that
// a broken test cannot pass for a disk fault.
type Process struct {
	dir   string
	locks sync.Map // of *sync.Mutex, by the identity of a file or directory

	mu     sync.Mutex
	raw    []byte // the plan file
	orders orders
	passes []int           // of each rule
	listed map[string]bool // lines written under this plan
}

var processes sync.Map // of *Process, by control directory

// Self returns the Process that the environment names, or nil.
func Self() *Process {
	dir := os.Getenv(Env)
	if dir == "" {
		return nil
	}
	p, _ := processes.LoadOrStore(dir, &Process{dir: dir})
	return p.(*Process)
}

// NoRoom reports whether the plan leaves no room free.
func (p *Process) NoRoom() bool { return p != nil && (p.current().Full || p.current().Crowded) }

// Pass runs op as the named step, under the plan.
func (p *Process) Pass(step string, needsRoom bool, op func() error) error {
	if p == nil {
		return op()
	}
	rule, nonce := p.ruleFor(step, needsRoom)
	if rule == nil {
		return op()
	}
	if !rule.After {
		if err := p.act(step, rule, nonce); err != nil {
			return err
		}
		return op()
	}
	err := op()
	if injected := p.act(step, rule, nonce); injected != nil {
		return injected
	}
	return err
}

// ruleFor counts a pass, and returns the first rule that is due and its plan.
func (p *Process) ruleFor(step string, needsRoom bool) (due *Rule, nonce uint64) {
	p.current()
	p.list(passedName, step)
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, rule := range p.orders.Rules {
		matches, err := path.Match(rule.Step, step)
		check(err)
		if !matches {
			continue
		}
		p.passes[i]++
		if n := p.passes[i] - rule.Skip; due == nil && n > 0 && (rule.Times == 0 || n <= rule.Times) {
			due = &rule
		}
	}
	if due == nil && needsRoom && p.orders.Full {
		due = &Rule{Action: NoSpace}
	}
	return due, p.orders.Nonce
}

func (p *Process) act(step string, rule *Rule, nonce uint64) error {
	p.list(firedName, step)
	switch rule.Action {
	case Die:
		check(syscall.Kill(os.Getpid(), syscall.SIGKILL))
		select {}
	case IOError:
		return fmt.Errorf("injected at %s: %w", step, syscall.EIO)
	case NoSpace:
		return fmt.Errorf("injected at %s: %w", step, syscall.ENOSPC)
	case Stall:
		for p.current().Nonce == nonce {
			time.Sleep(stallPoll)
		}
	case Slow:
		time.Sleep(rule.Delay)
	default:
		check(fmt.Errorf("unknown action %q", rule.Action))
	}
	return nil
}

// current reads the plan file.
func (p *Process) current() orders {
	p.mu.Lock()
	defer p.mu.Unlock()
	raw, err := os.ReadFile(filepath.Join(p.dir, planName))
	check(err)
	if !bytes.Equal(raw, p.raw) {
		p.raw, p.orders = raw, orders{}
		check(json.Unmarshal(raw, &p.orders))
		p.passes, p.listed = make([]int, len(p.orders.Rules)), map[string]bool{}
	}
	return p.orders
}

// list adds a step to the named list, once for each plan.
func (p *Process) list(name, step string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if key := name + " " + step; !p.listed[key] {
		p.listed[key] = true
		check(appendTo(filepath.Join(p.dir, name), []byte(step+"\n")))
	}
}

// Overwrite runs op, which changes f within [from, to), after saving those bytes.
func (p *Process) Overwrite(f *os.File, from, to int64, op func() error) error {
	if p == nil {
		return op()
	}
	id, err := fileID(f)
	check(err)
	defer p.lock(id)()
	check(p.shadow().saveBytes(id, f, from, to))
	return op()
}

// SyncFile runs op, which syncs f, and then forgets the saved bytes.
func (p *Process) SyncFile(f *os.File, op func() error) error {
	if p == nil {
		return op()
	}
	id, err := fileID(f)
	check(err)
	defer p.lock(id)()
	if err := op(); err != nil {
		return err
	}
	check(p.shadow().synced(id, f))
	return nil
}

// DropIfFailed returns the outcome of a sync of f. After a failure, what was
// unsynced stays readable, but no later sync saves it unless it is written again.
func (p *Process) DropIfFailed(f *os.File, outcome error) error {
	if p != nil && outcome != nil {
		id, err := fileID(f)
		check(err)
		defer p.lock(id)()
		check(p.shadow().syncFailed(id, f))
	}
	return outcome
}

// SyncDir runs op, which syncs dir, and then records the names in it.
func (p *Process) SyncDir(dir string, op func() error) error {
	if err := op(); p == nil || err != nil {
		return err
	}
	s := p.shadow()
	if inside, err := filepath.Rel(s.dataDir, dir); err == nil && filepath.IsLocal(inside) {
		defer p.lock("names")()
		check(s.saveNames(dir))
	}
	return nil
}

func (p *Process) lock(id string) (unlock func()) {
	found, _ := p.locks.LoadOrStore(id, new(sync.Mutex))
	mu := found.(*sync.Mutex)
	mu.Lock()
	return mu.Unlock
}

func (p *Process) shadow() shadow {
	p.mu.Lock()
	defer p.mu.Unlock()
	return shadow{dir: filepath.Join(p.dir, shadowName), dataDir: p.orders.DataDir}
}

func check(err error) {
	if err != nil {
		panic(fmt.Errorf("%s: %w", Env, err))
	}
}
