package watch

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"testing"
)

type packingLine struct{ recordedLine }

func (*packingLine) Compresses(int) bool { return true }

func TestExcerptsArePackedOnlyForABorrowerThatUnpacksThem(t *testing.T) {
	f, noise := newFixture(t, 0), make([]byte, excerptBytes)
	_, _ = rand.Read(noise)
	for _, value := range []string{strings.Repeat("v", excerptBytes), string(noise), strings.Repeat("v", largeExcerpt), "short"} {
		f.Do(put("a", value))
	}
	lend := func(unpacks bool) (sent int, events []byte) {
		line, asked := &packingLine{}, request{Want: Want{From: 2}, Unpacks: unpacks}
		encoded, _ := encode(asked)
		if err := newLender(f.Pin).Lender.Lend(context.Background(), line, encoded); err != nil {
			t.Fatal(err)
		}
		sent = len(slices.Concat(line.frames...))
		if err := streamed(line, asked, func(ruling) {}, func(x *excerpt) bool { events = append(events, x.frame().bytes...); return true }); err != nil {
			t.Fatal(err)
		}
		return sent, events
	}
	plain, want := lend(false)
	packed, got := lend(true)
	if !bytes.Equal(got, want) || plain < len(want) || packed > plain-excerptBytes/2 {
		t.Errorf("%d bytes of events took %d, and %d took %d when packed", len(want), plain, len(got), packed)
	}
	if _, err := decompressExcerpt([]byte{compressedMark, 0xff, 0xff, 0xff, 0x7f}); err == nil {
		t.Error("a frame that claims 256 MiB was unpacked")
	}
}
