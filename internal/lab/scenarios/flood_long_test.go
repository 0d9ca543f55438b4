//go:build faults

package scenarios

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

const (
	readLimit = 500 * time.Millisecond
	shedCalls = "grpc_server_shed_total"
)

// startOnOneCore runs a cluster whose nodes each have one core, and share it only if there are too few.
func startOnOneCore(t *testing.T, size int, flags ...string) *stage {
	var allowed unix.CPUSet
	var cpus []int
	s := newStage(t, cluster.Options{Size: size, Flags: flags, NodeEnv: func(index int) []string {
		return []string{fmt.Sprint("CORE=", cpus[index%len(cpus)])}
	}, Command: []string{"/bin/sh", "-c", `exec taskset -c "$CORE" "$0" serve "$@"`, clustertest.Binary(t)}})
	s.must(unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	return s
}

// floodWithReads is a client that sends reads of the key "k" on many connections, as quickly as
// the node takes them, until the test ends. It returns once the node has begun to refuse them.
func (s *stage) floodWithReads(n *node, token string) {
	const connections, readsAtOnce = 100, 500
	request, err := proto.Marshal(&pb.RangeRequest{Key: []byte("k")})
	s.must(err)
	message := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...)
	var flooding sync.WaitGroup
	s.t.Cleanup(flooding.Wait)
	for range connections {
		conn, err := net.Dial("tcp", strings.TrimPrefix(n.ClientURL, "http://"))
		s.must(err)
		context.AfterFunc(s.t.Context(), func() { conn.Close() })
		flooding.Go(func() {
			var block, frames bytes.Buffer
			frames.WriteString(http2.ClientPreface)
			framer, encoder := http2.NewFramer(&frames, nil), hpack.NewEncoder(&block)
			encoder.SetMaxDynamicTableSize(1024)
			_ = framer.WriteSettings() // none of these can fail, as they write to memory
			_ = framer.WriteWindowUpdate(0, math.MaxInt32-math.MaxUint16)
			for id := uint32(1); ; id += 2 {
				for _, field := range [][2]string{
					{":method", "POST"}, {":scheme", "http"}, {":path", pb.KV_Range_FullMethodName},
					{"content-type", "application/grpc"}, {rpctypes.TokenFieldNameGRPC, token},
				} {
					_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
				}
				_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
				_ = framer.WriteData(id, true, message)
				if block.Reset(); id/2%readsAtOnce == 0 {
					if _, err := frames.WriteTo(conn); err != nil {
						return
					}
				}
			}
		})
		flooding.Go(func() { _, _ = io.Copy(io.Discard, conn) }) // until it is closed
	}
	s.awaitMetric(n, shedCalls, 1)
}

// keepReading reads the key "k" until stop is called. Each read must end within the limit, and
// the function judges its outcome.
func (s *stage) keepReading(kv pb.KVClient, acceptable func(error) bool) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var reading sync.WaitGroup
	reading.Go(func() {
		for ctx.Err() == nil {
			began := time.Now()
			_, err := kv.Range(s.within(patience), &pb.RangeRequest{Key: []byte("k")})
			if took := time.Since(began); took > readLimit || !acceptable(err) {
				s.t.Errorf("a read took %v, and ended with %v", took, err)
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
	return sync.OnceFunc(func() { cancel(); reading.Wait() })
}

// leastPriority returns the highest nice value among a node's threads, less that of the first.
func (s *stage) leastPriority(n *node) (nicer int) {
	process, err := procfs.NewProc(n.PID())
	s.must(err)
	first, err := process.Stat()
	s.must(err)
	threads, err := procfs.AllThreads(n.PID())
	s.must(err)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil { // or it has ended
			nicer = max(nicer, stat.Nice-first.Nice)
		}
	}
	return nicer
}

func TestFloodsOfReadsAndLoginsOnOneCoreGetNoOtherClientRefused(t *testing.T) {
	const guessers, listed = 50, 200
	s := startOnOneCore(t, 1)
	n := s.Node(0)
	s.put(n, "k", strings.Repeat("v", 200))
	s.fill(n, "list/", listed, 10<<10)
	anybody := s.as("", n)
	s.admit(anybody, "root")
	_, err := anybody.AuthEnable(s.within(patience))
	s.must(err)
	login, err := anybody.Authenticate(s.within(patience), "root", "root")
	s.must(err)
	reader, lister := s.as("root", n), s.as("root", n)

	defer s.keepReading(pb.NewKVClient(reader.ActiveConnection()), func(err error) bool { return err == nil })()
	var guessing sync.WaitGroup
	t.Cleanup(guessing.Wait)
	for range guessers {
		auth := pb.NewAuthClient(s.ownConn(n))
		guessing.Go(func() {
			for t.Context().Err() == nil {
				_, _ = auth.Authenticate(t.Context(), &pb.AuthenticateRequest{Name: "root", Password: "wrong"}) // which costs a whole hash
			}
		})
	}
	s.floodWithReads(n, login.Token)
	s.eventually("passwords are hashed at a lower priority", func() error {
		if s.leastPriority(n) == 0 {
			return fmt.Errorf("all threads of %s have one priority", n.Name)
		}
		return nil
	})
	list, err := lister.Get(s.within(patience), "list/", clientv3.WithPrefix())
	if err != nil || len(list.Kvs) != listed {
		t.Fatalf("a list in the flood: %v", err)
	}
	time.Sleep(longEnough)
}

func TestReplicaCatchesUpOnOneCoreInAFloodOfReads(t *testing.T) {
	s := startOnOneCore(t, 3, shortLog...)
	leader, followers := s.roles()
	flooded := followers[0]
	s.put(leader, "k", strings.Repeat("v", 200))
	s.lag(flooded)
	s.fill(leader, "missed/", 300, 64<<10)
	s.status(flooded) // so that it is connected
	defer s.keepReading(pb.NewKVClient(flooded.Conn()), func(error) bool { return true })()
	s.floodWithReads(flooded, "")
	s.Heal()
	s.awaitMetric(flooded, installs, 1)
	revision := s.put(leader, "last", "")
	s.eventually("it catches up", func() error {
		if got, err := pb.NewMaintenanceClient(flooded.Conn()).Status(s.within(requestTimeout), &pb.StatusRequest{}); got.GetHeader().GetRevision() < revision {
			return fmt.Errorf("revision %d of %d: %w", got.GetHeader().GetRevision(), revision, err)
		}
		return nil
	})
}
