package dataset

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"sync"
)

// corpusBytes is far more than a compressor's window, so that values
// seldom repeat each other within one.
const corpusBytes = 32 << 20

// Text is a piece of JSON-like text of at most 16 MiB, chosen by the seed. It
// is shared, so it must not be changed.
func Text(seed uint64, size int) []byte {
	start := int(seed % uint64(corpusBytes-size))
	return corpus()[start : start+size : start+size]
}

// corpus mixes field names, which compress, with digests and numbers, which
// do not. It shrinks to about a third, as real configuration does.
var corpus = sync.OnceValue(func() []byte {
	fields := []string{
		"image", "digest", "owner", "zone", "rack", "kernel", "rollout", "checksum", "certificate", "endpoint",
		"max_connections", "memory_limit", "cpu_shares", "restart_policy", "health_check", "generation",
	}
	words := []string{"enabled", "disabled", "canary", "stable", "on-failure", "eu-west-2", "us-east-1", "draining"}
	random := rand.New(rand.NewPCG(1, 1))
	text := make([]byte, 0, corpusBytes+128)
	for len(text) < corpusBytes {
		text = append(append(append(text, '"'), fields[random.IntN(len(fields))]...), `": "`...)
		switch random.IntN(3) {
		case 0:
			text = append(text, words[random.IntN(len(words))]...)
		case 1:
			text = strconv.AppendInt(text, random.Int64N(1<<24), 10)
		default:
			text = strconv.AppendUint(strconv.AppendUint(text, random.Uint64(), 32), random.Uint64(), 32)
		}
		text = append(text, `", `...)
	}
	return text
})

// noise is an endless run of bytes that neither compress nor repeat, as encrypted ones do not.
// It is no cipher: a word takes one multiplication, so that a million events a second can be checked.
type noise uint64

func (n *noise) next() uint64 {
	const step, mask = 0xa0761d6478bd642f, 0xe7037ed1a0b428db // the constants of wyrand
	*n += step
	high, low := bits.Mul64(uint64(*n), uint64(*n)^mask)
	return high ^ low
}

func (n noise) fill(out []byte) {
	for ; len(out) >= 8; out = out[8:] {
		binary.LittleEndian.PutUint64(out, n.next())
	}
	last := n.next()
	for i := range out {
		out[i] = byte(last >> (8 * i))
	}
}

// matches reports whether fill would give those bytes.
func (n noise) matches(got []byte) bool {
	var difference uint64
	for ; len(got) >= 8; got = got[8:] {
		difference |= binary.LittleEndian.Uint64(got) ^ n.next()
	}
	last := n.next()
	for i := range got {
		difference |= uint64(got[i] ^ byte(last>>(8*i)))
	}
	return difference == 0
}
