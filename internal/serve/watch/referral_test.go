package watch

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
)

// A weighedLine adds up what the borrower reads.
type weighedLine struct {
	Line
	bytes *int
}

func (l weighedLine) ReadFrame() ([]byte, error) {
	frame, err := l.Line.ReadFrame()
	*l.bytes += len(frame)
	return frame, err
}

// lagWithPrevious has a watcher of everything, with previous values, borrow what write writes.
// It checks the events against the file's, and returns the requests and the bytes that crossed the line.
func (f *fixture) lagWithPrevious(t *testing.T, write func()) (wants []Want, bytes int) {
	t.Helper()
	everything := &pb.WatchCreateRequest{
		Key: []byte("a"), RangeEnd: []byte("zz"), StartRevision: f.Revision() + 1, PrevKv: true,
	}
	borrower := f.connectWithWindow(caller{}, 1000)
	borrower.watch(everything)
	f.lagBehindLender()
	write()
	f.Do(put("z", "last"))
	source := func(asked request, rule func(ruling), take func(*excerpt) bool) error {
		wants = append(wants, asked.Want)
		return overLine(f.lender, func() error { return nil }, func(line Line) error {
			return streamed(weighedLine{line, &bytes}, asked, rule, take)
		})
	}
	for taken := (loan{more: true}); taken.more; {
		var err error
		if taken, err = f.hub.borrow(source, refuseHuge, noReprieve, noReprieve); err != nil {
			t.Fatal(err)
		}
	}
	got := borrower.through("z")
	f.notReady.Store(false)
	f.swap()
	reader := f.connect(nobody)
	reader.watch(everything)
	sameEvents(t, got, reader.through("z"))
	return wants, bytes
}

const referredKeys, referredBytes = 200, 8 << 10

// rewriteAll changes little of each value, so that later versions are stored as differences.
func (f *fixture) rewriteAll(version int) {
	for i := range referredKeys {
		value := fmt.Sprintf("%08d", version) + strings.Repeat(fmt.Sprintf("%08d", i), referredBytes/8)
		f.Do(put(fmt.Sprint("k", i), value))
	}
}

func TestPreviousValuesThatTheBorrowerHasDoNotCrossTheLine(t *testing.T) {
	for _, versions := range []int{1, 3} {
		f := newFixture(t, 0)
		for version := range versions {
			f.rewriteAll(version)
		}
		f.Do(put("deleted", "1"), put("again", "1"), &pb.CompactionRequest{Revision: f.Revision()})
		_, bytes := f.lagWithPrevious(t, func() {
			f.rewriteAll(versions)
			f.Do(put("k0", "twice"), put("new", "1"), put("new", "2"), &pb.DeleteRangeRequest{Key: []byte("deleted")})
			f.Do(&pb.DeleteRangeRequest{Key: []byte("again")}, put("again", "2"))
		})
		if values := referredKeys * referredBytes; bytes > values*5/4 {
			t.Errorf("%d bytes of new values took %d", values, bytes)
		}
	}
}

func TestPreviousValueThatThePeerHasCompactedIsLeftOut(t *testing.T) {
	f := newFixture(t, 0)
	f.Do(put("a", "1"))
	f.lagWithPrevious(t, func() { f.Do(&pb.CompactionRequest{Revision: f.Do(put("a", "2")).Revision}) })
}

func TestWholeEventsFollowReferralsThatCannotBeResolved(t *testing.T) {
	f := newFixture(t, 0)
	f.rewriteAll(0)
	wants, _ := f.lagWithPrevious(t, func() {
		for i := range referredKeys {
			f.Do(put(fmt.Sprint("k", i), "so short that one excerpt would grow to hold every previous value"))
		}
	})
	if len(wants) != 2 || wants[0].Holds == 0 || wants[1].Holds != 0 {
		t.Errorf("it asked for %+v", wants)
	}
}

// Promises: watch-6.
func TestNoCompactionOvertakesABorrowerThatMustAskAgain(t *testing.T) {
	f := newFixture(t, 0)
	f.rewriteAll(0)
	c := f.connectWithWindow(caller{}, 1000)
	c.watch(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("zz"), PrevKv: true})
	f.lagBehindLender()
	defer f.lender.Lender.backlogs.end()
	for i := range referredKeys {
		f.Do(put(fmt.Sprint("k", i), "so short that one excerpt would grow to hold every previous value"))
	}
	f.rewriteAll(1)
	f.Do(put("z", "last"))

	var requests []request
	_, err := f.hub.borrow(func(asked request, rule func(ruling), take func(*excerpt) bool) error {
		requests = append(requests, asked)
		if asked.again {
			f.Do(&pb.CompactionRequest{Revision: f.Revision()})
			f.swap()
		}
		return overLine(f.lender, func() error { return nil }, func(line Line) error {
			return streamed(line, asked, rule, take)
		})
	}, refuseHuge, noReprieve, noReprieve)
	if err != nil || len(requests) < 2 || !requests[1].again {
		t.Fatalf("it asked for %+v, and ended with %v", requests, err)
	}
	if first, second := requests[0].Want, requests[1].Want; first.Holds == 0 || second.From != first.From {
		t.Fatalf("it asked for %+v, and then for %+v", first, second)
	}
	if events := c.through("z"); len(events) != 2*referredKeys+1 {
		t.Errorf("the watcher got %d events", len(events))
	}
}

func TestFileThatMayNotBeServedResolvesNoReferral(t *testing.T) {
	f := newFixture(t, 0)
	f.Do(put("a", "1"))
	wants, _ := f.lagWithPrevious(t, func() {
		f.notReady.Store(true)
		f.Do(put("a", "2"))
	})
	if wants[0].Holds != 0 {
		t.Errorf("it asked for %+v", wants)
	}
}

func TestBadReferralsAreRefused(t *testing.T) {
	f := newFixture(t, 0)
	f.Do(put("a", "1"))
	file := f.Pin()
	defer file.Release()
	f.Do(put("a", "2"))
	present := f.Pin()
	defer present.Release()
	want := Want{From: present.Mark().Revision, PrevKV: true, Holds: file.Mark().Revision}
	frame, _, err := appendExcerpt(nil, present, want, want.From+1, largestExcerpt)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := parseExcerpt(frame, Want{From: want.From, PrevKV: true}); err == nil {
		t.Error("a referral that was not asked for would have reached clients")
	}
	x, err := parseExcerpt(frame, want)
	if err != nil {
		t.Fatal(err)
	}
	referral := x.events[0].referralIn(frame)
	var resolver state.Resolver
	if _, err := resolver.Resolve(file, []byte("a"), referral); err != nil {
		t.Error(err)
	}
	for name, bad := range map[string][2][]byte{
		"another key's": {[]byte("b"), referral},
		"short":         {[]byte("a"), referral[1:]},
		"missing":       {[]byte("a"), append([]byte{1}, referral[1:]...)},
	} {
		if _, err := resolver.Resolve(file, bad[0], bad[1]); err == nil {
			t.Errorf("a referral was resolved that is %s", name)
		}
	}
}
