package rpc

import (
	"bytes"
	"encoding/base64"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/net/http2/hpack"
)

func sameField(a, b hpack.HeaderField) bool { return a.Name == b.Name && a.Value == b.Value }

func (t *headerTable) fieldsOf(block []byte, p *parser) ([]hpack.HeaderField, error) {
	p.fields, p.fieldBytes = nil, 0
	err := t.decode(block, p)
	return p.fields, err
}

func TestHeadersSurviveEvictionsAndResizing(t *testing.T) {
	var (
		block   bytes.Buffer
		p       parser
		random  = rand.New(rand.NewPCG(1, 2))
		encoder = hpack.NewEncoder(&block)
		table   = headerTable{limit: defaultTableSize}
		names   = []string{":path", "grpc-timeout", "token", "te", "x-" + strings.Repeat("~", 200)}
	)
	for i := range 20000 {
		if block.Reset(); i%100 == 0 {
			encoder.SetMaxDynamicTableSize(random.Uint32N(defaultTableSize + 1))
		}
		sent := make([]hpack.HeaderField, 1+random.IntN(8))
		for j := range sent {
			value := strings.Repeat(strconv.Itoa(random.IntN(1<<random.IntN(12))), 1<<random.IntN(6)>>1)
			sent[j] = hpack.HeaderField{Name: names[random.IntN(len(names))], Value: value, Sensitive: random.IntN(10) == 0}
			_ = encoder.WriteField(sent[j])
		}
		if got, err := table.fieldsOf(block.Bytes(), &p); err != nil || !slices.EqualFunc(got, sent, sameField) {
			t.Fatalf("block %d: sent %v, and got %v, %v", i, sent, got, err)
		}
		if table.size > table.limit || len(p.texts.known) > mostCommonTexts {
			t.Fatalf("the table has %d bytes of %d, and %d strings are kept", table.size, table.limit, len(p.texts.known))
		}
	}
}

func TestALongValueThatComesAgainIsNotDecodedAgain(t *testing.T) {
	var p parser
	table := headerTable{limit: defaultTableSize}
	send := func(token string) string {
		var block bytes.Buffer
		_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: "token", Value: token})
		got, err := table.fieldsOf(block.Bytes(), &p)
		if err != nil || len(got) != 1 || got[0].Value != token {
			t.Fatalf("sent %q, and got %v, %v", token, got, err)
		}
		return got[0].Value
	}
	token := strings.Repeat("eyJ0", 260)
	if first, second := send(token), send(token); unsafe.StringData(first) != unsafe.StringData(second) {
		t.Error("the value was decoded twice")
	}
	for _, other := range []string{token[:len(token)-1] + "1", token + "0", token[:len(token)-1], "", token} {
		send(other)
	}
}

// FuzzHeaders compares three blocks in a row with what the library makes of them.
func FuzzHeaders(f *testing.F) {
	f.Add(plainHeaders, []byte("\x40\x01a\x01b\xbe\x7e\x81\x1f"), []byte("\x3f\x05\xbe\x10\x00\x00"))
	var p parser
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		ours, theirs := headerTable{limit: defaultTableSize}, hpack.NewDecoder(defaultTableSize, nil)
		for _, block := range [][]byte{first, second, third} {
			got, err := ours.fieldsOf(block, &p)
			want, wantErr := theirs.DecodeFull(block)
			// The two are lenient in different ways about new sizes after a block's start, and about padded numbers.
			disputed := slices.ContainsFunc(block[min(1, len(block)):], func(b byte) bool { return b&0xe0 == 0x20 }) ||
				bytes.Contains(block, []byte("\x80\x80\x80\x80"))
			if (err == nil) != (wantErr == nil) && !disputed {
				t.Fatalf("%q: got %v, want %v", block, err, wantErr)
			}
			if err != nil || wantErr != nil || p.fieldBytes > maxHeaderSize {
				return
			}
			if !slices.EqualFunc(got, want, sameField) {
				t.Fatalf("%q: got %v, want %v", block, got, want)
			}
		}
	})
}

// BenchmarkHeadersWithALongToken decodes calls that each have a new timeout, and a JWT as long as Kubernetes'.
func BenchmarkHeadersWithALongToken(b *testing.B) {
	var block bytes.Buffer
	random := make([]byte, 780)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	token := base64.RawURLEncoding.EncodeToString(random)
	encoder, calls := hpack.NewEncoder(&block), make([][]byte, 5000)
	for i := range calls {
		block.Reset()
		_ = encoder.WriteField(hpack.HeaderField{Name: "grpc-timeout", Value: strconv.Itoa(4990000+i) + "u"})
		_ = encoder.WriteField(hpack.HeaderField{Name: "token", Value: token})
		calls[i] = bytes.Clone(block.Bytes())
	}
	var p parser
	var table headerTable
	for i := 0; b.Loop(); i++ {
		if i%len(calls) == 0 {
			table = headerTable{limit: defaultTableSize}
		}
		p.fields, p.fieldBytes = p.fields[:0], 0
		if err := table.decode(calls[i%len(calls)], &p); err != nil {
			b.Fatal(err)
		}
	}
}
