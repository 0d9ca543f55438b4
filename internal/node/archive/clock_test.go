package archive

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A script names files as an archiver would, under a clock that can be set.
type script struct {
	files catalog
	last  file
	// now is the true time, and wrong is what the clock adds to it.
	now   time.Time
	wrong time.Duration
}

func newScript() *script {
	s := &script{now: time.Date(2027, 1, 6, 0, 0, 0, 0, time.UTC), last: file{cluster: 1, owner: 7}}
	s.newEra()
	return s
}

func (s *script) add(k kind, entries uint64) file {
	s.now = s.now.Add(2 * time.Second)
	s.last.kind, s.last.after = k, s.last.end.Index
	s.last.end = Point{s.now.Add(s.wrong), s.last.end.Index + entries, s.last.end.Revision + int64(entries)}
	if k == kindBase {
		s.last.after = 0
	}
	s.files = append(s.files, s.last)
	return s.last
}

func (s *script) newEra() {
	s.last.era++
	s.last.end.Index, s.last.end.Revision = s.last.end.Index+100, s.last.end.Revision+100
	s.add(kindChanges, 0)
	s.add(kindBase, 0)
}

// run writes for so long, and returns the last file.
func (s *script) run(d time.Duration) file {
	for end := s.now.Add(d); s.now.Before(end); {
		s.add(kindChanges, 1)
	}
	return s.last
}

func (s *script) listed() catalog {
	files := slices.Clone(s.files)
	files.sort()
	return files
}

func (s *script) expired(ages *Ages, retention time.Duration) catalog {
	return ages.expired(s.listed(), horizon{retention, s.now.Add(s.wrong), s.last}, func(file) bool { return true })
}

// expiredAt is for a process that has watched the files for longer than the retention.
func expiredAt(files catalog, cutoff int64) catalog {
	const retention = time.Second
	ages := Ages{taken: map[file]time.Time{}}
	for _, f := range files {
		ages.taken[f] = time.Now().Add(-retention)
	}
	h := horizon{retention, time.Unix(cutoff, 0).Add(retention), files[len(files)-1]}
	return ages.expired(files, h, func(file) bool { return true })
}

// Promises: restore-10.
func TestNoSettingOfTheClockMakesAFileExpire(t *testing.T) {
	const day = 24 * time.Hour
	for name, play := range map[string]func(*script){
		"ahead":            func(s *script) { s.wrong = 2 * day },
		"ahead for a base": func(s *script) { s.wrong = 2 * day; s.run(time.Minute); s.add(kindBase, 0) },
		"behind for a base": func(s *script) {
			s.wrong = -2 * day
			s.add(kindBase, 0)
			s.wrong = 0
		},
		"behind for a new era": func(s *script) {
			s.wrong = -2 * day
			s.newEra()
			s.wrong = 0
		},
	} {
		s := newScript()
		s.run(time.Minute)
		s.add(kindBase, 0)
		s.run(time.Minute)
		play(s)
		s.run(time.Minute)
		if got := s.expired(new(Ages), time.Hour); len(got) > 0 {
			t.Errorf("with a clock that is %s, %d files that are minutes old have expired", name, len(got))
		}
	}
}

func TestFilesThatAClockDatedFarAheadExpireInTheirTurn(t *testing.T) {
	s := newScript()
	s.wrong = 1000 * time.Hour
	s.run(time.Minute)
	s.add(kindBase, 0)
	s.wrong = 0
	s.run(time.Minute)
	old := len(s.files)
	s.add(kindBase, 0)
	s.run(time.Hour)
	if got := s.expired(new(Ages), time.Hour); len(got) != old || slices.Contains(got, s.files[old]) {
		t.Errorf("%d files have expired, want the first %d", len(got), old)
	}
}

// A full disk stops the files, and only pruning can free it.
func TestFilesExpireWhileNoneIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ages := newScript(), new(Ages)
		s.run(time.Minute)
		s.add(kindBase, 0)
		s.expired(ages, time.Hour)
		time.Sleep(time.Hour)
		s.now = s.now.Add(time.Hour)
		if got := s.expired(ages, time.Hour); len(got) != len(s.files)-1 {
			t.Errorf("%d of %d files have expired", len(got), len(s.files))
		}
	})
}

// rolledBack has what a copy keeps of a directory that went back from era 3 to era 1, and so began era 2 again.
func rolledBack() (s *script, stale int) {
	s = newScript()
	for range 2 {
		s.run(time.Hour)
		s.newEra()
	}
	s.run(time.Hour)
	stale, s.last.era = len(s.files), 1
	s.newEra()
	s.run(30 * time.Minute)
	return s, stale
}

// Promises: restore-14.
func TestACopyOfARolledBackDirectoryKeepsItsNewFilesAndDropsTheStale(t *testing.T) {
	s, stale := rolledBack()
	for _, f := range s.expired(new(Ages), time.Hour) {
		if age := s.now.Sub(f.end.Time); age < time.Hour {
			t.Fatalf("%s has expired after %v", f.name(), age)
		}
	}
	r := &reading{files: s.listed(), head: head{newest: s.last}}
	if links, reaches := r.files.cover(r.newest()); !reaches || links.last() != s.last {
		t.Errorf("the newest point is not %s", s.last.name())
	}
	if doubts := r.files.allDoubts(); len(doubts) > 0 {
		t.Errorf("the clock was right, yet %v are in doubt", doubts)
	}
	s.run(time.Hour)
	if got := s.expired(new(Ages), time.Hour); len(got) != stale+1 { // the new era's first file comes before its base
		t.Errorf("%d files have expired, want %d", len(got), stale+1)
	}
}

// Each true time must be refused, or give the file that was written then.
//
// Promises: restore-10.
func TestATimeGivesItsOwnStateOrNoneAfterTheClockWasWrong(t *testing.T) {
	for _, wrong := range []time.Duration{time.Minute, -time.Minute, 1000 * time.Hour, -1000 * time.Hour} {
		for during, play := range map[string]func(*script){
			"writes": func(s *script) { s.run(10 * time.Second) }, "a base": func(s *script) { s.add(kindBase, 0) },
			"a new era": (*script).newEra, "the last write": func(s *script) { s.add(kindChanges, 1) },
		} {
			s := newScript()
			s.run(2 * time.Minute)
			s.wrong = wrong
			play(s)
			s.wrong = 0
			s.add(kindChanges, 0)
			if during != "the last write" {
				s.run(2 * time.Minute)
			}
			t.Run(fmt.Sprint(wrong, " in ", during), func(t *testing.T) { requireOwnStates(t, s, wrong) })
		}
	}
}

func requireOwnStates(t *testing.T, s *script, wrong time.Duration) {
	files, refused := s.listed(), 0
	if links, reaches := files.cover(files.newest()); !reaches || links.end().Index != s.last.end.Index {
		t.Fatalf("the newest point is out of reach: the chain ends with %s", links.last().name())
	}
	for i, want := range s.files[1 : len(s.files)-1] {
		when := s.files[1].end.Time.Add(time.Duration(2*i+1) * time.Second)
		links, reaches := files.cover(Target{time: when})
		if !reaches || files.requireOneState(when, links) != nil {
			refused++
		} else if got := links.lastBy(when); got.end.Index != want.end.Index {
			t.Fatalf("%v gives entry %d, want %d", when, got.end.Index, want.end.Index)
		}
	}
	if wrong.Abs() == time.Minute && refused > 40 {
		t.Errorf("%v of times are refused", time.Duration(refused)*2*time.Second)
	}
}

// Promises: restore-10.
func TestATimeThatTwoClustersCoverIsRefused(t *testing.T) {
	production, drill := newScript(), newScript()
	production.run(time.Minute)
	drill.files, drill.now, drill.last = nil, production.now, file{cluster: 2, owner: 8}
	drill.newEra()
	when := drill.run(10 * time.Second).end.Time
	production.run(time.Minute)
	production.files = append(production.files, drill.files...)
	r := &reading{files: production.listed()}
	links, _ := r.files.cover(Target{time: when})
	err := r.requireClear(t.Context(), Target{time: when}, links)
	if text := fmt.Sprint(err); !strings.Contains(text, "cluster 1") || !strings.Contains(text, "cluster 2") {
		t.Errorf("got %v", err)
	}
}

// Promises: restore-10.
func TestNamesAndTheLagOutlastAClockThatWasAhead(t *testing.T) {
	a, _ := openOnANewStore(t, t.TempDir())
	record := func(wrong time.Duration) Point {
		a.Wall = func() time.Time { return time.Now().Add(wrong) }
		r := &recorder{Archiver: a}
		must(t, r.resume())
		must(t, r.recordFile(t.Context()))
		return r.head.newest.end
	}
	record(time.Hour)
	a.stranded.Store(notStranded)
	const pause = 20 * time.Millisecond
	time.Sleep(pause)
	if lag := a.Lag(); lag < pause.Seconds() {
		t.Errorf("%v after the last file, the lag is %v", pause, lag)
	}
	if end := record(0); time.Until(end.Time) > time.Second {
		t.Errorf("once the clock is right, a file ends at %v", end)
	}
}

// The clock is right again by the time that the file is named.
//
// Promises: restore-10.
func TestATimeGivesItsOwnStateOrNoneAfterAStepThatOnlyAPointShows(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		dir, files := fixture(t)
		rewrite(t, dir, files[3], files[3].end.Time, wrong)
		for i, want := range map[int]string{2: "3: a=1 b=2", 3: "5: a=3"} {
			got, err := restore(t, dir, Target{time: files[i].end.Time.Add(time.Millisecond)}.String())
			if got != want && !strings.Contains(fmt.Sprint(err), "clock was set back") {
				t.Errorf("with a point that is off by %v, got %q and %v, want %q", wrong, got, err, want)
			}
		}
		if got, err := restore(t, dir, Target{time: files[6].end.Time}.String()); got != "18: a=4" {
			t.Errorf("a later time gave %q and %v", got, err)
		}
	}
}

func TestARollbackOfTheDirectoryAtARestorePutsNoTimeInDoubt(t *testing.T) {
	s := newScript()
	for range 2 {
		s.newEra()
		s.run(time.Minute)
	}
	s.last = file{cluster: 2, owner: s.last.owner, era: 1, end: Point{Revision: s.now.UnixMicro()}}
	s.newEra()
	s.run(time.Minute)
	if doubts := s.listed().allDoubts(); len(doubts) > 0 {
		t.Errorf("the clock was right, yet %v are in doubt", doubts)
	}
}

// Promises: restore-10.
func TestAClockThatIsBrieflyBehindJustAfterABaseRestoresNoLaterWrite(t *testing.T) {
	dir, files := fixture(t)
	rewrite(t, dir, files[2], files[2].end.Time, -time.Hour)
	got, err := restore(t, dir, Target{time: files[1].end.Time.Add(time.Millisecond)}.String())
	if got != "1:" && !strings.Contains(fmt.Sprint(err), "clock was set back") {
		t.Errorf("got %q and %v", got, err)
	}
}
