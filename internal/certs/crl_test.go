package certs

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/certs/certstest"
)

func sampleList(t testing.TB) []byte {
	authority := certstest.Authority(t, "authority")
	text, err := os.ReadFile(authority.Revoke(t, authority.Issue(t, "one"), authority.Issue(t, "two")))
	if err != nil {
		t.Fatal(err)
	}
	block, _ := pem.Decode(text)
	return block.Bytes
}

func TestListThatIsCutShortIsRefused(t *testing.T) {
	der := sampleList(t)
	for size := range len(der) {
		if readRevocationList(der[:size], revocations{}.add) == nil {
			t.Fatalf("%d of %d bytes passed for a list", size, len(der))
		}
	}
	if readRevocationList(certstest.Authority(t, "authority").Leaf.Raw, revocations{}.add) == nil {
		t.Error("a certificate passed for a list")
	}
}

func FuzzListHasTheEntriesThatX509Finds(f *testing.F) {
	f.Add(sampleList(f))
	f.Fuzz(func(t *testing.T, der []byte) {
		var got, want []serialNumber
		err := readRevocationList(der, func(_ issuerName, serial serialNumber) { got = append(got, serial) })
		list, judgeErr := x509.ParseRevocationList(der)
		if err != nil || judgeErr != nil {
			return
		}
		for _, entry := range list.RevokedCertificateEntries {
			want = append(want, serialOf(entry.SerialNumber))
		}
		if !slices.Equal(got, want) {
			t.Errorf("read %x, want %x", got, want)
		}
	})
}
