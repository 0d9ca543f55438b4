package fleet

import (
	"slices"
	"testing"
	"time"
)

func TestAShardThatIsBehindSendsRetriesAndNewRequestsInTheirOrder(t *testing.T) {
	s := idleShard(t, 0, 1)
	s.do(func() {
		// With no connection, a read that is sent again is stranded.
		var strandedAtEach []int
		before := time.Now().Add(-time.Hour)
		s.sources = append(s.sources, &source{
			due: before, gap: func() time.Duration { return 2 * time.Hour },
			send: func(time.Time) { strandedAtEach = append(strandedAtEach, len(s.reader.stranded)) },
		})
		reads := []*read{{agent: s.agents[0]}, {agent: s.agents[0]}, {agent: s.agents[0]}}
		s.reader.atOnce.add(reads[0])
		s.reader.afterPause.add(reads[2])
		s.reader.atOnce.add(reads[1])
		s.sendDue(before.Add(150 * time.Minute))
		if !slices.Equal(strandedAtEach, []int{0, len(reads)}) {
			t.Errorf("the requests before and after three retries came after %v of them", strandedAtEach)
		}
		if !slices.IsSortedFunc(s.reader.stranded, func(a, b *read) int { return a.retryAt.Compare(b.retryAt) }) {
			t.Error("the retries were not sent in the order in which they were due")
		}
		s.reader.stranded = nil
	})
}
