//go:build faults || external

package scenarios

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/backend"
)

// confinements are the surroundings that this test binary can set up for another
// program, when it is run with the name of one and then that program's command.
var confinements = map[string]func() error{
	"with-20-GiB-of-addresses": func() error { return limitAddresses(20 << 30) },
	"without-optional-calls":   filterOptionalCalls,
}

// init runs on the main thread, which is the one that a filter must be set on.
func init() {
	if len(os.Args) > 2 && confinements[os.Args[1]] != nil {
		err := confinements[os.Args[1]]()
		if err == nil {
			err = unix.Exec(os.Args[2], os.Args[2:], os.Environ())
		}
		panic(err)
	}
}

func limitAddresses(size uint64) error {
	return unix.Setrlimit(unix.RLIMIT_AS, &unix.Rlimit{Cur: size, Max: size})
}

// filterOptionalCalls makes mincore fatal, as SystemCallFilter=@system-service
// does, and takes away the calls that an old kernel or a sandbox may lack.
func filterOptionalCalls() error {
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the call's number
	on := func(call, action uint32) {
		program = append(program,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: action})
	}
	on(unix.SYS_MINCORE, unix.SECCOMP_RET_KILL_PROCESS)
	for _, call := range []uint32{
		unix.SYS_SYNC_FILE_RANGE, unix.SYS_FALLOCATE, unix.SYS_FADVISE64, unix.SYS_MADVISE, unix.SYS_PREADV2, unix.SYS_STATFS, unix.SYS_STATX,
	} {
		on(call, unix.SECCOMP_RET_ERRNO|uint32(unix.ENOSYS))
	}
	program = append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&filter))); errno != 0 {
		return errno
	}
	return nil
}

func confined(t *testing.T, how string, args ...string) []string {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return append([]string{self, how, clustertest.Binary(t)}, args...)
}

// Promises: trouble-6.
func TestWhereAReplicaStartsItCanSwapDefragmentAndRestore(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"with-20-GiB-of-addresses", "without-optional-calls"} {
		t.Run(how, func(t *testing.T) {
			s := layOut(t, cluster.Options{Size: 3, Flags: shortLog, Command: confined(t, how, "serve")})
			s.must(s.StartAll())
			s.whole(s.Nodes()...)
			leader, followers := s.roles()
			n, id := followers[0], s.whole(followers[0])
			s.fill(leader, "large/", 20, 256<<10) // enough to be written back in parts
			s.put(leader, "saved", "yes")
			s.lag(n)
			s.Heal()
			s.awaitMetric(n, installs, 1)
			_, err := pb.NewMaintenanceClient(n.Conn()).Defragment(s.within(patience), &pb.DefragmentRequest{})
			s.must(errors.Join(err, n.Terminate(s.within(patience))))

			file, err := backend.NewestFile(liveDisk(n).State())
			s.must(err)
			restore := confined(t, how, "snapshot", "restore", file, "--skip-hash-check", "--data-dir", filepath.Join(t.TempDir(), "restored"))
			if output, err := exec.Command(restore[0], restore[1:]...).CombinedOutput(); err != nil {
				t.Errorf("restore: %v: %s", err, output)
			}
			s.run(n)
			s.expect("saved", "yes", n)
			if now := s.whole(n); now != id {
				t.Errorf("member %x became %x", id, now)
			}
		})
	}
}
