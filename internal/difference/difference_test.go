package difference

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// edited returns a copy of value with some bytes replaced, put in or taken out.
func edited(r *rand.Rand, value []byte, edits int) []byte {
	value = bytes.Clone(value)
	for range edits {
		at := r.IntN(len(value) + 1)
		fresh := text(r, r.IntN(20), 26)
		value = slices.Replace(value, at, min(at+r.IntN(20), len(value)), fresh...)
	}
	return value
}

func text(r *rand.Rand, length, letters int) []byte {
	b := make([]byte, length)
	for i := range b {
		b[i] = 'a' + byte(r.IntN(letters))
	}
	return b
}

func expectRoundTrip(t *testing.T, runs Runs, earlier, value []byte) {
	t.Helper()
	encoded := runs.Append(nil, value)
	got, err := Expand(nil, earlier, encoded)
	if err != nil || !bytes.Equal(got, value) || Length(encoded) != len(value) {
		t.Fatalf("%q and %v give %q, %v; want %q", earlier, runs, got, err, value)
	}
}

func checkPair(t *testing.T, earlier, value []byte) {
	t.Helper()
	runs := Common(nil, earlier, value)
	expectRoundTrip(t, runs, earlier, value)
	runs = runs.Lasting(value)
	expectRoundTrip(t, runs, earlier, value)
	part := runs.Gather(value)
	expectRoundTrip(t, runs, part, value)
	for _, part := range [][]byte{part, earlier} {
		if all, ok := Within(nil, part, value); ok {
			expectRoundTrip(t, all, part, value)
			if all.Bytes() != len(part) {
				t.Fatalf("%v leave out some of %q", all, part)
			}
		}
	}
}

func TestADifferenceGivesTheValueBack(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		earlier := text(r, r.IntN(600), []int{1, 2, 26}[r.IntN(3)])
		checkPair(t, earlier, edited(r, earlier, r.IntN(8)))
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte("the quick brown fox jumps over the lazy dog"), []byte("the quick brown cat jumps over the lazy dog"))
	f.Fuzz(func(t *testing.T, earlier, value []byte) {
		if max(len(earlier), len(value)) <= MostBytes {
			checkPair(t, earlier, value)
		}
	})
}

func FuzzExpand(f *testing.F) {
	f.Add([]byte("abcdef"), []byte{5, 1, 'x', 2, 4})
	f.Add([]byte("abcdef"), []byte{5, 1, 'x', 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1, 4})
	f.Fuzz(func(t *testing.T, earlier, encoded []byte) {
		if value, err := Expand(nil, earlier, encoded); err == nil && len(value) != Length(encoded) {
			t.Fatalf("%d bytes, want %d", len(value), Length(encoded))
		}
	})
}

// Logs and files hold differences, so these must expand alike for ever.
func TestTheFormatStays(t *testing.T) {
	for encoded, want := range map[string]string{
		"\x00":                               "",
		"\x03\x03new":                        "new",
		"\x07\x01x\x02\x03\x00\x01\x02\x01y": "xcdeghy",
	} {
		if got, err := Expand(nil, []byte("abcdefgh"), []byte(encoded)); err != nil || string(got) != want {
			t.Errorf("%q gives %q, %v; want %q", encoded, got, err, want)
		}
	}
	for _, encoded := range []string{"", "\x01", "\x01\x02ab", "\x02\x00\x07\x02", "\x02\x00\x00", "\xff\xff\x7f"} {
		if got, err := Expand(nil, []byte("abcdefgh"), []byte(encoded)); err == nil {
			t.Errorf("%q gives %q", encoded, got)
		}
	}
}

func TestAFewEditsMakeASmallDifference(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	const rounds, edits = 1000, 5
	total := 0
	for range rounds {
		earlier := text(r, 5000, 26)
		value := edited(r, earlier, edits)
		total += len(Common(nil, earlier, value).Append(nil, value))
	}
	if each := total / rounds / edits; each > 20 {
		t.Errorf("an edit of about 10 bytes takes %d", each)
	}
}

// status is like a node's in Kubernetes: parts that repeat, each with a time and a count whose length changes.
func status(second int) []byte {
	var b strings.Builder
	for _, kind := range []string{"MemoryPressure", "DiskPressure", "PIDPressure", "Ready"} {
		fmt.Fprintf(&b, `{"type":%q,"status":"False","lastHeartbeatTime":"2027-01-10T%02d:%02d:%02dZ","beats":%d,`+
			`"lastTransitionTime":"2027-01-10T00:00:00Z","message":"the kubelet has enough of all that it needs"},`,
			kind, second/3600, second/60%60, second%60, second/10)
	}
	return []byte(b.String())
}

func TestWhatLastsOfTwoHeartbeatsIsInThoseOfADay(t *testing.T) {
	second := status(20)
	part := Common(nil, status(10), second).Lasting(second).Gather(second)
	if len(part) < len(second)*2/3 {
		t.Errorf("%d bytes of %d last", len(part), len(second))
	}
	for second := 30; second < 24*3600; second += 10 {
		if _, ok := Within(nil, part, status(second)); !ok {
			t.Fatalf("%s\nis not in\n%s", part, status(second))
		}
	}
}

func TestRandomBytesAreNotPromising(t *testing.T) {
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 900)
	promising := 0
	for range 10_000 {
		_, _ = random.Read(value) // it never fails
		copy(value, "k8s:enc:kms:v2:provider:")
		if Promising(value) {
			promising++
		}
	}
	if promising > 20 || !Promising(status(0)) {
		t.Errorf("%d of 10,000 are; text is: %t", promising, Promising(status(0)))
	}
}

func BenchmarkCommon(b *testing.B) {
	r := rand.New(rand.NewPCG(5, 6))
	for name, pair := range map[string][2][]byte{
		"heartbeat": {status(10), status(20)},
		"unrelated": {text(r, 900, 26), text(r, 900, 26)},
		"hostile":   {text(r, MostBytes, 2), text(r, MostBytes, 2)},
	} {
		b.Run(name, func(b *testing.B) {
			var runs Runs
			for b.Loop() {
				runs = Common(runs[:0], pair[0], pair[1])
			}
		})
	}
}
