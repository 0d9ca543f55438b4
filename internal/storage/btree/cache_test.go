package btree

import (
	"fmt"
	"testing"
)

func TestCacheStaysInItsLimitAndKeepsWhatIsUsed(t *testing.T) {
	const limit, busy = 1 << 20, 20
	c, misses := NewCache(limit), 0
	for n := range uint64(20_000) {
		for _, key := range []cacheKey{{1, n % busy}, {2, n}} {
			if b := c.get(key); b == nil {
				c.put(key, leafBlock, padded(order.AppendUint64(order.AppendUint64(nil, key.file), key.block)))
				misses += int(2 - key.file)
			} else if data := b.bytes(); (cacheKey{order.Uint64(data), order.Uint64(data[8:])}) != key {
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

func TestAgeingDropsUnusedLeavesAndThenTables(t *testing.T) {
	const each = 50
	c, busy := NewCache(64<<20), cacheKey{3, 0}
	for n := range uint64(each) {
		c.put(cacheKey{1, n}, leafBlock, make([]byte, blockSize))
		c.put(cacheKey{2, n}, tableBlock, make([]byte, blockSize))
	}
	size := c.put(busy, leafBlock, make([]byte, blockSize)).size()
	age := func(laps int, keep, wantBlocks int64) {
		t.Helper()
		for range laps {
			if c.Age(keep); c.get(busy) == nil {
				t.Fatal("a leaf that is in use was dropped")
			}
		}
		if c.Size() != wantBlocks*size {
			t.Fatalf("%d blocks are left, and not %d", c.Size()/size, wantBlocks)
		}
	}
	age(2*fullCredit, c.Size(), 2*each+1)
	age(leafCredit+1, 0, each+1)
	if _, leaf := c.find(cacheKey{1, 0}); leaf != nil {
		t.Fatal("a leaf has outlasted a table")
	}
	age(fullCredit, 10*size, 10)
}

func TestIndexFindsExactlyThePagesKeys(t *testing.T) {
	for _, count := range []int{1, 2, 63, 64, 1000, 32768, 65534, 65535} {
		var entries list
		for n := range count {
			entries.add([]byte("prefix/"), fmt.Appendf(nil, "%06d", 2*n), nil, fmt.Append(nil, n))
		}
		b := newBlock(cacheKey{}, bufferBlock, entries.all().appendPage(nil))
		for n := range 2 * count {
			value, found := b.find(hashed(fmt.Appendf(nil, "prefix/%06d", n)))
			if found != (n%2 == 0) || found && string(value) != fmt.Sprint(n/2) {
				t.Fatalf("of %d keys, number %d gives %q and %t", count, n, value, found)
			}
		}
		for _, key := range []string{"", "prefix", "prefiy/000000", "prefix/0000000"} {
			if _, found := b.find(hashed([]byte(key))); found {
				t.Fatalf("among %d keys, %q is found", count, key)
			}
		}
	}
}
