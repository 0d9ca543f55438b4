package revert

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/wait"
)

// deletedLater returns the keys that were deleted after p.Seen, and up to p.Present.
// No condition can tell those from keys that have been absent all along.
func (p Plan) deletedLater(ctx context.Context, conn grpc.ClientConnInterface) (map[string]bool, error) {
	deleted := map[string]bool{}
	if p.Seen >= p.Present {
		return deleted, nil
	}
	return deleted, retry(ctx, func() error { return p.watchDeletions(ctx, conn, deleted) })
}

func (p Plan) watchDeletions(ctx context.Context, conn grpc.ClientConnInterface, deleted map[string]bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
	stream, err := pb.NewWatchClient(conn).Watch(ctx, anySize)
	if err != nil {
		return err
	}
	go p.askForDeletions(ctx, stream)
	for {
		switch response, err := stream.Recv(); {
		case err != nil:
			return err
		case response.CompactRevision != 0:
			return compacted(p.Seen)
		case response.Canceled:
			return errors.New(response.CancelReason)
		case !response.Created && len(response.Events) == 0 && response.Header.GetRevision() >= p.Present:
			return nil
		default:
			for _, event := range response.Events {
				if event.Kv.ModRevision > p.Present {
					return nil
				}
				deleted[string(event.Kv.Key)] = true
			}
			silence.Reset(patience)
		}
	}
}

// askForDeletions creates a watch, and then asks how far it has come until ctx ends. The receiver meets any error.
func (p Plan) askForDeletions(ctx context.Context, stream pb.Watch_WatchClient) {
	keys := rangeOf(p.Prefix, 0)
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: keys.Key, RangeEnd: keys.RangeEnd, StartRevision: p.Seen + 1, Fragment: true,
		Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT},
	}}}
	for stream.Send(request) == nil && wait.Sleep(ctx, retryPause) {
		request = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}}
	}
}
