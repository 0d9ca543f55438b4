package state_test

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/state/statetest"
)

// A receiver fills in a donor's extents from its own records.
func TestARecordIsTheSameHoweverFarTheSweepHasGot(t *testing.T) {
	newestRecord := func(swept bool) (record []byte) {
		s, key := statetest.New(t), []byte("key")
		floor := s.Do(&pb.PutRequest{Key: key}, &pb.DeleteRangeRequest{Key: key}, &pb.PutRequest{Key: []byte("other")}).Revision
		if compaction := (&pb.CompactionRequest{Revision: floor}); swept {
			s.Do(compaction)
			if err := s.AwaitSwept(t.Context(), floor); err != nil {
				t.Fatal(err)
			}
			s.Do(&pb.PutRequest{Key: key})
		} else {
			s.Do(compaction, &pb.PutRequest{Key: key})
		}
		view := s.Pin()
		defer view.Release()
		if err := view.Scan(schema.RecordBucket, nil, nil, func(_, value []byte) bool { record = bytes.Clone(value); return true }); err != nil {
			t.Fatal(err)
		}
		return record
	}
	if swept, unswept := newestRecord(true), newestRecord(false); len(swept) == 0 || !bytes.Equal(swept, unswept) {
		t.Errorf("the record is %x after the sweep, and %x before it", swept, unswept)
	}
}
