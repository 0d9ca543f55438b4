package state

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
)

func TestAStampChangesNothingButTheTermsThatMayProposeACommand(t *testing.T) {
	put := &pb.PutRequest{Key: []byte("key"), Value: []byte("value")}
	plain, err := Internal(put)
	if err != nil {
		t.Fatal(err)
	}
	before, want := bytes.Clone(plain), Stamp{Batch: 1 << 63, Place: 3, Term: 9, Witnessed: true}
	stamped := Command(plain.AppendStamped(nil, want))
	if _, ok := plain.Stamp(); ok || !bytes.Equal(plain, before) || !plain.ProposableIn(8) {
		t.Error("the original has changed")
	}
	if got, _ := stamped.Stamp(); got != want || stamped.ProposableIn(8) || !stamped.ProposableIn(9) || stamped.ProposableIn(10) {
		t.Errorf("the stamp is %+v, want %+v, for that term alone", got, want)
	}
	if _, req, err := stamped.Decode(); err != nil || !proto.Equal(req, put) || !stamped.Grows() {
		t.Errorf("it decodes as %v, %v", req, err)
	}
	// The stamp shows that the version has been raised, even to a leader that has yet to apply that.
	if err := stamped.Check(compat.First); err != nil || stamped[0] != byte(StampsSince) {
		t.Errorf("it has version %d, and Check says %v", stamped[0], err)
	}
	if stamped[:commandPrefix+StampBytes-1].Check(compat.Newest) == nil {
		t.Error("a command too short for its stamp passed")
	}
}
