package admit

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestWritesGiveWayOnlyWhileAQueueStands(t *testing.T) {
	const slow, quick, inProgress = 2 * SlowDelay, SlowDelay / 2, 1000
	var th Throttle
	now := time.Now()
	// room counts the writes that could be in progress.
	room := func() int {
		before := th.writes
		defer func() { th.writes = before }()
		th.writes = 0
		for th.writes < 2*mostWrites && th.BeginWrite(now) {
			continue
		}
		return th.writes
	}
	delays := func(q Place, each ...time.Duration) {
		for _, delay := range each {
			now = now.Add(standingTime / 2)
			th.Note(q, delay, now)
		}
	}
	for range inProgress {
		th.BeginWrite(now)
	}
	delays(AfterIndex, time.Minute, quick, slow, slow, quick, slow, slow, quick)
	storetest.Equal(t, "room after a pause and some bursts", room(), 2*mostWrites)

	delays(AfterIndex, slow, slow)
	th.Note(InSockets, quick, now) // says nothing of the other queue
	delays(AfterIndex, slow)
	storetest.Equal(t, "room once a queue stands", room(), inProgress/2)
	delays(AfterIndex, slow, slow)
	storetest.Equal(t, "room while it still stands", room(), inProgress/4)
	delays(AfterIndex, slow, slow, slow, slow, slow, slow, slow, slow)
	storetest.Equal(t, "room if it stands for long", room(), mildWrites/2)
	delays(AfterIndex, time.Second, time.Second, time.Second, time.Second)
	storetest.Equal(t, "least room", room(), leastWrites)

	now = now.Add(2 * standingTime)
	storetest.Equal(t, "room just after", room(), leastWrites+leastWrites/4)
	now = now.Add(4 * time.Second)
	storetest.Equal(t, "room in the end", room(), 2*mostWrites)
}

func TestRefusalsAreKeptBackOnlySoonAfterTheSocketsWereSlow(t *testing.T) {
	var th Throttle
	now := time.Now()
	expect := func(when string, age, want time.Duration) {
		t.Helper()
		if got := th.RefusalPause(now.Add(-age), now); got != want {
			t.Errorf("%s: a pause of %v, want %v", when, got, want)
		}
	}
	th.Note(InSockets, SlowDelay, now)
	th.Note(AfterIndex, 2*SlowDelay, now)
	expect("with time to spare", 0, 0)
	th.Note(InSockets, 2*SlowDelay, now)
	expect("a new read", 0, refusalDelay)
	expect("a read that has waited", 220*time.Millisecond, 0)
	now = now.Add(2 * shortFor)
	expect("later", 0, 0)
}

func TestOnlyLastingSlowLapsCountAsAWaitInTheSockets(t *testing.T) {
	const slow, pause = 4 * SlowDelay, time.Minute
	var th Throttle
	now := time.Now()
	for _, step := range []struct{ lap, want time.Duration }{{0, 0}, {pause, 0}, {slow, slow}, {2 * slow, slow}, {0, 0}, {slow, 0}, {slow, slow}} {
		now = now.Add(step.lap)
		th.Note(InSockets, step.lap, now)
		storetest.Equal(t, "the delay after a lap of "+step.lap.String(), th.SocketDelay(now), step.want)
	}
	storetest.Equal(t, "the delay after a quiet time", th.SocketDelay(now.Add(2*shortFor)), 0)
}

func TestALateGreetingCountsAsAWaitOfTheReadsThatFollowIt(t *testing.T) {
	const held = 7 * SlowDelay
	var th Throttle
	now := time.Now()
	th.NoteHeld(held, now)
	storetest.Equal(t, "the delay just after it", th.SocketDelay(now.Add(heldFor/2)), held)
	storetest.Equal(t, "the pause before a refusal", th.RefusalPause(now, now), 0)
	storetest.Equal(t, "the delay later", th.SocketDelay(now.Add(2*heldFor)), 0)
}

func TestWritesKeepALeastShareOfTheCallsWhileAQueueStands(t *testing.T) {
	for delay, want := range map[time.Duration]int{2 * SlowDelay: 100, 2 * sharedDelay: 25, time.Minute: 0} {
		var th Throttle
		now := time.Now()
		th.NoteCalls(1e6) // calm saves nothing up
		for range 4 {
			now = now.Add(standingTime)
			th.Note(InSockets, delay, now)
		}
		passing := func() (n int) {
			for th.BeginWrite(now) {
				n++
			}
			return n
		}
		storetest.Equal(t, "writes within the limit", passing(), th.limit)
		th.NoteCalls(100 * callsPerWrite)
		storetest.Equal(t, "writes beside other calls, at a delay of "+delay.String(), passing(), want)
	}
}

func TestTheLimitDoesNotGrowDuringALongLap(t *testing.T) {
	const lap = time.Second
	var th Throttle
	now := time.Now()
	for range 10 {
		for range lap / standingTime {
			now = now.Add(standingTime)
			for i := 0; i < 1000 && th.BeginWrite(now); i++ {
			}
		}
		th.Note(InSockets, lap, now)
		th.writes = 0
	}
	storetest.Equal(t, "the limit", th.limit < mildWrites, true)
	th.Note(InSockets, 0, now)
	th.BeginWrite(now.Add(4 * time.Second))
	storetest.Equal(t, "the limit after a calm", th.limit, 0)
}

func TestReadsThatAPeerAnswersMayWaitLongerAfterTheirIndex(t *testing.T) {
	before := time.Now()
	now := before.Add(time.Second)
	for _, c := range []struct {
		place       Place
		delay       time.Duration
		here, there Delay
	}{
		{AfterIndex, noticedDelay, NoDelay, NoDelay}, {AfterIndex, 2 * noticedDelay, NoticedDelay, NoDelay},
		{AfterIndex, 3 * noticedDelay, LongDelay, NoticedDelay}, {AfterIndex, 5 * noticedDelay, LongDelay, LongDelay},
		{InSockets, 2 * noticedDelay, NoticedDelay, NoticedDelay}, {InSockets, 3 * noticedDelay, LongDelay, LongDelay},
		{OnLinks, 3 * noticedDelay, NoDelay, NoDelay},
	} {
		var throttle Throttle
		throttle.Note(AfterIndex, 0, now) // there are reads
		throttle.Note(c.place, c.delay, now)
		if throttle.DelaySince(before, false) != c.here || throttle.DelaySince(before, true) != c.there {
			t.Errorf("%+v is judged wrongly", c)
		}
		if throttle.DelaySince(now, false) != NoDelay {
			t.Errorf("%+v still counts afterwards", c)
		}
	}
}
