package network

// The relay is a process of its own, so that no other work's garbage collection holds a packet up.
// It reads packets from tunnels, and writes each back once it has been held for long enough.

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/record"
)

const (
	// tick spaces the looks at a tunnel, so a delay is right on average and within this for each packet.
	// Waking for each arrival and each departure took two of a virtual machine's cores.
	tick = 250 * time.Microsecond
	// tunnelQueue is how many packets the kernel keeps for a relay that is late.
	tunnelQueue = 10_000
	// largestPacket allows for 64 KiB of a stream, and the header that describes its offloads.
	largestPacket = 68 << 10
	// mostHeld bounds the packets in one tunnel's line. Later ones wait in the kernel.
	mostHeld = 4096
	// readsPerTurn keeps a flood of arrivals from holding up the packets that are due.
	readsPerTurn = 64
	// firstTunnel is the descriptor at which a child finds exec.Cmd.ExtraFiles.
	firstTunnel = 3
)

// Usage is what the relay has done since it was last asked.
type Usage struct {
	Cores float64 `json:"cores"`
	// Late is how much longer than it should have it held each packet.
	Late record.Histogram `json:"late"`
}

// openTunnel makes a device whose packets come with their offloads undone: not cut to size, and with no checksum.
func openTunnel(name string) (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(name)
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	if err == nil {
		err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4|unix.TUN_F_TSO_ECN)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("make %s: %w", name, err), unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), name), nil
}

// relayProcess is the parent's handle on the relay.
type relayProcess struct {
	questions io.WriteCloser
	answers   *json.Decoder
	ended     <-chan error
}

func startRelay(layout Layout, tunnels []*os.File) (*relayProcess, error) {
	cmd := exec.Command(layout.Relay[0], layout.Relay[1:]...)
	cmd.Args = append(cmd.Args, strconv.Itoa(len(tunnels)), (layout.RoundTrip / 2).String())
	cmd.Stderr, cmd.ExtraFiles = os.Stderr, tunnels
	questions, inErr := cmd.StdinPipe()
	answers, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	ended, err := cluster.StartChild(cmd, layout.CPUs)
	if err != nil {
		return nil, err
	}
	return &relayProcess{questions, json.NewDecoder(answers), ended}, nil
}

func (r *relayProcess) stop() {
	_ = r.questions.Close()
	<-r.ended //nolint:errcheck // a relay that died has already failed Usage
}

// Usage asks the relay. It is zero for a network without one.
func (n *Network) Usage() (usage Usage, err error) {
	if n.relay == nil {
		return usage, nil
	}
	if _, err = n.relay.questions.Write([]byte{'?'}); err == nil {
		err = n.relay.answers.Decode(&usage)
	}
	if err != nil {
		return usage, fmt.Errorf("the relay between the zones has died: %w", err)
	}
	return usage, nil
}

// RunRelay delays the packets of the tunnels that this process was started with. It answers each byte of
// its standard input with a Usage, until that input ends.
func RunRelay(tunnels int, delay time.Duration) error {
	runtime.GOMAXPROCS(tunnels + 2) // so that no line waits for Go's scheduler
	debug.SetGCPercent(-1)          // only the answers leave garbage
	failed := make(chan error, tunnels+1)
	lines := make([]*line, tunnels)
	for i := range lines {
		lines[i] = &line{fd: firstTunnel + i, delay: delay}
		go func() { failed <- lines[i].run() }()
	}
	go func() { failed <- answer(lines) }()
	return <-failed
}

func answer(lines []*line) error {
	since, used := time.Now(), cluster.ProcessCPU()
	for {
		if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
			return nil //nolint:nilerr // the parent has closed the network
		}
		now, total := time.Now(), cluster.ProcessCPU()
		usage := Usage{Cores: float64(total-used) / float64(now.Sub(since))}
		since, used = now, total
		for _, l := range lines {
			l.mu.Lock()
			usage.Late.Merge(l.late)
			l.late = record.Histogram{}
			l.mu.Unlock()
		}
		if err := json.NewEncoder(os.Stdout).Encode(usage); err != nil {
			return err
		}
	}
}

// line holds the packets on their way to one host, the oldest first.
type line struct {
	fd    int
	delay time.Duration

	held         [mostHeld]packet // a ring
	first, count int
	spare        [][]byte // the last was used most recently, and so is in the processor's cache

	mu   sync.Mutex
	late record.Histogram
}

type packet struct {
	bytes []byte
	due   time.Time // by a guess at its arrival
	// leaves is later than due if the relay was stalled. The packet may then have only just arrived.
	leaves time.Time
}

func (l *line) run() error {
	runtime.LockOSThread()
	// A real network does not wait for the replicas' processors. Without the privilege for this, Usage shows the waits.
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)
	if err := unix.SetNonblock(l.fd, true); err != nil {
		return err
	}
	for looked := time.Now(); ; {
		now := time.Now()
		arrived := looked.Add(now.Sub(looked) / 2) // on average
		emptied, err := l.take(arrived.Add(l.delay))
		if err == nil {
			err = l.release()
		}
		if err != nil {
			return err
		}
		looked = now
		if emptied || l.count == mostHeld {
			sleep(tick - time.Since(now))
		}
	}
}

// sleep does not tell Go's scheduler either. An interruption only makes for an early look.
func sleep(length time.Duration) {
	if length > 0 {
		timeout := unix.NsecToTimespec(length.Nanoseconds())
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}

// take reports whether it has left the tunnel empty.
func (l *line) take(due time.Time) (emptied bool, _ error) {
	for range min(readsPerTurn, mostHeld-l.count) {
		if len(l.spare) == 0 {
			l.spare = append(l.spare, make([]byte, largestPacket))
		}
		buffer := l.spare[len(l.spare)-1]
		size, errno := l.transfer(unix.SYS_READ, buffer)
		if errno == unix.EAGAIN {
			return true, nil
		}
		if errno != 0 {
			return false, fmt.Errorf("read from a tunnel: %w", errno)
		}
		l.spare = l.spare[:len(l.spare)-1]
		leaves := time.Now().Add(l.delay - tick)
		if leaves.Before(due) {
			leaves = due
		}
		l.held[(l.first+l.count)%mostHeld] = packet{buffer[:size], due, leaves}
		l.count++
	}
	return false, nil
}

// release sends the packets whose time is nearer to this look than to the next.
func (l *line) release() error {
	for l.count > 0 {
		next := l.held[l.first]
		now := time.Now()
		late := now.Sub(next.due)
		if next.leaves.Sub(now) > tick/2 {
			return nil
		}
		if _, errno := l.transfer(unix.SYS_WRITE, next.bytes); errno != 0 {
			return fmt.Errorf("write to a tunnel: %w", errno)
		}
		l.spare = append(l.spare, next.bytes[:largestPacket])
		l.first, l.count = (l.first+1)%mostHeld, l.count-1
		l.mu.Lock()
		l.late.Add(late)
		l.mu.Unlock()
	}
	return nil
}

// transfer does not tell Go's scheduler, which would wake other threads to stand in for this one.
func (l *line) transfer(call uintptr, buffer []byte) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall(call, uintptr(l.fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	return int(size), errno
}
