package upkeep

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// Points are kept no closer together than their age over thinning. A year of them is about 10,000.
	thinning = 500
	// thinEvery is how many points are added between thinnings.
	thinEvery  = 256
	pointBytes = 16
)

// A Timeline knows which revision the store had at what time, to about a second. Revisions carry no
// time, so each member notes what it sees, and members share their notes. The zero Timeline is empty.
type Timeline struct {
	mu sync.Mutex
	// origin is the first time that it was given. Points count from there on the monotonic clock, or a member
	// whose wall clock was set would give the others wrong ages.
	origin time.Time
	points []point // neither field ever falls
	added  int
}

// A point says that the store had reached a revision by a time, in milliseconds since the origin.
type point struct{ at, revision int64 }

func (t *Timeline) millis(now time.Time) int64 {
	t.origin = cmp.Or(t.origin, now)
	return now.Sub(t.origin).Milliseconds()
}

func (t *Timeline) timeOf(p point) time.Time {
	return t.origin.Add(time.Duration(p.at) * time.Millisecond)
}

// Note adds a point. floor is the oldest revision that can still be read.
func (t *Timeline) Note(now time.Time, revision, floor int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := point{t.millis(now), revision}
	for len(t.points) > 0 && t.points[len(t.points)-1].at >= p.at { // a merged point is only as exact as its round trip
		t.points = t.points[:len(t.points)-1]
	}
	t.points = appendPoint(t.points, p)
	if t.added++; t.added%thinEvery == 0 {
		t.thin(p.at, floor)
	}
}

// appendPoint passes over a point from a replica that lagged, and keeps only the ends of a quiet spell.
func appendPoint(points []point, p point) []point {
	switch n := len(points); {
	case n > 0 && p.revision < points[n-1].revision:
	case n > 1 && p.revision == points[n-2].revision:
		points[n-1] = p
	default:
		points = append(points, p)
	}
	return points
}

func (t *Timeline) thin(now, floor int64) {
	for len(t.points) > 1 && t.points[1].revision < floor {
		t.points = t.points[1:]
	}
	var kept []point
	for i, p := range t.points {
		if i == 0 || i == len(t.points)-1 || t.points[i+1].at-kept[len(kept)-1].at > (now-t.points[i+1].at)/thinning {
			kept = append(kept, p)
		}
	}
	t.points = kept
}

// Encode returns what another Timeline can Merge. It gives each point's age, so the two need not agree on the time.
func (t *Timeline) Encode(now time.Time) (encoded []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.points {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(t.millis(now)-p.at))
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(p.revision))
	}
	return encoded
}

// Merge adds another member's points.
func (t *Timeline) Merge(now time.Time, encoded []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := t.points
	for ; len(encoded) >= pointBytes; encoded = encoded[pointBytes:] {
		age, revision := binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])
		all = append(all, point{t.millis(now) - int64(age), int64(revision)})
	}
	slices.SortFunc(all, func(a, b point) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.revision, b.revision)) })
	t.points = nil
	for _, p := range slices.Compact(all) {
		t.points = appendPoint(t.points, p)
	}
}

// At returns the last revision that was seen up to a time, and when the store is known to have had it.
// It refuses a time at which nobody was looking. Errors are gRPC statuses.
func (t *Timeline) At(when time.Time) (seen time.Time, revision int64, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	text := func(p point) string { return t.timeOf(p).UTC().Format(time.RFC3339) }
	next := sort.Search(len(t.points), func(i int) bool { return t.timeOf(t.points[i]).After(when) })
	switch {
	case len(t.points) == 0:
		return seen, 0, status.Error(codes.FailedPrecondition, "swapline: no member has noted the time of any revision yet")
	case next == 0:
		return seen, 0, status.Errorf(codes.FailedPrecondition,
			"swapline: revisions have known times only since %s, at revision %d: earlier history was compacted, "+
				"or every member has stopped or run release 6 since",
			text(t.points[0]), t.points[0].revision)
	}
	before := t.points[next-1]
	seen = t.timeOf(before)
	if next < len(t.points) && t.points[next].revision == before.revision {
		return when, before.revision, nil
	}
	if when.Sub(seen) > mostRounding+time.Since(when)/thinning {
		return seen, 0, status.Errorf(codes.FailedPrecondition,
			"swapline: no member noted the revision at that time; the last before it was %d, at %s", before.revision, text(before))
	}
	return seen, before.revision, nil
}
