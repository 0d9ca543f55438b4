package host

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// A replica that exits is started again after a pause that grows between
	// these, and is reset by a run as long as the longer.
	minRestartPause = 100 * time.Millisecond
	maxRestartPause = 10 * time.Second
	// stopTimeout is how long a replica has to hand over and drain.
	stopTimeout = 30 * time.Second
)

// Share is one host's part of a layout.
type Share struct {
	Layout
	// Index is this host's place in Hosts.
	Index int
	// Listen is the address to listen on. The default is this host's name.
	Listen string
	// Dir gets a data directory and a log for each replica.
	Dir string
	// Command runs one replica, given its flags.
	Command []string
	Logger  *slog.Logger
}

// Run keeps this host's replicas running until ctx ends, and then stops them.
func (s Share) Run(ctx context.Context) error {
	all, err := s.prepare()
	if err != nil {
		return err
	}
	here := slices.DeleteFunc(slices.Clone(all), func(r Replica) bool { return r.Host != s.Index })
	var running sync.WaitGroup
	for _, r := range here {
		flags := append(s.flags(r, all, cmp.Or(s.Listen, s.Hosts[s.Index])), "--data-dir="+filepath.Join(s.Dir, r.Name))
		running.Go(func() { s.supervise(ctx, r, flags, hostResources().share(len(here))) })
	}
	<-ctx.Done()
	running.Wait()
	return nil
}

// prepare checks this host's directory against the layout, and returns every host's replicas.
func (s Share) prepare() ([]Replica, error) {
	all, err := s.Replicas()
	if err != nil {
		return nil, err
	}
	if s.Index < 0 || s.Index >= len(s.Hosts) {
		return nil, fmt.Errorf("--index is %d, and must be from 0 to %d", s.Index, len(s.Hosts)-1)
	}
	if err := os.MkdirAll(s.Dir, 0o700); err != nil {
		return nil, err
	}
	if stray, _ := datadir.LiveIn(s.Dir).Identity(); stray.Seed != nil { // there is usually no such disk
		return nil, fmt.Errorf("%[1]s itself was restored or accepted, and no replica here would use it: "+
			"move %[2]s away, and give that command each voter's own directory, %[1]s/NAME", s.Dir, datadir.LiveIn(s.Dir))
	}
	return all, s.holdPlaces(all)
}

func (s Share) supervise(ctx context.Context, r Replica, flags, env []string) {
	// The kernel ties a child's death signal to the thread that started it.
	runtime.LockOSThread()
	logPath := filepath.Join(s.Dir, r.Name+".log")
	for pause := minRestartPause; ; pause = min(2*pause, maxRestartPause) {
		s.Logger.Info("starting a replica", "name", r.Name, "url", r.ClientURL, "log", logPath)
		started := time.Now()
		err := s.runOnce(ctx, flags, env, logPath)
		if ctx.Err() != nil {
			return
		}
		if time.Since(started) > maxRestartPause {
			pause = minRestartPause
		}
		s.Logger.Warn("a replica exited", "name", r.Name, "status", err, "log", logPath, "restartIn", pause)
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}

func (s Share) runOnce(ctx context.Context, flags, env []string, logPath string) error {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.CommandContext(ctx, s.Command[0], slices.Concat(s.Command[1:], flags)...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(os.Environ(), env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = stopTimeout
	return cmd.Run()
}
