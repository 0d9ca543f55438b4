package dataset

import (
	"bytes"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
)

func TestValuesHaveTheStatedSizeAndCompressToAboutAThird(t *testing.T) {
	const count = 20_000
	var all []byte
	for key := range count {
		all = append(all, Stamp{Key: key}.Value()...)
	}
	if mean := float64(len(all)) / count; mean < 0.97*MeanValueBytes || mean > 1.03*MeanValueBytes {
		t.Errorf("the mean value has %.0f bytes, want %d", mean, MeanValueBytes)
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		t.Fatal(err)
	}
	ratio := float64(len(encoder.EncodeAll(all, nil))) / float64(len(all))
	if t.Logf("values compress to %.2f", ratio); ratio < 0.3 || ratio > 0.4 {
		t.Errorf("values compress to %.2f of their size", ratio)
	}
}

func TestCheckNoticesAnyChangeButTheTime(t *testing.T) {
	const timeFrom = 32
	stamp := Stamp{Key: 7, Serial: 99, Due: time.UnixMicro(1234)}
	value := stamp.Value()
	if got, err := Check(value); err != nil || got != stamp {
		t.Fatalf("Check gives %+v, %v", got, err)
	}
	for i := range value {
		changed := bytes.Clone(value)
		changed[i] ^= 1
		if _, err := Check(changed); err == nil && (i < timeFrom || i >= stampBytes) {
			t.Errorf("a change of byte %d passes", i)
		}
		if _, err := Check(value[:i]); err == nil {
			t.Errorf("the first %d bytes pass", i)
		}
	}
}

func TestKeysSortByNumberAndSpansHoldTheirMachines(t *testing.T) {
	d := Dataset{Groups: 12, KeysPerGroup: 11}
	from, end := d.Span(9, 2)
	for id := 1; id < d.Keys(); id++ {
		key, machine := d.Key(id), id/d.KeysPerGroup
		if bytes.Compare(d.Key(id-1), key) >= 0 {
			t.Errorf("%s sorts before the key ahead of it", key)
		}
		if inside := bytes.Compare(key, from) >= 0 && bytes.Compare(key, end) < 0; inside != (machine == 9 || machine == 10) {
			t.Errorf("%s in [%s, %s): %t", key, from, end, inside)
		}
	}
}

func TestARacksGroupsShareItsPrefix(t *testing.T) {
	d := Dataset{Groups: 20, KeysPerGroup: 3, Racks: 4}
	key, end := d.Span(7, 1)
	if name := d.Key(7*3 + 2); string(name) != "/bench/config/0000003/0000007/0000002" || !bytes.HasPrefix(name, key) || bytes.Compare(d.Key(11*3), end) < 0 {
		t.Errorf("the last key of group 7 is %s, and its span is from %s to %s", name, key, end)
	}
}
