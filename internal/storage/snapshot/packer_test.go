package snapshot

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/swapline/swapline/internal/storage/backend"
)

// Packing and sending overlap, so the slower sets the pace.
func TestPackerWorksAsHardAsPays(t *testing.T) {
	packing := map[kind]time.Duration{packedFrame: time.Millisecond, denseFrame: 3 * time.Millisecond}
	shrinks := map[kind]time.Duration{rawFrame: 1, packedFrame: 2, denseFrame: 3}
	for name, c := range map[string]struct {
		sending     time.Duration // a raw piece
		hungry      bool
		kind        kind
		least, most int // pieces of that kind in 100
	}{
		"a slow link":            {20 * time.Millisecond, true, denseFrame, 99, 100},
		"a slow receiver":        {20 * time.Millisecond, false, packedFrame, 100, 100},
		"a link that S2 fills":   {4 * time.Millisecond, true, denseFrame, 25, 75},
		"a link that outruns it": {800 * time.Microsecond, true, rawFrame, 15, 55},
		"a quick link":           {50 * time.Microsecond, true, rawFrame, 80, 100},
	} {
		var p packer
		p.hungry.Store(c.hungry)
		now, counts := time.Now(), map[kind]int{}
		const rounds = 4000
		for range rounds {
			var packed, sent time.Duration
			for range mostEffort {
				k := p.next()
				packed, sent, counts[k] = packed+packing[k], sent+c.sending/shrinks[k], counts[k]+1
			}
			now = now.Add(max(packed, sent))
			p.note(max(packed-sent, 0), 0, now)
		}
		if percent := 100 * counts[c.kind] / (rounds * mostEffort); percent < c.least || percent > c.most {
			t.Errorf("%s: the pieces were %v", name, counts)
		}
	}
}

func TestPackerIsNotMisledByBursts(t *testing.T) {
	var p packer
	p.hungry.Store(true)
	for now, burst := time.Now(), 0; burst < 40; burst++ {
		now = now.Add(50 * time.Millisecond)
		p.note(20*time.Millisecond, 30*time.Millisecond, now)
	}
	if effort := p.effort.Load(); effort != mostEffort {
		t.Errorf("the effort is %d on a link that is mostly full", effort)
	}
}

func TestEveryKindOfPieceUnpacksWithinItsLimit(t *testing.T) {
	var text []byte
	for rng := rand.NewChaCha8([32]byte{}); len(text) <= backend.MaxPiece; {
		text = append(text, jsonValue(rng)...)
	}
	var u unpacker
	for effort, want := range map[int64]kind{-mostEffort: rawFrame, 0: packedFrame, mostEffort: denseFrame} {
		for _, size := range []int{4096, backend.MaxPiece} {
			var p packer
			p.effort.Store(effort)
			packed, _ := p.pack(frame{rawFrame, 7, text[:size]}, new([]byte))
			if f, err := u.unpack(packed, new([]byte)); err != nil || packed.kind != want || f.offset != 7 || !bytes.Equal(f.body, text[:size]) {
				t.Errorf("%d bytes as kind %d, want %d: %v", size, packed.kind, want, err)
			}
		}
	}
	dense, err := zstd.NewWriter(nil)
	check(t, err)
	for _, tooLong := range []frame{{packedFrame, 0, s2.Encode(nil, text)}, {denseFrame, 0, dense.EncodeAll(text, nil)}} {
		_, err := u.unpack(tooLong, new([]byte))
		expectError(t, err, ErrCorrupt)
	}
}
