//go:build external

package differential

// Short values are stored whole. These runs have long ones that resemble each other, and swaps that can succeed,
// so that Swapline sends and stores differences.

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire"
)

func TestSimilarValuesAgainstEtcd(t *testing.T) {
	forEachSeed(t, func(r *run) {
		r.similar = true
		for range *steps {
			r.similarStep("")
		}
		r.compareWatches()
	})
}

// The reply that is compared is the second copy's, which Swapline makes again from its history.
func TestSimilarValuesThatAreSentTwiceAgainstEtcd(t *testing.T) {
	forEachSeed(t, func(r *run) {
		status, err := pb.NewMaintenanceClient(r.swapline.conn).Status(r.Context(), &pb.StatusRequest{})
		if err != nil {
			r.Fatal(err)
		}
		r.similar, r.swapline.id = true, &clientwire.ID{Anchor: clientwire.Anchor{History: status.Header.ClusterId}}
		for range *steps {
			r.similarStep("")
		}
		r.compareWatches()
	})
}

// Values of a user who may not read them are stored in another form.
func TestSimilarValuesWithUsersAgainstEtcd(t *testing.T) {
	forEachSeed(t, func(r *run) {
		r.similar = true
		r.compare("", &pb.AuthUserAddRequest{Name: "root", Password: "secret"})
		r.compare("", &pb.AuthRoleAddRequest{Name: "root"})
		r.compare("", &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"})
		r.compare("", &pb.AuthEnableRequest{})
		r.compare("", &pb.AuthenticateRequest{Name: "root", Password: "secret"})
		for range *steps {
			r.authStep()
			r.forwardOnly = false
			r.similarStep("root")
		}
	})
}

// similarValue has a field that nearly always changes, one that seldom does, and now and then another length.
func (g *generator) similarValue() []byte {
	text := strings.Repeat("all is well with this machine. ", 4+sometimes(g, 10, pick(g, -1, 1, 20, 700, 705)))
	return fmt.Appendf(nil, "%stime=%d %sphase=%d %s", text, g.IntN(4), text, sometimes(g, 8, 1), text)
}

// similarStep is often a compare-and-swap, on the key's present revision or near it.
func (r *run) similarStep(user string) {
	if !r.oneIn(3) {
		r.dataStep(user)
		return
	}
	put := r.put()
	modified := &pb.Compare_ModRevision{ModRevision: r.nearRevision()}
	found, _ := r.etcd.call(r.Context(), user, &pb.RangeRequest{Key: put.Key}, false).Reply.(*pb.RangeResponse)
	if len(found.GetKvs()) > 0 && !r.oneIn(6) {
		modified.ModRevision = found.Kvs[0].ModRevision
	}
	read := &pb.RangeRequest{Key: put.Key, KeysOnly: r.oneIn(10)}
	read.Revision = sometimes(&r.generator, 10, r.nearRevision())
	swap := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: put.Key, Target: pb.Compare_MOD, TargetUnion: modified}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
	}
	if r.oneIn(2) {
		swap.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}
	}
	r.compare(user, swap)
}

// withNextID returns a copy of a write of keys that has a new ID, or nil if the request is to be sent once.
func (s *side) withNextID(request proto.Message) proto.Message {
	switch request.(type) {
	case *pb.PutRequest, *pb.DeleteRangeRequest, *pb.TxnRequest:
	default:
		return nil
	}
	if s.id == nil {
		return nil
	}
	s.id.Number++
	request = proto.Clone(request)
	request.ProtoReflect().SetUnknown(clientwire.Attach(nil, *s.id))
	return request
}
