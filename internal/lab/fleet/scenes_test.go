package fleet_test

import (
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/lab/fleet"
	"github.com/swapline/swapline/internal/lab/record"
)

func TestLiesToStreamsExtraWatchesAndShortLeasesAreCaught(t *testing.T) {
	const firstExtraID = 3 // after a machine's own watch and the shared key's
	busy := fleet.Pace{Writes: 50, LeaseChurn: 20, Streams: 2, StreamBytes: 1 << 20, Skew: 0.99}
	onPiece := func(change func(*pb.RangeResponse)) tamper {
		return on(func(r *pb.RangeStreamResponse) {
			if len(r.RangeResponse.Kvs) > 0 {
				change(r.RangeResponse)
			}
		})
	}
	var first []*mvccpb.KeyValue
	for name, lie := range map[string]struct {
		tamper tamper
		want   string
	}{
		"a stream cut short":          {onPiece(func(r *pb.RangeResponse) { r.Kvs = r.Kvs[:1] }), "a range of 16 keys returned"},
		"a flipped bit in a stream":   {onPiece(func(r *pb.RangeResponse) { r.Kvs[0].Value[60] ^= 1 }), "nobody wrote"},
		"a stream with a later write": {onPiece(func(r *pb.RangeResponse) { r.Kvs[0].ModRevision = 1 << 62 }), "from the later revision"},
		"a stream of an old state": {onPiece(func(r *pb.RangeResponse) {
			if first == nil {
				first = r.Kvs
			}
			r.Kvs = first
		}), "but was written at"},
		"an extra watch's first event is skipped": {on(func(r *pb.WatchResponse) {
			if r.WatchId >= firstExtraID && len(r.Events) == 1 && r.Events[0].Kv.Version == 2 {
				r.WatchId = 999
			}
		}), "got version 3 after version 1"},
		"a key outlives its lease": {on(func(r *pb.RangeResponse) {
			if len(r.Kvs) == 0 {
				r.Kvs = []*mvccpb.KeyValue{{}}
			}
		}), "outlived"},
	} {
		t.Run(name, func(t *testing.T) {
			playAt(t, busy, data.Keys(), fleet.Config{}, lie.tamper, func(r *record.Record) bool {
				return slices.ContainsFunc(r.WrongExamples, func(text string) bool { return strings.Contains(text, lie.want) })
			})
		})
	}
}
