package join

import (
	"fmt"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

var today = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// Each cluster makes a revision every ten microseconds, for a minute.
const (
	lifetime  = time.Minute
	revisions = int64(lifetime / (10 * time.Microsecond))
)

func startOf(t *testing.T, r raise, now time.Time) int64 {
	t.Helper()
	start, err := r.firstRevision(now)
	if err != nil {
		t.Fatal(err)
	}
	return start
}

func TestBumpedClusterStartsAtTheClockOrWaitsForIt(t *testing.T) {
	if start := startOf(t, raise{kept: 5 + 1<<50, bump: 1 << 50}, today); start != today.UnixMicro() {
		t.Errorf("a bump below the clock starts %v ahead of it", time.UnixMicro(start).Sub(today))
	}
	if start, err := (raise{kept: today.UnixMicro() + 1, bump: 1000}).firstRevision(today); err == nil {
		t.Errorf("a bump past the clock starts at once, at revision %d", start)
	}
}

// Promises: restore-8.
func TestRestoresInQuickSuccessionRepeatNoRevision(t *testing.T) {
	backups, seen, now := []int64{5}, int64(9), today
	for _, backup := range []int{0, 1, 1, 0, 2} {
		start := startOf(t, raise{kept: backups[backup]}, now)
		if start <= seen {
			t.Errorf("backup %d starts at revision %d, after %d was seen", backup, start, seen)
		}
		backups, seen, now = append(backups, start+1), start+revisions, now.Add(lifetime)
	}
}

func TestBumpedRestoresOfOneBackupKeepRisingUntilTheClockOvertakesThem(t *testing.T) {
	const bump = 1_000_000_000
	kept := today.UnixMicro() + bump
	seen, now := kept-1, today
	for range 60 {
		now = now.Add(lifetime)
		start := startOf(t, raise{kept: kept, bump: bump, ahead: true}, now)
		if start <= seen {
			t.Fatalf("after %v it starts at revision %d, and %d was seen", now.Sub(today), start, seen)
		}
		seen = start + revisions
	}
	if start := startOf(t, raise{kept: kept, bump: bump, ahead: true}, now); start != now.UnixMicro() {
		t.Errorf("after an hour it starts at revision %d, and not at the time", start)
	}
}

func TestRevisionIsRaisedUnderAClockThatIsBehind(t *testing.T) {
	for kept, now := range map[int64]time.Time{5: time.Unix(1, 0), today.UnixMicro(): today.Add(-time.Hour)} {
		if start := startOf(t, raise{kept: kept}, now); start <= kept+revisions {
			t.Errorf("at %v, a file at revision %d starts at %d", now, kept, start)
		}
	}
}

// Neither the backup nor the clock has any trace of the cluster in between.
func TestRestoreAfterOneUnderAClockThatWasAheadRepeatsNoRevision(t *testing.T) {
	const kept = 5
	var fault error
	if seen, start := startOf(t, raise{kept: kept}, today.Add(time.Hour)), startOf(t, raise{kept: kept}, today.Add(lifetime)); start <= seen {
		fault = fmt.Errorf("it starts at revision %d, after %d was seen", start, seen)
	}
	knownbug.Fails(t, fault)
}
