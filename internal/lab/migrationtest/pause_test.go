//go:build external

package migrationtest

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
)

var (
	program    = flag.String("etcd", "etcd", "the etcd that BenchmarkMigration leaves")
	keys       = flag.Int("keys", 1_000_000, "its keys, of 1,000 bytes each")
	writeRate  = flag.Int("rate", 6000, "its writes a second")
	heldLeases = flag.Int("leases", 2000, "its leases, of 10 s each")
	absence    = flag.Duration("absence", 0, "how long the new cluster is down, once it follows")
)

func kilobyte() string {
	value := make([]byte, 1000)
	_, _ = rand.Read(value)
	return string(value)
}

// A steadyLoad writes on a schedule, whatever the answers take.
type steadyLoad struct {
	client atomic.Pointer[clientv3.Client]

	mu           sync.Mutex
	waits        []time.Duration // from when each was due
	failures     []error
	acknowledged map[int64]string // the key of each revision
}

func (l *steadyLoad) run(ctx, writing context.Context) {
	var writes sync.WaitGroup
	defer writes.Wait()
	for due := time.Now(); writing.Err() == nil; due = due.Add(time.Second / time.Duration(*writeRate)) {
		time.Sleep(time.Until(due))
		writes.Go(func() {
			key := fmt.Sprintf("k/%07d", mathrand.IntN(*keys))
			reply, err := l.client.Load().Put(ctx, key, kilobyte())
			l.mu.Lock()
			defer l.mu.Unlock()
			if l.waits = append(l.waits, time.Since(due)); err != nil {
				l.failures = append(l.failures, err)
			} else {
				l.acknowledged[reply.Header.Revision] = key
			}
		})
	}
}

// BenchmarkMigration moves three members of etcd to three replicas under load, and reports what each step costs the writers.
// Every acknowledged write must reach one watch, which moves too, and every lease must last.
func BenchmarkMigration(b *testing.B) {
	m := newMove(b, cluster.Options{Size: 3, Command: []string{*program}, Flags: []string{"--quota-backend-bytes=8000000000"}})
	old := m.client(m.etcd)
	m.fill(old, "k/", *keys, kilobyte)
	start, err := old.Put(m.ctx, "start", "")
	m.check(err)
	m.ok(old.Compact(m.ctx, start.Header.Revision))

	load := &steadyLoad{acknowledged: map[int64]string{}}
	load.client.Store(old)
	writing, stopWriting := context.WithCancel(m.ctx)
	var clients errgroup.Group
	clients.Go(func() error { load.run(m.ctx, writing); return nil })
	step := func(name string, do func()) {
		began := time.Now()
		do()
		load.mu.Lock()
		defer load.mu.Unlock()
		slices.Sort(load.waits)
		at := func(share float64) time.Duration {
			return load.waits[int(share*float64(len(load.waits)-1))].Round(100 * time.Microsecond)
		}
		fmt.Printf("%-16s %6.1f s, %7d writes: median %v, p99 %v, longest %v\n", name, time.Since(began).Seconds(), len(load.waits), at(0.5), at(0.99), at(1))
		load.waits = nil
	}
	rest := func() { time.Sleep(4 * time.Second) }

	step("etcd alone", rest)
	step("copy", func() { m.follow(3) })
	if *absence > 0 {
		step("absence", func() { m.ours.KillAll(); time.Sleep(*absence) })
		step("catching up", func() { m.check(m.ours.StartAll()); m.check(m.ours.WaitHealthy(m.ctx)) })
	}
	step("following", rest)
	ours, seen := m.client(m.ours), map[int64]string{}
	load.client.Store(ours)
	clients.Go(func() error {
		for events := range m.client(m.ours).Watch(m.ctx, "", clientv3.WithPrefix(), clientv3.WithRev(start.Header.Revision)) {
			for _, e := range events.Events {
				if seen[e.Kv.ModRevision] = string(e.Kv.Key); string(e.Kv.Key) == "end" {
					return nil
				}
			}
		}
		return fmt.Errorf("the watch ended after %d events", len(seen))
	})
	step("granting leases", func() { m.holdMany(m.client(m.ours)) })
	step("through Swapline", rest)
	step("compare and cut", func() { m.check(m.run(true, "Writes paused", "cut")); time.Sleep(time.Second) })
	m.etcd.KillAll()
	step("Swapline alone", func() { time.Sleep(12 * time.Second) })

	stopWriting()
	time.Sleep(time.Second)
	m.ok(ours.Put(m.ctx, "end", ""))
	m.check(clients.Wait())
	for revision, key := range load.acknowledged {
		if seen[revision] != key {
			b.Fatalf("revision %d wrote %s, and the watch saw %q", revision, key, seen[revision])
		}
	}
	held, err := ours.Get(m.ctx, "held/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	if m.check(err); held.Count != int64(*heldLeases) || len(load.failures) > 0 {
		b.Fatalf("%d leases of %d are left, and %d writes failed: %.300v", held.Count, *heldLeases, len(load.failures), load.failures[:min(len(load.failures), 3)])
	}
}

func (m *move) holdMany(c *clientv3.Client) {
	var holders errgroup.Group
	holders.SetLimit(64)
	for i := range *heldLeases {
		holders.Go(func() error {
			lease, err := c.Grant(m.ctx, 10)
			if err == nil {
				_, err = c.Put(m.ctx, fmt.Sprint("held/", i), "", clientv3.WithLease(lease.ID))
			}
			if err == nil {
				_, err = c.KeepAlive(m.ctx, lease.ID)
			}
			return err
		})
	}
	m.check(holders.Wait())
}
