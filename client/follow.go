package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/wait"
)

// errOutdated says that the watch cannot go on from the mirror's revision.
var errOutdated = errors.New("swapline: the history is compacted or replaced")

// FollowOptions describe a [Mirror]. All are optional.
type FollowOptions struct {
	// File keeps a copy, from which the mirror starts even while the store is down.
	File string
	// Refresh is how often the mirror proves itself current, which costs a read. It bounds the usual Age.
	// The default is 30 s.
	Refresh time.Duration
}

// A Mirror holds the keys under a prefix as they were at one revision, and follows their changes.
//
// Its reads are not linearizable: a watch that is silent may be cut off. So each read comes with its revision, and Age
// says how old that may be. For a read that sees every earlier write, call Sync first.
// The pairs that it returns are shared, and must not be changed.
type Mirror struct {
	conn     *Conn
	key, end []byte
	life     context.Context
	stop     context.CancelFunc
	workers  sync.WaitGroup
	// curious asks the watch for progress, and unsaved has the file written.
	curious, unsaved wait.Signal

	mu       sync.Mutex
	pairs    map[string]*mvccpb.KeyValue
	cluster  uint64
	revision int64
	// current is a time at which the store had no later revision.
	current time.Time
	err     error
	// changed is closed and replaced when the pairs change, and advanced when the revision does.
	changed, advanced chan struct{}
}

// Follow returns a mirror of a prefix, once that holds the file's keys or the store's.
// ctx bounds only that wait. The mirror goes on until it or the client is closed.
func (c *Client) Follow(ctx context.Context, prefix string, options FollowOptions) (*Mirror, error) {
	if hasToken(ctx) {
		return nil, errTokenInContext
	}
	m := &Mirror{
		conn: c.conn, key: []byte(cmp.Or(prefix, "\x00")), end: []byte(clientv3.GetPrefixRangeEnd(prefix)),
		curious: wait.NewSignal(), unsaved: wait.NewSignal(), changed: make(chan struct{}), advanced: make(chan struct{}),
	}
	if options.File == "" || !m.load(options.File) {
		if err := m.list(ctx); err != nil {
			return nil, clientv3.ContextError(ctx, err)
		}
	}
	m.life, m.stop = context.WithCancel(c.Ctx())
	followed := make(chan struct{})
	if options.File != "" {
		if err := m.save(options.File); err != nil { // now, so that a bad path is an error
			m.stop()
			return nil, err
		}
		m.workers.Go(func() { m.keepSaved(options.File, followed) })
	}
	m.workers.Go(func() {
		defer close(followed)
		m.follow()
	})
	m.workers.Go(func() { m.refresh(cmp.Or(options.Refresh, rules.DefaultRefresh)) })
	return m, nil
}

// Close stops following, and brings the file up to date. What the mirror holds can still be read.
func (m *Mirror) Close() {
	m.stop()
	m.workers.Wait()
}

// Get returns a key's pair as of the revision that it also returns, or nil if there was none.
func (m *Mirror) Get(key string) (_ *mvccpb.KeyValue, revision int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.pairs[key], m.revision
}

// List returns all pairs in key order, as of the revision that it also returns.
func (m *Mirror) List() (_ []*mvccpb.KeyValue, revision int64) {
	m.mu.Lock()
	pairs, revision := slices.Collect(maps.Values(m.pairs)), m.revision
	m.mu.Unlock()
	slices.SortFunc(pairs, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return pairs, revision
}

// Age returns a bound on how stale the mirror is: it has every write that was acknowledged longer ago than that.
func (m *Mirror) Age() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.foreign() {
		return math.MaxInt64
	}
	return time.Since(m.current)
}

// foreign reports whether the client has heard from another cluster than the one that the keys are from, as after
// a restore. Their revision then says nothing, until the mirror has listed again. It needs the lock.
func (m *Mirror) foreign() bool {
	heard := m.conn.shown.present().cluster
	return heard != 0 && heard != m.cluster
}

// Err returns the refusal that keeps the mirror from following, such as a lost permission. It keeps trying.
func (m *Mirror) Err() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.err
}

// Changed returns a channel that is closed at the next change of a key. Take it before you read, or you may miss one.
func (m *Mirror) Changed() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.changed
}

// WaitFor returns once the mirror is no older than a revision, such as that of the caller's own write.
func (m *Mirror) WaitFor(ctx context.Context, revision int64) error {
	return m.await(ctx, func() bool { return m.revision >= revision && !m.foreign() })
}

// Sync returns once the mirror has every write that was acknowledged before the call.
func (m *Mirror) Sync(ctx context.Context) error {
	asked := time.Now()
	reply, err := pb.NewKVClient(m.conn).Range(ctx, &pb.RangeRequest{Key: m.key, CountOnly: true})
	if err != nil {
		return clientv3.ContextError(ctx, err)
	}
	return m.await(ctx, func() bool {
		reached := m.cluster == reply.Header.ClusterId && m.revision >= reply.Header.Revision
		if reached && asked.After(m.current) {
			m.current = asked
		}
		return reached
	})
}

// await calls reached under the lock.
func (m *Mirror) await(ctx context.Context, reached func() bool) error {
	for {
		m.mu.Lock()
		done, advanced := reached(), m.advanced
		m.mu.Unlock()
		if done {
			return nil
		}
		m.curious.Raise()
		select {
		case <-advanced:
		case <-time.After(rules.ProgressPause):
		case <-ctx.Done():
			return ctx.Err()
		case <-m.life.Done():
			return ErrClosed
		}
	}
}

func (m *Mirror) refresh(every time.Duration) {
	for pause := max(every-m.Age(), 0); wait.Sleep(m.life, rules.Spread(pause)); pause = every {
		ctx, cancel := context.WithTimeout(m.life, max(every, rules.DefaultRefresh))
		_ = m.Sync(ctx) // Age shows a failure
		cancel()
	}
}

func (m *Mirror) list(ctx context.Context) error {
	asked := time.Now()
	reply, err := pb.NewKVClient(m.conn).Range(ctx, &pb.RangeRequest{Key: m.key, RangeEnd: m.end})
	if err == nil {
		m.replace(reply, asked)
	}
	return err
}

func (m *Mirror) replace(list *pb.RangeResponse, current time.Time) {
	pairs := make(map[string]*mvccpb.KeyValue, len(list.Kvs))
	for _, kv := range list.Kvs {
		pairs[string(kv.Key)] = kv
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pairs, m.cluster, m.current = pairs, list.Header.GetClusterId(), current
	m.advance(list.Header.GetRevision(), true)
}

// advance needs the lock.
func (m *Mirror) advance(revision int64, changed bool) {
	m.revision = revision
	close(m.advanced)
	m.advanced = make(chan struct{})
	if changed {
		close(m.changed)
		m.changed = make(chan struct{})
		m.unsaved.Raise()
	}
}

func (m *Mirror) follow() {
	for failures := 1; m.life.Err() == nil; failures++ {
		began := time.Now()
		err := m.watch()
		if time.Since(began) > rules.LongestRedial {
			failures = 1
		}
		if errors.Is(err, errOutdated) {
			// A whole fleet may be about to list.
			wait.Sleep(m.life, rules.BackOff(failures, rules.QuietSpread/2, rules.LongestRedial))
			err = m.list(m.life)
		}
		if err != nil && m.life.Err() == nil {
			m.setErr(clientv3.ContextError(m.life, err))
			wait.Sleep(m.life, rules.BackOff(failures, rules.FirstRedial, rules.LongestRedial))
		}
	}
}

func (m *Mirror) setErr(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.err = err
}

// watch applies changes until its stream ends.
// It is the only writer of the revision, and so may read that with no lock.
func (m *Mirror) watch() error {
	ctx, cancel := context.WithCancel(asGoClient(m.life))
	defer cancel()
	stream, err := pb.NewWatchClient(m.conn).Watch(ctx)
	if err != nil {
		return err
	}
	// Recv says why a send has failed.
	_ = stream.Send(createRequest(&pb.WatchCreateRequest{Key: m.key, RangeEnd: m.end, StartRevision: m.revision + 1}))
	go func() {
		for {
			select {
			case <-m.curious:
				_ = stream.Send(progressRequest())
			case <-ctx.Done():
				return
			}
		}
	}()
	for {
		switch reply, err := stream.Recv(); {
		case err != nil:
			return err
		case reply.CompactRevision != 0, reply.Header.GetClusterId() != m.cluster:
			return errOutdated
		case reply.Canceled:
			return errors.New(reply.CancelReason)
		case reply.Created:
			m.setErr(nil)
		default:
			m.apply(reply)
		}
	}
}

func (m *Mirror) apply(reply *pb.WatchResponse) {
	m.mu.Lock()
	defer m.mu.Unlock()
	revision := reply.Header.GetRevision()
	for _, event := range reply.Events {
		revision = event.Kv.ModRevision // etcd's header can be ahead of the events
		if event.Type == mvccpb.Event_DELETE {
			delete(m.pairs, string(event.Kv.Key))
		} else {
			m.pairs[string(event.Kv.Key)] = event.Kv
		}
	}
	if revision > m.revision {
		m.advance(revision, len(reply.Events) > 0)
	}
}
