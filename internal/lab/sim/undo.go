package sim

import (
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/revert"
)

// undoDeletion deletes the operator's keys, writes one of them again, and reverts the deletion while the leader restarts.
func (o operator) undoDeletion() {
	leader := o.leaderAmong(o.voters())
	at := pick(o.random, except(o.machines, leader))
	kv := pb.NewKVClient(at.conn())
	first, rewritten, last := o.write(at), o.writeSome(at), o.write(at)
	plan := revert.Plan{Prefix: []byte(markerKey + "/"), To: last.revision, Write: true}
	o.await(at, "delete keys", func(ctx context.Context) error {
		reply, err := kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: plan.Prefix, RangeEnd: []byte(markerKey + "0")})
		plan.Seen = reply.GetHeader().GetRevision()
		return err
	})
	o.await(at, "take a write", func(ctx context.Context) error {
		reply, err := kv.Put(ctx, &pb.PutRequest{Key: rewritten.key()})
		plan.Present = reply.GetHeader().GetRevision()
		return err
	})

	var skipped []string
	done := make(chan error, 1)
	go func() {
		done <- plan.Run(o.ctx, at.conn(), func(c revert.Change) error {
			if c.Skip != revert.NotSkipped {
				skipped = append(skipped, string(c.Key()))
			}
			return nil
		})
	}()
	o.pause(callTimeout / 10)
	o.restart(leader)
	if o.must(<-done); !slices.Equal(skipped, []string{string(rewritten.key())}) {
		o.must(fmt.Errorf("the revert skipped %q, and only %s had been written again", skipped, rewritten.key()))
	}
	o.read(first, o.machines...)
	o.read(last, o.machines...)
}
