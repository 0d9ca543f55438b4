//go:build crashpoints

package backup

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Long keys make an index of some 170 leaves from little data.
const busyKeys, busyKeyDigits = 8000, 300

// TestMakingABusyStore adds this version's busy sample to testdata. After a change of format, run:
//
//	go test -tags crashpoints ./internal/node/backup -run MakingABusyStore -record busy-5
func TestMakingABusyStore(t *testing.T) {
	if *record == "" {
		t.Skip("only with -record")
	}
	command := []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}
	n := clustertest.Start(t, cluster.Options{Size: 1, Command: command, Env: []string{"PRETEND_HEAVY=true"}}).Node(0)
	s := &server{n, t, t.Context()}
	s.loadBusyKeys()
	for range 10 {
		s.beBusyForASecond()
	}
	answers, backupPath := busySurvey(t, s), filepath.Join(t.TempDir(), "backup.db")
	check(t, n.SaveBackup(t.Context(), backupPath))
	n.Kill()

	backup, err := os.ReadFile(backupPath)
	check(t, err)
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, err = packer.Write(backup)
	kept := filepath.Join("testdata", *record)
	check(t, errors.Join(err, packer.Close(), os.WriteFile(kept+".db.gz", packed.Bytes(), 0o644)))
	keepDirectory(t, kept, n.DataDir, answers)
}

func busyKey(i int) []byte { return fmt.Appendf(nil, "%0*d", busyKeyDigits, i) }

func (s *server) loadBusyKeys() {
	for first := 0; first < busyKeys; first += 100 {
		txn := new(pb.TxnRequest)
		for i := range 100 {
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: busyKey(first + i)}}})
		}
		s.tell(txn)
	}
}

// beBusyForASecond changes one key often and scattered ones now and then, renews heartbeats, and compacts.
func (s *server) beBusyForASecond() {
	for i := range 50 {
		var writers sync.WaitGroup
		writers.Go(func() { s.renewHeartbeat(i % 20) })
		for range 14 {
			writers.Go(func() { s.tell(&pb.PutRequest{Key: []byte("hot")}) })
		}
		for range 4 {
			writers.Go(func() { s.tell(&pb.PutRequest{Key: busyKey(rand.IntN(busyKeys)), Value: []byte("again")}) })
		}
		if rand.IntN(10) == 0 {
			s.tell(&pb.DeleteRangeRequest{Key: busyKey(rand.IntN(busyKeys))})
		}
		time.Sleep(20 * time.Millisecond)
		writers.Wait()
	}
	var now pb.RangeResponse
	check(s.t, s.ask(&pb.RangeRequest{Key: []byte("hot")}, &now))
	s.tell(&pb.CompactionRequest{Revision: now.Header.Revision - 500})
}

// renewHeartbeat changes a few bytes of a value by a compare-and-swap, which is logged and stored as a difference.
func (s *server) renewHeartbeat(node int) {
	key := fmt.Appendf(nil, "heartbeat/%d", node)
	var old pb.RangeResponse
	check(s.t, s.ask(&pb.RangeRequest{Key: key}, &old))
	var revision int64
	if len(old.Kvs) > 0 {
		revision = old.Kvs[0].ModRevision
	}
	filler := bytes.Repeat([]byte("holder: a node; "), 20)
	put := &pb.PutRequest{Key: key, Value: fmt.Appendf(nil, "%s renewed: %08d %s", filler, revision, filler)}
	unchanged := &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
	s.tell(&pb.TxnRequest{
		Compare: []*pb.Compare{unchanged},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
	})
}
