package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/difference"
)

// largeObject is about as long as a difference allows. Only its count changes.
func largeObject(count string) string { return letters(1, 30_000) + count + letters(2, 30_000) }

// rewriteLarge returns the bytes of a rewrite in the log, and of its records.
func (n *node) rewriteLarge(value string) (logged, stored int) {
	req := swap(put("k", value), n.modRevision("k"))
	logged, stored = len(n.asRewrite(n.command(Credential{}, req))), n.written(Server, req)
	same(n.t, "the value is right", string(n.get(keys("k", "")).Kvs[0].Value) == value, true)
	return logged, stored
}

func TestAStoredOrLoggedByteStandsForABoundedNumber(t *testing.T) {
	for name, count := range map[string]func(i int) string{
		"that keeps its length": func(i int) string { return fmt.Sprint(1000 + i) },
		"that never changes":    func(int) string { return "" },
		"that shrinks":          func(i int) string { return strings.Repeat(fmt.Sprint(i%10), 100*(40-i)) },
	} {
		n := newNode(t)
		n.do(put("k", largeObject("")))
		for i := range 40 {
			value := largeObject(count(i))
			logged, stored := n.rewriteLarge(value)
			if least := len(value) / difference.MostRatio; logged < least || stored < least {
				t.Fatalf("a value %s has %d bytes, of which %d are logged and %d stored", name, len(value), logged, stored)
			}
		}
	}
}

func TestALargeValueKeepsItsBaseThoughItsLengthVaries(t *testing.T) {
	n := newNode(t)
	n.do(put("k", largeObject("1111111111")), put("k", largeObject("2222222222")))
	for i := range 40 {
		value := largeObject(strings.Repeat(fmt.Sprint(i%10), 10-i%7))
		logged, stored := n.rewriteLarge(value)
		if most := len(value)/difference.MostRatio + 128; logged > most || stored > most {
			t.Fatalf("rewrite %d has %d bytes in the log, and %d in the file", i, logged, stored)
		}
	}
	same(t, "bases", len(n.usedBases()), 1)
}

// Release 6 must have the same records for as long as it may be in the cluster.
func TestADifferenceIsBoundedOnlyFromVersion7(t *testing.T) {
	n := newNodeAt(t, compat.Sixth)
	n.do(put("k", largeObject("1")), put("k", largeObject("2")))
	_, before := n.rewriteLarge(largeObject("3"))

	early := n.command(Server, put("k", largeObject("4")))
	drafts := n.draft(early)
	n.check(n.applyCommand(RaiseVersion(compat.Seventh), true).Err)
	n.check(n.applyDrafted(early, drafts).Err)
	same(t, "bases", len(n.usedBases()), 2)

	_, after := n.rewriteLarge(largeObject("5"))
	if before > 64 || after < 60_000/difference.MostRatio {
		t.Errorf("a rewrite took %d bytes at version 6, and %d at version 7", before, after)
	}
}
