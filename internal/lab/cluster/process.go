package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// stopPoll paces the wait for a paused process to stop.
const stopPoll = 200 * time.Microsecond

// process is one run of a node.
type process struct {
	handle  *os.Process
	exited  chan struct{}
	logFrom int64      // where its lines begin
	err     error      // from Wait; read only after exited is closed
	pausing sync.Mutex // orders pause and resume
	paused  atomic.Bool
	stopped atomic.Bool // its end was asked for
	silent  atomic.Bool // its peers are not told of that end
}

func startProcess(argv, env []string, logPath string, cpus []int, namespace *os.File) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	logFrom, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = env, log, log
	wait, err := StartChildIn(namespace, cmd, cpus)
	if err != nil {
		return nil, err
	}
	p := &process{handle: cmd.Process, exited: make(chan struct{}), logFrom: logFrom}
	go func() {
		p.err = <-wait
		close(p.exited)
	}()
	return p, nil
}

// StartChild starts a command that dies with this process and runs only on
// the given processors (any, if there are none). The channel delivers the
// result of its Wait. The child has its own process group, so that Ctrl-C
// reaches only the parent, which decides how to stop it.
func StartChild(cmd *exec.Cmd, cpus []int) (<-chan error, error) { return StartChildIn(nil, cmd, cpus) }

// StartChildIn is StartChild in a network namespace. Nil means this process's own.
func StartChildIn(namespace *os.File, cmd *exec.Cmd, cpus []int) (<-chan error, error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started, finished := make(chan error), make(chan error, 1)
	go func() {
		// The kernel sends Pdeathsig when the forking thread ends, and the
		// child inherits that thread's affinity and network. So the thread
		// stays locked for the child's life, and ends with this goroutine.
		runtime.LockOSThread()
		err := pinThread(cpus)
		if err == nil && namespace != nil {
			err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET)
		}
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		if err == nil {
			finished <- cmd.Wait()
		}
	}()
	return finished, <-started
}

func pinThread(cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("use processors %v: %w", cpus, err)
	}
	return nil
}

func (p *process) alive() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// stop sends a signal that is meant to end the process. One that has already
// died still counts as crashed.
func (p *process) stop(signal syscall.Signal) {
	if p.alive() {
		p.stopped.Store(true)
		p.signal(signal)
	}
}

// pause waits for its signal to take effect. The kernel hands SIGSTOP to one thread, and the others run on until
// that one gets a processor, which on a busy machine is long enough to answer a request.
func (p *process) pause() {
	p.pausing.Lock()
	defer p.pausing.Unlock()
	p.paused.Store(true)
	for {
		p.signal(syscall.SIGSTOP)
		if !p.alive() || !p.hasLiveThread() {
			return
		}
		time.Sleep(stopPoll)
	}
}

func (p *process) resume() {
	p.pausing.Lock()
	defer p.pausing.Unlock()
	p.paused.Store(false)
	p.signal(syscall.SIGCONT)
}

// hasLiveThread reports whether a thread runs, or sleeps and could wake. One that waits for a disk stops afterwards.
func (p *process) hasLiveThread() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.handle.Pid)) // the pattern is well formed
	for _, path := range threads {
		status, _ := os.ReadFile(path) // fails only if the thread has ended
		if bytes.Contains(status, []byte("State:\tR")) || bytes.Contains(status, []byte("State:\tS")) {
			return true
		}
	}
	return false
}

func (p *process) signal(signal syscall.Signal) {
	_ = p.handle.Signal(signal) // fails only if the process is already gone
}

// failure is how the process exited, except that dying of the expected signal
// is no failure: etcd ends a clean shutdown that way.
func (p *process) failure(expected syscall.Signal) error {
	if exit, ok := errors.AsType[*exec.ExitError](p.err); ok {
		if status, ok := exit.Sys().(syscall.WaitStatus); ok && status.Signaled() && status.Signal() == expected {
			return nil
		}
	}
	return p.err
}

// ProcessCPU is the processor time that this process has used.
func ProcessCPU() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // Linux always has this clock
	return time.Duration(used.Nano())
}
