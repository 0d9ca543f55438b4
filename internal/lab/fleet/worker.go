package fleet

import (
	"context"
	"errors"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"runtime/pprof"
	"sync"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/record"
)

// worker is the handle on one shard, which is reached over a pipe.
type worker struct {
	client *rpc.Client
	ended  <-chan error
}

func startWorker(place Placement) (*worker, error) {
	if len(place.Worker) == 0 {
		near, far := net.Pipe()
		ended := make(chan error, 1)
		go func() { ended <- Work(far, far) }()
		return &worker{rpc.NewClient(near), ended}, nil
	}
	cmd := exec.Command(place.Worker[0], place.Worker[1:]...)
	cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), workerGC)
	if len(place.CPUs) == 1 { // a busy loop never yields, so any other goroutine would get one turn in 10 ms
		cmd.Env = append(cmd.Env, "GOMAXPROCS=2")
	}
	orders, inErr := cmd.StdinPipe()
	reports, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	ended, err := cluster.StartChild(cmd, place.CPUs)
	if err != nil {
		return nil, err
	}
	return &worker{rpc.NewClient(pipes{reports, orders}), ended}, nil
}

func (w *worker) call(ctx context.Context, method string, argument, reply any) error {
	select {
	case call := <-w.client.Go("Shard."+method, argument, reply, nil).Done:
		return call.Error
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (w *worker) close() {
	_ = w.call(context.Background(), "Close", true, nil) // also ends any call that was given up on
	_ = w.client.Close()
	<-w.ended //nolint:errcheck // a worker that died has already failed a call
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// Work runs one shard for the Fleet at the other end of two pipes, until that
// end closes them.
func Work(orders io.Reader, reports io.WriteCloser) error {
	server, service := rpc.NewServer(), &shardService{}
	if err := server.RegisterName("Shard", service); err != nil {
		return err
	}
	server.ServeConn(pipes{orders, reports})
	return service.Close(true, nil)
}

// Assignment gives a worker its shard. It is exported only for net/rpc.
type Assignment struct {
	Config
	Index, Count int
	Alone        bool // in its process
}

// shardService is a shard in the shape that net/rpc needs: each method takes
// an argument and a reply, whether it has a use for them or not.
type shardService struct {
	mu      sync.Mutex // orders Join and Close; the other calls come between them
	shard   *shard
	closed  bool
	profile *os.File // being written, from Start on
}

func (s *shardService) Join(a Assignment, _ *bool) (err error) {
	keys := a.Data.Keys() / a.Count
	useHugePages(keys)
	s.mu.Lock()
	if s.closed {
		err = rpc.ErrShutdown
	} else {
		s.shard, err = newShard(a.Config, a.Index, a.Count)
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	if err := s.shard.join(); err != nil {
		return err
	}
	if warmHeap(keys); a.Alone {
		go stayInWarmHeap(s.shard.ctx, keys)
		go collectInTurn(s.shard.ctx, a.Index, a.Count)
	}
	return nil
}

// MoreWatches is the argument of AddWatches. It is exported only for net/rpc.
type MoreWatches struct {
	Endpoint string
	Count    int
}

func (s *shardService) AddWatches(more MoreWatches, _ *bool) error { return s.shard.addWatches(more) }

func (s *shardService) Start(plan Plan, _ *bool) (err error) {
	s.shard.do(func() { s.shard.start(plan) })
	if plan.Profile == "" || s.shard.index != 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.profile, err = os.Create(plan.Profile); err != nil {
		return err
	}
	return pprof.StartCPUProfile(s.profile)
}

func (s *shardService) Avoid(endpoint string, _ *bool) error {
	s.shard.do(func() { s.shard.avoided = endpoint })
	return nil
}

func (s *shardService) Scale(factor float64, _ *bool) error {
	s.shard.do(func() { s.shard.scale = factor })
	return nil
}

func (s *shardService) Excuse(failure Failure, _ *bool) error {
	s.shard.do(func() { s.shard.failure = failure })
	return nil
}

func (s *shardService) Reconnect(_ bool, _ *bool) error { return s.shard.reconnect() }

func (s *shardService) Surge(_ bool, _ *bool) error {
	s.shard.do(s.shard.surge)
	return nil
}

func (s *shardService) Peek(_ bool, reply *record.Record) error {
	*reply = *record.New()
	s.shard.do(func() {
		s.shard.noteCores()
		reply.Merge(s.shard.record)
	})
	return nil
}

func (s *shardService) Stop(_ bool, reply *record.Record) error {
	*reply = *s.shard.stop()
	return nil
}

func (s *shardService) Close(_ bool, _ *bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed = true; s.shard != nil {
		s.shard.close()
	}
	profile := s.profile
	if s.profile = nil; profile == nil {
		return nil
	}
	pprof.StopCPUProfile()
	return profile.Close()
}
