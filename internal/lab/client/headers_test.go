package client

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/net/http2/hpack"
)

func TestHeadersDecodeWhileTheTableChurns(t *testing.T) {
	random, set, decoder := rand.New(rand.NewPCG(1, 1)), fieldSet{}, hpack.NewDecoder(headerTableBytes, nil)
	table := headerTable{limit: headerTableBytes}
	short := 0
	for i := range 20_000 {
		if i >= 18_000 {
			table.shrink(uint32(19_999-i) / 200 * 100)
		}
		n := random.IntN(150)
		want := hpack.HeaderField{Name: "name", Value: fmt.Sprint(n)}
		switch n {
		case 0:
			want = hpack.HeaderField{Name: ":method", Value: "POST"}
		case 1:
			want.Value = strings.Repeat("long", 100)
		}
		encoded := table.appendField(table.appendStart(nil), set.get(want.Name, want.Value))
		if got, err := decoder.DecodeFull(encoded); err != nil || len(got) != 1 || got[0] != want {
			t.Fatalf("%v decodes as %v, %v", want, got, err)
		}
		if len(encoded) <= 2 {
			short++
		}
	}
	if short < 10_000 {
		t.Errorf("only %d fields went as an index", short)
	}
}
