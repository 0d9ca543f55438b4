package peer

import (
	"bytes"
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/compress"
)

func TestOnlyWhatIsWorthItIsPacked(t *testing.T) {
	// The coders' channels must be made outside the bubble.
	Decompress(nil, compress.AppendZstd(nil, make([]byte, 1)))
	synctest.Test(t, func(t *testing.T) {
		var p Compressor
		expect := func(name string, body []byte, want bool) {
			compressed, got := p.Compress([]byte("head"), body)
			if got != want || !got && string(compressed) != "head" || got && !bytes.Equal(Decompress(nil, compressed[len("head"):]), body) {
				t.Errorf("%s: packed %v into %d bytes, want %v", name, got, len(compressed), want)
			}
		}
		noise := make([]byte, 2*LeastCompressed)
		_, _ = rand.Read(noise)
		expect("too little", make([]byte, LeastCompressed-1), false)
		expect("noise", noise, false)
		time.Sleep(time.Second)
		expect("too much", make([]byte, compress.MostZstd+1), false)
		expect("the most", make([]byte, compress.MostZstd), true)
		expect("over the rate", make([]byte, LeastCompressed), false)
	})
}
