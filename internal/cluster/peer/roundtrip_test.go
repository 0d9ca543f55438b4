package peer

import (
	"testing"
	"time"
)

func TestOnlyLastingDelayLengthensTheRoundTrip(t *testing.T) {
	const near, far = time.Millisecond, 500 * time.Millisecond
	table, key, now := roundTrips{byPeer: map[Address]samples{}}, Address{Member: 2}, time.Now()
	table.add(key, near, now)
	now = now.Add(time.Hour) // a pause forgets nothing
	for span := 1; span <= keptSpans; span++ {
		if got := table.get(key); got != near {
			t.Fatalf("before slow span %d the round trip is %v, want %v", span, got, near)
		}
		now = now.Add(sampleSpan)
		table.add(key, far, now)
	}
	if got := table.get(key); got != far {
		t.Errorf("after slow spans only it is %v, want %v", got, far)
	}
	if table.add(key, near, now); table.get(key) != near {
		t.Errorf("after one quick sample it is %v, want %v", table.get(key), near)
	}
}

func TestLimitsFollowTheElectionTimeoutAndTheRoundTrip(t *testing.T) {
	n, to := newNetwork(t, alice), Address{URL: "http://127.0.0.1:1", Member: 2}
	n.options.ElectionTimeout = 5 * time.Second
	n.NoteRoundTrip(to, 500*time.Millisecond)
	for _, key := range []Address{to, {URL: to.URL}, {Member: to.Member}} {
		if got := n.Stretch(key, time.Second, 2); got != 6*time.Second {
			t.Errorf("a second and two round trips to %v come to %v, want 6s", key, got)
		}
	}
}
