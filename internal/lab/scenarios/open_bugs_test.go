//go:build faults

package scenarios

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestReadReplicaThatDiffersGivesNoWrongAnswerInADisputeThatItCannotHearOf(t *testing.T) {
	s, right, wrong, reader := startPairWithAReader(t)
	s.tamper(reader, "key", "wrong")
	s.run(reader)
	s.must(reader.WaitHealthy(s.within(patience)))
	s.Partition(cluster.Reset, reader)
	s.tamper(wrong, "key", "wrong")
	s.restartAllWith(auditOften, right, wrong)
	s.disputed(right, wrong)
	knownbug.Fails(t, s.wrongAnswer(reader))
}

func TestWatchOutsideAPartialReplicasPrefixesGetsAHugeRevision(t *testing.T) {
	const keys = 40
	s := start(t, 1)
	voter, partial := s.Node(0), s.startPartial("in/")
	s.fill(voter, "big/", keys, 1<<20)
	ctx, from := s.within(patience), clientv3.WithRev(s.put(voter, "other", "")+1)
	watch := readAhead(s.goClient(partial).Watch(ctx, "big/", clientv3.WithPrefix(), clientv3.WithPrevKV(), from))
	_, err := s.goClient(voter).Delete(ctx, "big/", clientv3.WithPrefix())
	s.must(err)
	response := s.nextResponse(watch)
	for response.IsProgressNotify() {
		response = s.nextResponse(watch)
	}
	s.must(response.Err())
	if len(response.Events) != keys || len(response.Events[keys-1].PrevKv.GetValue()) != 1<<20 {
		t.Fatalf("the watch got %d events of %d, or no previous value", len(response.Events), keys)
	}
}

// The job is held for as long as 20,000 puts take to arrive, at 2,000 a second.
func TestHugeDeletionGetsNoOtherWriteRefused(t *testing.T) {
	s := startTroubledAlone(t, cluster.Options{Size: 1})
	s.crowdOneLease(30_000, "deletion")
	n, release := s.Node(0), s.holdJobs()
	var deletion errgroup.Group
	deletion.Go(func() error { return endings["deletion"](t.Context(), n) })
	s.awaitMetric(n, jobRunning, 1)
	kv := pb.NewKVClient(n.Conn())
	puts, ctx := errgroup.WithContext(s.within(2 * patience))
	for i := 0; i < 20_000 && ctx.Err() == nil; i++ {
		puts.Go(func() error {
			_, err := kv.Put(ctx, &pb.PutRequest{Key: fmt.Append(nil, "other/", i)})
			return err
		})
		if i%20 == 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	release()
	fault := puts.Wait()
	s.must(deletion.Wait())
	knownbug.Fails(t, fault)
}

func TestLargeWritesWithPreviousValuesAreAnsweredOrRefusedAsTooMany(t *testing.T) {
	s := startAlone(t, 3)
	_, followers := s.roles()
	kv, value := pb.NewKVClient(followers[0].Conn()), make([]byte, 1_400_000)
	writers, ctx := errgroup.WithContext(s.within(patience))
	end := time.Now().Add(10 * time.Second)
	for i := range 100 {
		writers.Go(func() error {
			for answered := 0; answered < 4 && time.Now().Before(end); {
				switch _, err := kv.Put(ctx, &pb.PutRequest{Key: fmt.Append(nil, i), Value: value, PrevKv: true}); {
				case err == nil:
					answered++
				case status.Code(err) == codes.ResourceExhausted:
					time.Sleep(50 * time.Millisecond)
				default:
					return err
				}
			}
			return nil
		})
	}
	s.must(writers.Wait())
}
