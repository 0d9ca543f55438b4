package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"google.golang.org/grpc"
)

// tailLines is how much of a node's log goes into an error about it.
const tailLines = 20

var errCleanExit = errors.New("exit status 0")

// Node is one replica: a fixed name, URLs and directory, and at most one
// process at a time.
type Node struct {
	Index       int
	Name        string
	ReadReplica bool
	ClientURL   string
	PeerURL     string // as advertised: the proxy's, if there is one
	DataDir     string
	LogPath     string   // standard output and error of every run, appended
	Command     []string // if set, it replaces Options.Command at the next start

	cluster       *Cluster
	namespace     *os.File // of its host; nil on loopback
	clientAddress string
	listenPeerURL string
	removed       atomic.Bool
	process       atomic.Pointer[process] // the latest run; nil before the first

	mu        sync.Mutex // orders starts, and guards the fields below
	joinFlags []string
	conn      *grpc.ClientConn
}

// Start runs the node's process and does not wait for it to serve.
func (n *Node) Start() error { return n.StartWith(nil, nil) }

// StartWith is Start with more flags and environment, for this run only.
func (n *Node) StartWith(flags, env []string) error {
	options := n.cluster.options
	if n.Command != nil {
		options.Command = n.Command
	}
	argv := slices.Concat(options.Command, n.Flags(), flags)
	if options.WholeFiles {
		options.Env = slices.Concat([]string{"SWAPLINE_WHOLE_FILES=true"}, options.Env)
	}
	// A state directory beside the data gets no lasting counter, and keeps one off this machine's root disk.
	counters := []string{"RUNTIME_DIRECTORY=" + RuntimeDir(n.DataDir), "STATE_DIRECTORY=" + n.DataDir + ".state"}
	env = slices.Concat(os.Environ(), counters, options.Env, forNode(options.NodeEnv, n), env)
	if options.SmallTree && !n.ReadReplica {
		env = append(env, "SWAPLINE_FAN_OUT=4") // not a flag, which other servers would refuse
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	if n.Running() {
		return fmt.Errorf("%s is already running", n.Name)
	}
	if err := os.MkdirAll(RuntimeDir(n.DataDir), 0o700); err != nil {
		return err
	}
	p, err := startProcess(argv, env, n.LogPath, options.CPUs, n.namespace)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process.Store(p)
	return nil
}

// Flags lists the flags that the node is started with.
func (n *Node) Flags() []string {
	options := n.cluster.options
	own := []string{
		"--name=" + n.Name,
		"--data-dir=" + n.DataDir,
		"--listen-client-urls=" + n.ClientURL,
		"--advertise-client-urls=" + n.ClientURL,
		"--listen-peer-urls=" + n.listenPeerURL,
		"--initial-advertise-peer-urls=" + n.PeerURL,
	}
	n.mu.Lock()
	join := n.joinFlags
	n.mu.Unlock()
	return slices.Concat(own, join, n.cluster.certs.Flags(), options.Flags, forNode(options.NodeFlags, n))
}

func (n *Node) setJoinFlags(flags []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.joinFlags = flags
}

func forNode(list func(index int) []string, n *Node) []string {
	if list == nil {
		return nil
	}
	return list(n.Index)
}

// Kill ends the process as a crash would, and waits until it is gone.
func (n *Node) Kill() {
	if p := n.process.Load(); p != nil {
		p.stop(syscall.SIGKILL)
		<-p.exited
	}
}

// Vanish is Kill, but as in a power cut a peer finds out only if it sends on one
// of their connections. Unsynced writes survive. It needs Options.Proxy.
func (n *Node) Vanish() {
	if p := n.process.Load(); p != nil {
		p.silent.Store(true)
	}
	n.LoseCounter()
}

// RuntimeDir returns the runtime directory of the node with this data directory.
// It stands for the one that systemd keeps until a reboot.
func RuntimeDir(dataDir string) string { return dataDir + ".run" }

// LoseCounter kills the process, if it runs, and empties its runtime directory as a
// reboot would. No counter then proves its disk, or shows that the disk was reverted.
func (n *Node) LoseCounter() {
	n.Kill()
	_ = os.RemoveAll(RuntimeDir(n.DataDir)) // this process made it, and nothing is using it
}

// vanished returns a function that reports whether Vanish has ended the present run. The node may be nil.
func (n *Node) vanished() func() bool {
	var p *process
	if n != nil {
		p = n.process.Load()
	}
	return func() bool { return p != nil && p.silent.Load() }
}

// Terminate asks the process to shut down and reports how it exited. If the
// context ends first, the process is killed.
func (n *Node) Terminate(ctx context.Context) error {
	p := n.process.Load()
	if p == nil {
		return nil
	}
	p.stop(syscall.SIGTERM)
	n.Resume()
	select {
	case <-p.exited:
		return p.failure(syscall.SIGTERM)
	case <-ctx.Done():
		n.Kill()
		return fmt.Errorf("%s ignored SIGTERM: %w", n.Name, context.Cause(ctx))
	}
}

// Restart kills the process, if it runs, and starts another.
func (n *Node) Restart() error {
	n.Kill()
	return n.Start()
}

// Wipe kills the process, if it runs, and deletes the data directory.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.DataDir)
}

// Pause freezes the process, and returns once it can answer nothing more. Its sockets stay open.
func (n *Node) Pause() {
	if p := n.process.Load(); p != nil {
		p.pause()
	}
}

// Resume lets a paused process go on.
func (n *Node) Resume() {
	if p := n.process.Load(); p != nil {
		p.resume()
	}
}

// Running reports whether the process exists, paused or not.
func (n *Node) Running() bool { return n.PID() != 0 }

// Paused reports whether the process exists and is frozen.
func (n *Node) Paused() bool { return n.Running() && n.process.Load().paused.Load() }

// PID is the process's ID, or zero if there is none.
func (n *Node) PID() int {
	if p := n.process.Load(); p != nil && p.alive() {
		return p.handle.Pid
	}
	return 0
}

// Exited is closed when the latest run has ended. It is nil before the first.
func (n *Node) Exited() <-chan struct{} {
	if p := n.process.Load(); p != nil {
		return p.exited
	}
	return nil
}

// Crashed returns an error, with the end of the log, if the latest run ended
// without being told to. It wraps the *exec.ExitError, if there is one.
func (n *Node) Crashed() error {
	p := n.process.Load()
	if p == nil || p.alive() || p.stopped.Load() {
		return nil
	}
	return fmt.Errorf("%s exited by itself (%w); from its log:\n%s", n.Name, cmp.Or(p.err, errCleanExit), n.lastWords())
}

// Raced returns the race detector's first report in any of the node's runs, or nil.
func (n *Node) Raced() error {
	_, race, found := strings.Cut(n.Log(), "WARNING: DATA RACE")
	if !found {
		return nil
	}
	report, _, _ := strings.Cut(race, "==================")
	return fmt.Errorf("data race in %s:%s", n.Name, report)
}

// lastWords is the end of the log or, after a panic, the start of its report.
func (n *Node) lastWords() string {
	log := n.Log()
	start := max(strings.LastIndex(log, "\npanic: "), strings.LastIndex(log, "\nfatal error: "))
	if start < 0 {
		return n.LogTail(tailLines)
	}
	lines := strings.SplitN(log[start+1:], "\n", tailLines+1)
	return strings.Join(lines[:min(len(lines), tailLines)], "\n")
}

// Log returns all that the node has printed, over all its runs.
func (n *Node) Log() string {
	text, err := os.ReadFile(n.LogPath)
	if err != nil {
		return fmt.Sprintf("(no log: %v)", err)
	}
	return string(text)
}

// LatestLog is Log for the latest run alone.
func (n *Node) LatestLog() string {
	log := n.Log()
	if p := n.process.Load(); p != nil {
		return log[min(p.logFrom, int64(len(log))):]
	}
	return log
}

// LogTail returns the last lines of Log.
func (n *Node) LogTail(lines int) string {
	all := strings.Split(strings.TrimSpace(n.Log()), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
