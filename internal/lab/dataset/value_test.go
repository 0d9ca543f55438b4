package dataset

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
)

// everyKind has a small, an object and a cold group.
func everyKind(values Values) *Dataset {
	return &Dataset{Groups: 3, KeysPerGroup: 4000, SmallGroups: 1, ColdGroups: 1, SmallBytes: 575, Values: values}
}

func TestEachKindOfGroupHasItsStatedMeanSize(t *testing.T) {
	for _, large := range []bool{false, true} {
		d := everyKind(Encrypted)
		d.LargeObjects = large
		for group, one := range []Traffic{{Small: 1}, {Objects: 1}, {Cold: 1}} {
			total := 0
			for i := range d.KeysPerGroup {
				total += len(d.Value(Stamp{Key: group*d.KeysPerGroup + i}))
			}
			mean, want := float64(total)/float64(d.KeysPerGroup), d.Bytes(one)
			if math.Abs(mean/want-1) > 0.05 {
				t.Errorf("group %d has values of %.0f B, want %.0f", group, mean, want)
			}
		}
	}
}

func TestARewriteChangesLittleOfARealValue(t *testing.T) {
	d, now := everyKind(Real), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	changed := func(key int) (count, size int) {
		before := d.Value(Stamp{Key: key, Serial: 0x0123456789abcdef, Due: now})
		after := d.Value(Stamp{Key: key, Serial: 0xfedcba9876543210, Due: now.Add(10 * time.Second)})
		for i := range before {
			if before[i] != after[i] {
				count++
			}
		}
		return count, len(before)
	}
	if count, _ := changed(1); count < 28 || count > 32 {
		t.Errorf("a heartbeat changes %d B", count)
	}
	if count, size := changed(d.KeysPerGroup); count < size/10 || count > size/10+stampBytes {
		t.Errorf("an object changes %d B of %d", count, size)
	}
}

func TestVersionsOfAKeyCompressUnlessTheyAreEncrypted(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	if err != nil {
		t.Fatal(err)
	}
	ratio := func(values Values) float64 {
		var bodies []byte
		for serial := range uint64(1000) {
			value := everyKind(values).Value(Stamp{Key: int(serial % 10), Serial: serial})
			bodies = append(bodies, value[stampBytes:]...)
		}
		return float64(len(encoder.EncodeAll(bodies, nil))) / float64(len(bodies))
	}
	if plain, encrypted := ratio(Real), ratio(Encrypted); plain > 0.1 || encrypted < 1 {
		t.Errorf("real values shrink to %.2f, and encrypted ones to %.2f", plain, encrypted)
	}
}

func TestAClaimNoticesAnyChangeToARealOrEncryptedValue(t *testing.T) {
	const timeFrom = 32
	for _, values := range []Values{Real, Encrypted} {
		d := everyKind(values)
		check := func(value []byte) (Stamp, error) {
			var c Claim
			c.Read(d, value)
			return c.Check()
		}
		for group := range d.Groups {
			stamp := Stamp{Key: group * d.KeysPerGroup, Serial: 99, Due: time.UnixMicro(1234)}
			value := d.Value(stamp)
			if got, err := check(value); err != nil || got != stamp {
				t.Fatalf("%s: Check gives %+v, %v", values, got, err)
			}
			for i := range value {
				changed := bytes.Clone(value)
				changed[i] ^= 1
				if _, err := check(changed); err == nil && (i < timeFrom || i >= stampBytes) {
					t.Errorf("%s: a change of byte %d passes", values, i)
				}
				if _, err := check(value[:i]); err == nil {
					t.Errorf("%s: the first %d bytes pass", values, i)
				}
			}
		}
	}
}

func BenchmarkClaim(b *testing.B) {
	for _, values := range []Values{Unrelated, Real, Encrypted} {
		b.Run(string(values), func(b *testing.B) {
			d := everyKind(values)
			var written [1024][]byte
			for i := range written {
				written[i] = d.Value(Stamp{Key: i, Serial: 1})
			}
			var c Claim
			for i := 0; b.Loop(); i++ {
				c.Read(d, written[i%len(written)])
				if _, err := c.Check(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
