package state

import (
	"math/rand/v2"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

// piece reads from the newest view, through a cursor that has been to another replica.
func (n *node) piece(t *testing.T, req *pb.RangeRequest, at Cursor, size int) (Piece, error) {
	at, err := DecodeCursor(at.Append(nil))
	n.check(err)
	v := n.Pin()
	defer v.Release()
	return new(Querier).Scan(t.Context(), v, Server, req, at, Room{Keys: make([]byte, 0, size), Record: make([]byte, 100)})
}

func TestPiecesAddUpToTheRangeWhateverIsWrittenBetweenThem(t *testing.T) {
	const total = 300
	n, random := newNode(t), rand.New(rand.NewPCG(3, 4))
	n.do(&pb.LeaseGrantRequest{ID: -7, TTL: 100})
	change := func() {
		request := put(numbered(random.IntN(total)), strings.Repeat("v", random.IntN(3)*random.IntN(200)))
		switch random.IntN(4) {
		case 0:
			n.do(del(string(request.Key), ""))
			return
		case 1:
			request.Lease = -7
		}
		n.do(request)
	}
	for range 2 * total {
		change()
	}
	sometimes := func(most int64) int64 { return int64(random.IntN(3)/2) * random.Int64N(most+1) }
	for range 300 {
		req, head := keys(numbered(random.IntN(total)), []string{"\x00", "", numbered(random.IntN(total))}[random.IntN(3)]), n.mark().Revision
		req.Limit, req.Revision, req.MinModRevision = sometimes(40), sometimes(head), sometimes(head)
		req.KeysOnly, req.CountOnly = random.IntN(5) == 0, random.IntN(10) == 0
		want := n.get(req)

		var joined []byte
		var first Piece
		piece := Piece{Cursor: Cursor{Measure: random.IntN(2) == 0}}
		for !piece.Done {
			size, begun := max(random.IntN(2000), piece.NextBytes), piece.Revision != 0
			var err error
			piece, err = n.piece(t, req, piece.Cursor, size)
			if n.check(err); !begun {
				first = piece
			} else if len(piece.Keys) == 0 {
				t.Fatalf("%v: a piece with room for the next key is empty", req)
			}
			joined = append(joined, piece.Keys...)
			change()
		}
		got := piece.Summary()
		if first.Measure {
			same(t, "measured size of "+req.String(), int64(len(first.Keys))+first.Left, int64(len(joined)))
			got = first.Summary()
		}
		n.check(proto.UnmarshalOptions{Merge: true}.Unmarshal(joined, got))
		if !proto.Equal(got, want) {
			t.Fatalf("%v gave\n%v, want\n%v", req, got, want)
		}
	}
}

func TestScanDoesNotGoOnPastACompaction(t *testing.T) {
	n, req := newNode(t), keys("a", "c")
	n.do(put("a", "1"), put("b", "1"))
	piece, err := n.piece(t, req, Cursor{}, 20)
	n.check(err)
	n.do(put("b", "2"))
	n.do(&pb.CompactionRequest{Revision: n.mark().Revision})
	_, err = n.piece(t, req, piece.Cursor, 1000)
	wantError(t, err, ErrScanLost)
}

func TestScreenAgreesWithValidate(t *testing.T) {
	for count, want := range map[int]error{MaxTxnOps: nil, MaxTxnOps + 1: rpctypes.ErrGRPCTooManyOps} {
		txn := new(pb.TxnRequest)
		for range count {
			txn.Compare = append(txn.Compare, &pb.Compare{Key: []byte("k")})
			txn.Failure = append(txn.Failure, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: keys("k", "")}})
		}
		encoded, _ := proto.Marshal(txn)
		wantError(t, DefaultLimits.ScreenTxn(encoded), want)
		wantError(t, DefaultLimits.Validate(txn), want)
	}
}
