package btree

import "testing"

func TestCacheStaysInItsLimitAndKeepsWhatIsUsed(t *testing.T) {
	const limit, busy = 1 << 20, 20
	c, misses := NewCache(limit), 0
	for n := range uint64(20_000) {
		for _, key := range []cacheKey{{1, n % busy}, {2, n}} {
			if data := c.get(key); data == nil {
				c.put(key, order.AppendUint64(order.AppendUint64(make([]byte, 0, blockSize), key.file), key.block))
				misses += int(2 - key.file)
			} else if (cacheKey{order.Uint64(data), order.Uint64(data[8:])}) != key {
				t.Fatalf("%v has another's block", key)
			}
		}
		if c.Size() > limit {
			t.Fatalf("the cache holds %d bytes", c.Size())
		}
	}
	if misses > 20*busy {
		t.Errorf("%d busy blocks were read %d times", busy, misses)
	}
	c.dropFile(1)
	if c.dropFile(2); c.Size() != 0 {
		t.Errorf("an empty cache counts %d bytes", c.Size())
	}
}
