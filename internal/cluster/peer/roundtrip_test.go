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

func TestLatestRoundTripsTellAPauseFromALongerPath(t *testing.T) {
	type answer struct{ member, at, took int } // in milliseconds
	for name, c := range map[string]struct {
		answers []answer
		want    int
	}{
		"a pause":                           {[]answer{{1, 0, 1}, {1, 2000, 1000}}, 1},
		"a pause with several pings":        {[]answer{{1, 0, 1}, {1, 2000, 1000}, {1, 2001, 751}, {1, 2002, 502}}, 1},
		"a pause of a new peer":             {[]answer{{1, 0, 1}, {2, 2000, 1000}, {2, 2001, 751}}, 0},
		"a pause of all":                    {[]answer{{1, 0, 1}, {2, 0, 1}, {1, 2000, 900}, {2, 2000, 900}}, 1},
		"two pauses, far apart":             {[]answer{{1, 0, 1}, {1, 2000, 900}, {1, 20000, 900}}, 1},
		"a short pause, a quick answer":     {[]answer{{1, 0, 1}, {1, 2000, 240}, {2, 2100, 1}}, 1},
		"a somewhat longer path":            {[]answer{{1, 0, 1}, {1, 2000, 240}}, 240},
		"a much longer path":                {[]answer{{1, 0, 1}, {1, 2000, 500}, {1, 2250, 500}, {1, 2500, 500}}, 500},
		"a longer path beside a short one":  {[]answer{{1, 0, 1}, {1, 2000, 500}, {1, 2500, 500}, {1, 2750, 500}, {2, 2800, 1}}, 500},
		"a path that has always been long":  {[]answer{{1, 0, 500}, {1, 60000, 500}}, 500},
		"a path that has grown short again": {[]answer{{1, 0, 500}, {1, 1000, 500}, {1, 1100, 1}}, 1},
	} {
		table, began := roundTrips{byPeer: map[Address]samples{}}, time.Now()
		var now time.Time
		for _, a := range c.answers {
			now = began.Add(time.Duration(a.at) * time.Millisecond)
			table.add(Address{Member: uint64(a.member)}, time.Duration(a.took)*time.Millisecond, now)
		}
		if got := table.longestLately(now); got != time.Duration(c.want)*time.Millisecond {
			t.Errorf("%s counts as %v, want %d ms", name, got, c.want)
		}
	}
}
