package backend

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
)

func TestAPreviewNeverHidesAChange(t *testing.T) {
	const bucket = Records + 1
	r := newReplica(t)
	set := func(key, value string) {
		b := r.Begin()
		b.Put(bucket, []byte(key), []byte(value))
		b.Publish()
	}
	keys := []string{"kept", "flushed", "published", "own", "added", "absent"}
	for _, key := range keys[:4] {
		set(key, "old")
	}
	r.flush()
	var p Preview
	view := r.Pin()
	view.Preview(&p, func() {
		for _, key := range keys {
			p.Want(bucket, []byte(key))
		}
	})
	view.Release()
	expect := func(serves bool, want string) {
		t.Helper()
		b := r.Begin()
		b.Use(&p)
		b.Delete(bucket, []byte("own"))
		var got []string
		for _, key := range keys {
			value, err := b.Get(bucket, []byte(key))
			check(t, err)
			got = append(got, string(value))
		}
		if fmt.Sprintf("%q", got) != want || p.Serves(b) != serves {
			t.Errorf("got %q, want %s; the preview serves: %t", got, want, p.Serves(b))
		}
	}
	set("published", "new")
	set("added", "new")
	expect(true, `["old" "old" "new" "" "new" ""]`)
	set("flushed", "new")
	r.flush()
	expect(false, `["old" "new" "new" "" "new" ""]`)
}

func TestABatchReadsItsOwnSettings(t *testing.T) {
	r, key := newReplica(t), []byte("setting")
	for range 2 { // the first batch is abandoned
		b := r.Begin()
		for _, want := range []string{"", "on", "off"} {
			if want != "" {
				b.Put(Settings, key, []byte(want))
			}
			if got, err := b.Get(Settings, key); string(got) != want || err != nil {
				t.Errorf("got %q and %v, want %q", got, err, want)
			}
		}
	}
}

func TestAPreviewWaitsForManyReadsAtOnce(t *testing.T) {
	const bucket, keys, apart, together = Records + 1, 16, 500, 8
	r := newReplica(t)
	key := func(i int) []byte { return fmt.Appendf(nil, "%06d", i) }
	b := r.Begin()
	for i := range keys * apart {
		b.Put(bucket, key(i), bytes.Repeat(key(i), 10))
	}
	b.Publish()
	r.flush()
	r.restart() // which empties the cache
	b = r.Begin()
	_, err := b.Count(bucket, key(1), key(keys*apart-1)) // reads the pages that all lookups share
	check(t, err)
	b.base.resident = b.base.snapshot.Through(bytes.NewReader(nil))

	var waiting atomic.Int32
	enough := make(chan struct{})
	r.beforeRead.Store(new(func() error {
		if waiting.Add(1) == together {
			close(enough)
		}
		select {
		case <-enough:
		case <-patient(t).Done():
			t.Error("a read waited alone")
		}
		return nil
	}))
	var p Preview
	b.Preview(&p, func() {
		for i := range keys {
			p.Want(bucket, key(i*apart))
		}
	})
	r.beforeRead.Store(nil)
	for i, l := range p.lookups[bucket] {
		if l.Err != nil || !bytes.Equal(l.Value, bytes.Repeat(key(i*apart), 10)) {
			t.Errorf("%s is %q: %v", l.Key, l.Value, l.Err)
		}
	}
}
