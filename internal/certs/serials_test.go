package certs

import (
	"math/big"
	"testing"
)

func TestALargeSetHasExactlyItsSerialNumbers(t *testing.T) {
	number := func(i int64) serialNumber { return serialOf(new(big.Int).Lsh(big.NewInt(2*i+1), uint(i%1200))) }
	set := serialSet{}
	for i := int64(0); i < 20*serialRuns; i += 2 {
		set.add(number(i))
	}
	for i := range int64(20 * serialRuns) {
		if got := set.has(number(i)); got != (i%2 == 0) {
			t.Fatalf("number %d: listed is %v", i, got)
		}
	}
}
