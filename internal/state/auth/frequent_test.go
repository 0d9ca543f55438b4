package auth

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/swapline/swapline/internal/state/schema"
)

func TestACompactPrincipalHasTheSameRights(t *testing.T) {
	spanOf := func(from, to string) schema.Span { return schema.SpanOf([]byte(from), []byte(to)) }
	p := &Principal{
		name: "ann", exists: true, seal: "seal", roles: []string{"a", "b"},
		read:  schema.SpanUnion{{spanOf("", "b"), spanOf("c", "")}, {spanOf("x", "\x00")}},
		write: schema.SpanUnion{{spanOf("m", "n"), spanOf("o", ""), spanOf("p", "")}},
	}
	if c := compact(epoch{}, p); !reflect.DeepEqual(&c.Principal, p) {
		t.Errorf("%+v has become %+v", p, c.Principal)
	}
}

func TestALargePrincipalIsNotCopied(t *testing.T) {
	for name, set := range map[string]schema.SpanSet{
		"many spans": make(schema.SpanSet, mostSpans+1),
		"a long key": {{From: bytes.Repeat([]byte("k"), mostKeyBytes)}},
	} {
		if compact(epoch{}, &Principal{name: "ann", write: schema.SpanUnion{set}}) != nil {
			t.Errorf("one with %s is", name)
		}
	}
}

func TestAFrequentCallerIsForgottenWithItsRights(t *testing.T) {
	table := new(frequentTable)
	at := func(n byte) epoch { return epoch{'f', n} }
	edits.add(at(0), at(1), []Subject{{Name: "ann"}})
	table.put(at(1), &Principal{name: "ann", roles: []string{"a"}})
	edits.add(at(1), at(2), []Subject{{Name: "bob"}})
	if table.get(at(1), "ann") == nil || table.get(at(2), "ann") == nil {
		t.Error("it is forgotten with no change to its rights")
	}
	edits.add(at(2), at(3), []Subject{{Name: "a", Role: true}})
	if table.get(at(0), "ann") != nil || table.get(at(3), "ann") != nil {
		t.Error("it is found in a state with other rights")
	}
}

func TestCallersThatShareASlotAreToldApart(t *testing.T) {
	table := new(frequentTable)
	table.put(epoch{}, &Principal{name: "ann", root: true})
	other := "ann0"
	for i := 1; table.slot(other) != table.slot("ann"); i++ {
		other = fmt.Sprint("ann", i)
	}
	if p := table.get(epoch{}, other); p != nil {
		t.Errorf("%s is taken for %s", other, p.name)
	}
}
