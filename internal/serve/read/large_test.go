package read

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func refusedIn500ms(t *testing.T, read func() error) {
	t.Helper()
	began := time.Now()
	if err := read(); !errors.Is(err, ErrLargeValue) || time.Since(began) > 500*time.Millisecond {
		t.Errorf("it ended after %v, with %v", time.Since(began), err)
	}
}

// readDiverted checks the value of key 1, if it gets it.
func readDiverted(t *testing.T, r *Reader, pool *memory.Pool, deadline time.Time) error {
	claim := pool.NewAccount().Claim()
	defer claim.Release()
	scan := Scan{Credential: state.Server, Request: &pb.RangeRequest{Key: []byte{1}}, Diverted: &Diversion{largestKeyRead + 1, deadline}, Claim: &claim}
	return r.Scan(t.Context(), scan, func(piece state.Piece) error {
		storetest.Equal(t, "the piece has the value", bytes.Contains(piece.Keys, largeValue(1)), true)
		return nil
	})
}

// Promises: read-6.
func TestALargeValueIsAnsweredOrRefusedIn500msWhileMemoryIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, pool := testReader(t, filledDisk(t).Store), memory.NewPool(memory.ClientBytes)
		others := pool.NewAccount()
		others.Add(memory.ClientBytes)
		refusedIn500ms(t, func() error { return readDiverted(t, r, pool, time.Now().Add(answerLimit)) })

		claim := pool.NewAccount().Claim()
		get := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte{1}}}
		q := query{reader: r, credential: state.Server, request: &pb.TxnRequest{Success: []*pb.RequestOp{{Request: get}}}, isSmall: true}
		refusedIn500ms(t, func() error {
			q.lookUp(memory.WithClaim(t.Context(), &claim), time.Now().Add(answerLimit))
			return q.result.Err
		})

		time.AfterFunc(answerLimit/2, func() { others.Add(-memory.ClientBytes) })
		storetest.Must(t, readDiverted(t, r, pool, time.Now().Add(answerLimit)))
		storetest.Must(t, readDiverted(t, r, pool, time.Now().Add(-time.Second))) // late, with nothing to wait for
	})
}

func TestALargeValueIsRefusedIn500msBehindOthersThatWaitForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, pool := testReader(t, filledDisk(t).Store), memory.NewPool(memory.ClientBytes)
		for range cap(r.copying) {
			r.copying <- struct{}{}
		}
		refusedIn500ms(t, func() error { return readDiverted(t, r, pool, time.Now().Add(answerLimit)) })
	})
}
