package migrate

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// A spool keeps etcd's changes on the disk while a snapshot is copied. Fetching them afterwards would hold up
// etcd's writes, and they might be compacted by then. If it fails, that is what happens to the rest.
type spool struct {
	file  *os.File
	bytes atomic.Int64 // of whole messages
	stop  func()
}

func (k *keyCopier) beginSpool(ctx context.Context, next int64) (*spool, error) {
	file, err := k.scratchFile()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var filling sync.WaitGroup
	s := &spool{file: file, stop: func() { cancel(); filling.Wait() }}
	keep := func(changes []state.Change) error {
		next = changes[len(changes)-1].ModRevision + 1
		k.progress.sawRevision(next - 1)
		err := s.append(changes)
		if err != nil {
			cancel()
		}
		return err
	}
	filling.Go(func() {
		for again := true; again; {
			again = !errors.Is(k.etcd.Changes(ctx, next, keep), etcd.ErrNeedsSnapshot) && wait.Sleep(ctx, retryPause) && ctx.Err() == nil
		}
	})
	return s, nil
}

func (s *spool) append(changes []state.Change) error {
	var list pb.RangeResponse
	for _, c := range changes {
		list.Kvs = append(list.Kvs, c.KeyValue)
	}
	n, err := protodelim.MarshalTo(s.file, &list)
	if err == nil {
		s.bytes.Add(int64(n))
	}
	return err
}

// replay gives visit the changes from a position on, until it has caught up with those that keep coming.
func (s *spool) replay(from state.Position, visit func(state.Change) error) error {
	for start, last := int64(0), int64(math.MaxInt64); ; {
		length := s.bytes.Load() - start
		if err := replayPart(io.NewSectionReader(s.file, start, length), from, visit); err != nil || length < entryBytes || length >= last {
			return err
		}
		start, last = start+length, length
	}
}

func replayPart(part io.Reader, from state.Position, visit func(state.Change) error) error {
	for in := bufio.NewReaderSize(part, entryBytes); ; {
		var list pb.RangeResponse
		if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(in, &list); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		changes := make([]state.Change, len(list.Kvs))
		for i, kv := range list.Kvs {
			changes[i].KeyValue = kv
		}
		etcd.Number(changes)
		for _, c := range changes {
			if c.Position().Before(from) {
				continue
			}
			if err := visit(c); err != nil {
				return err
			}
		}
	}
}

func (s *spool) close() {
	s.stop()
	s.file.Close()
}
