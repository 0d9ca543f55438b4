package wide

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/dataset"
)

// writes is 1 KB puts to uniformly random keys, with compaction running.
func writes(ctx context.Context, s *session) (Outcome, error) {
	const inFlight, valueBytes = 1000, 1000
	count, keys := s.scaled(200_000), s.scaled(50_000)
	before, err := s.bed.Admin.Get(ctx, dataset.Prefix)
	if err != nil {
		return Outcome{}, err
	}
	compacting, stop := context.WithCancel(ctx)
	var compactor sync.WaitGroup
	compactor.Go(func() { s.compactRegularly(compacting) })
	t, err := s.parallel(ctx, inFlight, count, func(ctx context.Context, c *clientv3.Client, i int) error {
		random := rand.NewPCG(uint64(i), 0)
		_, err := c.Put(ctx, numbered(int(random.Uint64()%uint64(keys))), string(dataset.Text(random.Uint64(), valueBytes)))
		return err
	})
	stop()
	compactor.Wait()
	if err != nil {
		return Outcome{}, err
	}
	all, err := s.bed.Admin.Get(ctx, dataset.Prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return Outcome{}, err
	}
	var versions int64
	for _, kv := range all.Kvs {
		versions += kv.Version
	}
	return t.outcome("%s puts of 1 KB, 1,000 in flight", count),
		errors.Join(expect("new revisions", all.Header.Revision-before.Header.Revision, int64(count)), expect("versions of all keys", versions, int64(count)))
}

func (s *session) compactRegularly(ctx context.Context) {
	const interval = 2 * time.Second
	for {
		reply, err := s.bed.Admin.Get(ctx, dataset.Prefix)
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		if err == nil {
			_, _ = s.bed.Admin.Compact(ctx, reply.Header.Revision) // a store that misses one only has more to do next time
		}
	}
}

// compareAndSwap raises contended counters in the way that Kubernetes writes.
func compareAndSwap(ctx context.Context, s *session) (Outcome, error) {
	const inFlight, counters = 200, 1000
	count := s.scaled(30_000)
	t, err := s.parallel(ctx, inFlight, count, func(ctx context.Context, c *clientv3.Client, i int) error {
		return increment(ctx, c, numbered(int(rand.NewPCG(uint64(i), 0).Uint64()%counters)))
	})
	if err != nil {
		return Outcome{}, err
	}
	all, err := s.bed.Admin.Get(ctx, dataset.Prefix, clientv3.WithPrefix())
	if err != nil {
		return Outcome{}, err
	}
	var sum int
	for _, kv := range all.Kvs {
		value, _ := strconv.Atoi(string(kv.Value)) // anything else spoils the sum
		sum += value
	}
	return t.outcome("%s increments of 1,000 counters", count), expect("sum of the counters", sum, count)
}

func increment(ctx context.Context, c *clientv3.Client, key string) error {
	var value int
	var revision int64
	for {
		reply, err := c.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).
			Then(clientv3.OpPut(key, strconv.Itoa(value+1))).Else(clientv3.OpGet(key)).Commit()
		if err != nil || reply.Succeeded {
			return err
		}
		current := reply.Responses[0].GetResponseRange().GetKvs()
		if err := expect("keys after a failed comparison", len(current), 1); err != nil {
			return err
		}
		revision = current[0].ModRevision
		if value, err = strconv.Atoi(string(current[0].Value)); err != nil {
			return err
		}
	}
}

func largeValues(ctx context.Context, s *session) (Outcome, error) {
	const inFlight, valueBytes = 10, 1_000_000
	count := s.scaled(200)
	dataset.Text(0, 1) // builds the corpus, which the first server to run must not pay for
	t, err := s.parallel(ctx, inFlight, count, func(ctx context.Context, c *clientv3.Client, i int) error {
		value := dataset.Text(rand.NewPCG(uint64(i), 0).Uint64(), valueBytes)
		if _, err := c.Put(ctx, numbered(i), string(value)); err != nil {
			return err
		}
		reply, err := c.Get(ctx, numbered(i))
		if err != nil {
			return err
		}
		return expect("a large value came back whole", len(reply.Kvs) == 1 && bytes.Equal(reply.Kvs[0].Value, value), true)
	})
	return t.outcome("%s values of 1 MB, written and read", count), err
}

// pagedLists reads everything at one revision, with each page's exact count.
func pagedLists(ctx context.Context, s *session) (Outcome, error) {
	const listers, pageKeys = 5, 500
	data, err := s.load(ctx, s.scaled(100_000))
	if err != nil {
		return Outcome{}, err
	}
	_, end := data.Span(0, data.Groups)
	t, err := s.parallel(ctx, listers, listers, func(ctx context.Context, c *clientv3.Client, _ int) error {
		var revision int64
		for next := 0; next < data.Keys(); next += pageKeys {
			page, err := c.Get(ctx, string(data.Key(next)), clientv3.WithRange(string(end)), clientv3.WithLimit(pageKeys), clientv3.WithRev(revision))
			if err != nil {
				return err
			}
			left := data.Keys() - next
			err = errors.Join(expect("count", int(page.Count), left), expect("more", page.More, left > pageKeys), expect("keys on a page", len(page.Kvs), min(left, pageKeys)))
			for i := 0; i < len(page.Kvs) && err == nil; i++ {
				err = expectValue(page.Kvs[i].Value, next+i, 0)
			}
			if revision = cmp.Or(revision, page.Header.Revision); err != nil {
				return err
			}
		}
		return nil
	})
	return Outcome{What: describe("5 lists of %s keys, 500 a page", data.Keys()), Time: t.elapsed}, err
}

// rewrite gives each of a hundred keys that many versions, and returns the
// revision of each round. A value's serial is its round.
func (s *session) rewrite(ctx context.Context, rounds int) ([]int64, error) {
	revisions := make([]int64, rounds)
	_, err := s.parallel(ctx, 16, rounds, func(ctx context.Context, c *clientv3.Client, round int) error {
		var puts []clientv3.Op
		for key := range slots {
			puts = append(puts, clientv3.OpPut(numbered(key), string(dataset.Stamp{Key: key, Serial: uint64(round)}.Value())))
		}
		reply, err := c.Txn(ctx).Then(puts...).Commit()
		if err == nil {
			revisions[round] = reply.Header.Revision
		}
		return err
	})
	if err == nil {
		err = s.bed.AwaitLevel(ctx)
	}
	return revisions, err
}

// pastReads reads hot keys at random revisions of their long histories.
func pastReads(ctx context.Context, s *session) (Outcome, error) {
	const inFlight, count = 200, 50_000
	revisions, err := s.rewrite(ctx, s.scaled(1000))
	if err != nil {
		return Outcome{}, err
	}
	t, err := s.parallel(ctx, inFlight, min(count, s.scaled(count)), func(ctx context.Context, c *clientv3.Client, i int) error {
		random := rand.New(rand.NewPCG(uint64(i), 0))
		key, round := random.IntN(slots), random.IntN(len(revisions))
		reply, err := c.Get(ctx, numbered(key), clientv3.WithRev(revisions[round]))
		if err == nil {
			err = expect("keys at a past revision", len(reply.Kvs), 1)
		}
		if err != nil {
			return err
		}
		return expectValue(reply.Kvs[0].Value, key, uint64(round))
	})
	return t.outcome("%s reads of keys with %s versions", t.each.Count, len(revisions)), err
}

func rangeDeletes(ctx context.Context, s *session) (Outcome, error) {
	data, err := s.load(ctx, s.scaled(100_000))
	if err != nil {
		return Outcome{}, err
	}
	deletes := min(10, data.Groups)
	machines := data.Groups / deletes
	t, err := s.parallel(ctx, 1, deletes, func(ctx context.Context, c *clientv3.Client, i int) error {
		key, end := data.Span(i*machines, machines)
		reply, err := c.Delete(ctx, string(key), clientv3.WithRange(string(end)))
		if err != nil {
			return err
		}
		return expect("keys deleted", int(reply.Deleted), machines*slots)
	})
	if err == nil {
		err = expectKeys(ctx, s.bed.Admin, data.Keys()-deletes*machines*slots)
	}
	return Outcome{What: describe("%s deletes of %s keys", deletes, machines*slots), Time: t.elapsed}, err
}
