package dataset

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/swapline/swapline/internal/memory"
)

// Values says how one version of a key resembles the next. That decides what a store can gain by compression.
type Values string

const (
	// Unrelated values are text, with a new size and a new content at each write. The zero value means this too.
	Unrelated Values = "unrelated"
	// Real values are text. A write changes about 30 B of a small value, and a tenth of any other.
	Real Values = "real"
	// Encrypted values have the sizes of real ones, and neither compress nor repeat.
	Encrypted Values = "encrypted"
)

// The sizes of ordinary values are log-normal: most are under a kilobyte, and one in a hundred is over 11 KB.
const (
	smallestValue = 100
	medianValue   = 700
	largestValue  = 48_000
	sizeSpread    = 1.2
	// MeanValueBytes follows from the four above.
	MeanValueBytes = 1430
)

// Small and cold values are spread evenly from half of their mean to one and a half times it.
const (
	defaultSmallBytes = 500
	meanColdBytes     = 460
)

// Large objects are Pods, and now and then a Node.
const (
	podBytes       = 15_000
	nodeBytes      = 55_000
	nodeOneIn      = 8
	meanLargeBytes = ((nodeOneIn-1)*podBytes + nodeBytes) / nodeOneIn
)

const (
	// stampBytes is a value's header: key, serial and time, in hexadecimal. A write changes about 22 of them.
	stampBytes = 3 * 16
	// smallChange is what a write changes of a small real value, beside the stamp.
	smallChange = 8
	// Past fetchedAhead bytes of a text, the processor reads ahead by itself.
	fetchedAhead = 1 << 10
)

// Stamp is what a value says of itself.
type Stamp struct {
	Key    int
	Serial uint64    // tells the writes of a key apart; zero in loaded data
	Due    time.Time // when the write was due to be sent
}

// Value is the unrelated value of ordinary size that has this stamp.
func (s Stamp) Value() []byte { return new(Dataset).Value(s) }

// Check reads the stamp of a value from Stamp.Value, and fails unless every other byte is as the stamp says.
func Check(value []byte) (Stamp, error) {
	var c Claim
	c.Read(new(Dataset), value)
	return c.Check()
}

// Value is the one value that has this stamp.
func (d *Dataset) Value(s Stamp) []byte {
	var raw [stampBytes / 2]byte
	binary.BigEndian.PutUint64(raw[0:], uint64(s.Key))
	binary.BigEndian.PutUint64(raw[8:], s.Serial)
	binary.BigEndian.PutUint64(raw[16:], uint64(s.Due.UnixMicro()))
	b := d.body(s)
	value := make([]byte, stampBytes+b.size())
	hex.Encode(value, raw[:])
	rest := value[stampBytes:]
	copy(rest, b.head)
	b.noise.fill(rest[len(b.head):][:b.noiseBytes])
	copy(rest[len(b.head)+b.noiseBytes:], b.tail)
	return value
}

// body is what follows a stamp: some text, some noise, and more text. Any of them may be empty.
type body struct {
	head, tail []byte
	noise      noise
	noiseBytes int
}

func (b *body) size() int { return len(b.head) + b.noiseBytes + len(b.tail) }

func (b *body) matches(got []byte) bool {
	if len(got) != b.size() {
		return false
	}
	tailAt := len(b.head) + b.noiseBytes
	return bytes.Equal(got[:len(b.head)], b.head) &&
		b.noise.matches(got[len(b.head):tailAt]) &&
		bytes.Equal(got[tailAt:], b.tail)
}

func (d *Dataset) body(s Stamp) body {
	if d.Values != Real && d.Values != Encrypted {
		size, place := d.draw(s.Key, s.Serial)
		return body{head: Text(place, size)}
	}
	size, place := d.draw(s.Key, 0)
	b := body{noise: noise(rand.NewPCG(uint64(s.Key), s.Serial).Uint64()), noiseBytes: size}
	if d.Values == Encrypted {
		return b
	}
	b.noiseBytes = size / 10
	if d.small(s.Key) {
		b.noiseBytes = smallChange
	}
	text := Text(place, size-b.noiseBytes)
	b.head, b.tail = text[:len(text)/2], text[len(text)/2:]
	return b
}

// draw gives the size of a body, and the seed of its text.
func (d *Dataset) draw(key int, serial uint64) (size int, place uint64) {
	var mean uint64
	switch {
	case d.small(key):
		mean = uint64(d.smallBytes())
	case d.cold(key):
		mean = meanColdBytes
	case d.LargeObjects && key%nodeOneIn == 0:
		return nodeBytes - stampBytes, rand.NewPCG(uint64(key), serial).Uint64()
	case d.LargeObjects:
		return podBytes - stampBytes, rand.NewPCG(uint64(key), serial).Uint64()
	default:
		random := rand.New(rand.NewPCG(uint64(key), serial))
		size = int(medianValue * math.Exp(sizeSpread*random.NormFloat64()))
		return min(max(size, smallestValue), largestValue) - stampBytes, random.Uint64()
	}
	random := rand.NewPCG(uint64(key), serial) // with no rand.Rand, which would be allocated
	extra, _ := bits.Mul64(random.Uint64(), mean)
	return int(mean/2+extra) - stampBytes, ^random.Uint64()
}

func (d *Dataset) smallBytes() int { return cmp.Or(d.SmallBytes, defaultSmallBytes) }

func (d *Dataset) objectBytes() int {
	if d.LargeObjects {
		return meanLargeBytes
	}
	return MeanValueBytes
}

// A Claim checks a value in two steps, between which the text that the value should have comes from memory.
type Claim struct {
	stamp Stamp
	value []byte
	body  body
	err   error
}

// Read takes a value, which must last until Check.
func (c *Claim) Read(d *Dataset, value []byte) {
	c.value, c.err = value, nil
	if len(value) < stampBytes {
		c.err = fmt.Errorf("a value of only %d bytes", len(value))
		return
	}
	var raw [stampBytes / 2]byte
	if _, err := hex.Decode(raw[:], value[:stampBytes]); err != nil {
		c.err = fmt.Errorf("a value with a broken stamp: %w", err)
		return
	}
	c.stamp = Stamp{
		Key:    int(binary.BigEndian.Uint64(raw[0:])),
		Serial: binary.BigEndian.Uint64(raw[8:]),
		Due:    time.UnixMicro(int64(binary.BigEndian.Uint64(raw[16:]))),
	}
	c.body = d.body(c.stamp)
	text := c.body.head[:cap(c.body.head)] // the tail follows the head in memory
	memory.PrefetchBytes(text[:min(len(text), fetchedAhead)])
}

// Check returns the stamp, and fails unless every other byte is as the stamp says.
func (c *Claim) Check() (Stamp, error) {
	if c.err != nil {
		return Stamp{}, c.err
	}
	if !c.body.matches(c.value[stampBytes:]) {
		return c.stamp, fmt.Errorf("a value of %d bytes that nobody wrote", len(c.value))
	}
	return c.stamp, nil
}
