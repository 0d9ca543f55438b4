package epoch

import (
	"fmt"
	"testing"
)

// written returns the history of one epoch, with a committed entry for each letter.
func written(entries string) History {
	h := Entry(1, 2, 72)
	h.Digests = DigestAt(1, 0)
	for _, letter := range []byte(entries) {
		h.Last++
		h.Committed, h.Digests = h.Last, h.Digests.Add(h.Last, []byte{letter})
	}
	return h
}

func TestDigestsShowAForkWithinAnEpoch(t *testing.T) {
	own := written("abcde")
	for entries, want := range map[string]Relation{
		"abcde": Equal, "abc": Behind, "abcdef": Ahead,
		"abx": Forked, "xbcde": Forked, "bacd": Forked,
		"xbcdef": Ahead, // only the longer log can tell
	} {
		told, err := Decode(written(entries).Append(nil))
		if got := Compare(own, told); err != nil || got != want {
			t.Errorf("%s: got %v and %v, want %v", entries, got, err, want)
		}
	}
}

func TestAReadIndexOfALeaderThatLostEntriesConfirmsNothing(t *testing.T) {
	for _, c := range []struct {
		leader string
		index  uint64
		want   bool
	}{{"abcde", 4, true}, {"abcde", 6, true}, {"axcde", 4, false}, {"a", 2, false}} {
		if got := Confirms(written("abc"), written(c.leader).DigestedAt(c.index), c.index); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestReplacingAnEntryChangesNoCopyOfTheDigests(t *testing.T) {
	before := written("abcd")
	after := before.Through(3)
	after.Digests = before.Digests.Add(3, []byte("x"))
	if Compare(before, written("ab")) != Behind || Compare(after, written("ax")) != Equal {
		t.Errorf("got %v and then %v", before, after)
	}
}

func BenchmarkFingerprint(b *testing.B) {
	for _, size := range []int{100, 1000, 4000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			data := make([]byte, size)
			for b.Loop() {
				Fingerprint(7, data)
			}
		})
	}
}
