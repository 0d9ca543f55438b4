// Package dataset defines a fleet's keys and values. A value proves which key
// and which write it belongs to, so any process can check any reply without
// remembering what was written.
package dataset

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/memory"
)

// Prefix holds every key that a benchmark touches.
const Prefix = "/bench/"

const (
	configPrefix = Prefix + "config/"
	keyBytes     = len(configPrefix + "1234567/1234567/1234567")
)

// Value sizes are log-normal: most are under a kilobyte, one in a hundred is
// over 11 KB.
const (
	smallestValue = 100
	medianValue   = 700
	largestValue  = 48_000
	sizeSpread    = 1.2
	// MeanValueBytes follows from the four above.
	MeanValueBytes = 1430
	// Small values are spread evenly from half of this to one and a half times it.
	meanSmallBytes = 500
)

const (
	// stampBytes is a value's header: key, serial and time, in hexadecimal.
	stampBytes = 3 * 16
	// corpusBytes is far more than a compressor's window, so that values
	// seldom repeat each other within one.
	corpusBytes = 32 << 20
	// Past fetchedAhead bytes of a text, the processor reads ahead by itself.
	fetchedAhead = 1 << 10
)

// Dataset is a fleet's configuration: groups of the same number of keys, each under a prefix.
type Dataset struct {
	Groups       int
	KeysPerGroup int
	SmallGroups  int // this many, from the first, have small values
	// With Racks, the groups are dealt out among this many prefixes. Keys' numbers then follow their order only within a group.
	Racks int
}

// OfSize is the dataset whose values come to about that many bytes.
func OfSize(groups, smallGroups int, size int64) Dataset {
	d := Dataset{Groups: groups, SmallGroups: smallGroups}
	d.KeysPerGroup = max(1, int(math.Round(float64(size)/float64(d.MeanBytes())/float64(groups))))
	return d
}

// MeanBytes is the mean size of a value.
func (d Dataset) MeanBytes() int {
	return (d.SmallGroups*meanSmallBytes + (d.Groups-d.SmallGroups)*MeanValueBytes) / d.Groups
}

// Small reports whether a key's values are small.
func (d Dataset) Small(id int) bool { return d.SmallGroups > 0 && id < d.SmallGroups*d.KeysPerGroup }

// Keys is how many keys there are. They are numbered from zero, in key order.
func (d Dataset) Keys() int { return d.Groups * d.KeysPerGroup }

// Key is the name of a key.
func (d Dataset) Key(id int) []byte { return d.appendKey(make([]byte, 0, keyBytes), id) }

// IsKey reports whether that is the name of the key.
func (d Dataset) IsKey(name []byte, id int) bool {
	var buffer [keyBytes]byte
	return bytes.Equal(name, d.appendKey(buffer[:0], id))
}

func (d Dataset) appendKey(text []byte, id int) []byte {
	return appendPadded(d.appendGroup(text, id/d.KeysPerGroup), id%d.KeysPerGroup)
}

func (d Dataset) appendGroup(text []byte, group int) []byte {
	text = append(text, configPrefix...)
	if d.Racks > 0 {
		text = append(appendPadded(text, group%d.Racks), '/')
	}
	return append(appendPadded(text, group), '/')
}

// Span is the range that holds count groups, from the first. For one group, or all, it is a prefix.
func (d Dataset) Span(first, count int) (key, end []byte) {
	key = []byte(configPrefix)
	switch count {
	case 1:
		key = d.appendGroup(nil, first)
	case d.Groups:
	default:
		return appendPadded(key, first), appendPadded([]byte(configPrefix), first+count)
	}
	end = bytes.Clone(key)
	end[len(end)-1]++
	return key, end
}

func appendPadded(text []byte, number int) []byte {
	text = append(text, "0000000"...)
	for i := len(text) - 1; number > 0; i, number = i-1, number/10 {
		text[i] += byte(number % 10)
	}
	return text
}

// Stamp is what a value says of itself.
type Stamp struct {
	Key    int
	Serial uint64    // tells the writes of a key apart; zero in loaded data
	Due    time.Time // when the write was due to be sent
	Small  bool      // not written out: the rest of the value shows it
}

// Value is the one value that has this stamp.
func (s Stamp) Value() []byte {
	var raw [stampBytes / 2]byte
	binary.BigEndian.PutUint64(raw[0:], uint64(s.Key))
	binary.BigEndian.PutUint64(raw[8:], s.Serial)
	binary.BigEndian.PutUint64(raw[16:], uint64(s.Due.UnixMicro()))
	body := s.body()
	return append(hex.AppendEncode(make([]byte, 0, stampBytes+len(body)), raw[:]), body...)
}

func (s Stamp) body() []byte {
	if s.Small { // with no rand.Rand, which would be allocated
		random := rand.NewPCG(uint64(s.Key), s.Serial)
		size, _ := bits.Mul64(random.Uint64(), meanSmallBytes)
		return Text(^random.Uint64(), meanSmallBytes/2+int(size)-stampBytes)
	}
	random := rand.New(rand.NewPCG(uint64(s.Key), s.Serial))
	size := int(medianValue * math.Exp(sizeSpread*random.NormFloat64()))
	return Text(random.Uint64(), min(max(size, smallestValue), largestValue)-stampBytes)
}

// Check reads the stamp of a value, and fails unless every other byte is as
// the stamp says.
func Check(value []byte) (Stamp, error) {
	var c Claim
	c.Read(value)
	return c.Check()
}

// A Claim is Check in two steps, between which the text that the value should have comes from memory.
type Claim struct {
	stamp       Stamp
	value, body []byte
	err         error
}

// Read takes a value, which must last until Check.
func (c *Claim) Read(value []byte) {
	var raw [stampBytes / 2]byte
	if c.value, c.err = value, nil; len(value) < stampBytes {
		c.err = fmt.Errorf("a value of only %d bytes", len(value))
		return
	}
	if _, err := hex.Decode(raw[:], value[:stampBytes]); err != nil {
		c.err = fmt.Errorf("a value with a broken stamp: %w", err)
		return
	}
	c.stamp = Stamp{
		Key:    int(binary.BigEndian.Uint64(raw[0:])),
		Serial: binary.BigEndian.Uint64(raw[8:]),
		Due:    time.UnixMicro(int64(binary.BigEndian.Uint64(raw[16:]))),
		Small:  true,
	}
	if c.body = c.stamp.body(); stampBytes+len(c.body) != len(value) {
		c.stamp.Small = false
		c.body = c.stamp.body()
	}
	memory.PrefetchBytes(c.body[:min(len(c.body), fetchedAhead)])
}

// Check is the second step.
func (c *Claim) Check() (Stamp, error) {
	if c.err != nil {
		return Stamp{}, c.err
	}
	s, body := c.stamp, c.value[stampBytes:]
	if bytes.Equal(body, c.body) {
		return s, nil
	}
	if s.Small = false; bytes.Equal(body, s.body()) { // it has a small value's size by chance
		return s, nil
	}
	return s, fmt.Errorf("a value of %d bytes that nobody wrote", len(c.value))
}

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
