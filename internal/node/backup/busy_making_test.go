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
//	go test -tags crashpoints ./internal/node/backup -run MakingABusyStore -record busy-4
func TestMakingABusyStore(t *testing.T) {
	if *record == "" {
		t.Skip("only with -record")
	}
	n := clustertest.Start(t, cluster.Options{Size: 1}).Node(0)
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

// beBusyForASecond changes one key often and scattered ones now and then, and compacts.
func (s *server) beBusyForASecond() {
	for range 50 {
		var writers sync.WaitGroup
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
