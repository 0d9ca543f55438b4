//go:build faults || external

package scenarios

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// checkFlags runs `swapline serve --check`, and returns its refusal.
func checkFlags(t *testing.T, flags ...string) error {
	t.Helper()
	output, err := exec.Command(clustertest.Binary(t), append([]string{"serve", "--check"}, flags...)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// servingFlags are those of a replica that shows this certificate to clients.
func servingFlags(p certstest.Pair, more ...string) []string {
	return append([]string{"--listen-client-urls=https://127.0.0.1:2379", "--cert-file=" + p.CertFile, "--key-file=" + p.KeyFile}, more...)
}

func TestChainThatIsCutShortIsNotLoaded(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 1})
	root := certstest.Authority(t, "root")
	server := root.Issue(t, "intermediate").Issue(t, "server")
	spare, err := s.SpareURL()
	s.must(err)
	address := strings.TrimPrefix(spare, "http://")
	s.must(s.Node(0).StartWith([]string{"--listen-metrics-urls=https://" + address, "--cert-file=" + server.CertFile, "--key-file=" + server.KeyFile}, nil))
	config := root.Issue(t, "client").Trusting(root)
	connect := func() error {
		conn, err := tls.Dial("tcp", address, config)
		if err == nil {
			_ = conn.Close()
		}
		return err
	}
	s.eventually("a client connects", connect)

	chain, err := os.ReadFile(server.CertFile)
	s.must(err)
	s.must(os.WriteFile(server.CertFile, chain[:len(chain)-100], 0o600))
	s.must(connect())
}

func TestRevocationListOfVersionOneIsLoaded(t *testing.T) {
	t.Parallel()
	authority := certstest.Authority(t, "authority")
	check := func(list string) error {
		return checkFlags(t, servingFlags(authority.Issue(t, "server"), "--trusted-ca-file="+authority.CertFile, "--client-crl-file="+list)...)
	}
	type entry struct {
		Serial *big.Int
		At     time.Time
	}
	now := time.Now().UTC()
	ecdsaWithSHA256 := pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 2, 840, 10045, 4, 3, 2}}
	// It has no version field, as `openssl ca -gencrl` writes it unless it numbers its lists.
	body, bodyErr := asn1.Marshal(struct {
		Algorithm  pkix.AlgorithmIdentifier
		Issuer     asn1.RawValue
		This, Next time.Time
		Revoked    []entry
	}{ecdsaWithSHA256, asn1.RawValue{FullBytes: authority.Leaf.RawSubject}, now, now.Add(time.Hour), []entry{{big.NewInt(7), now}}})
	digest := sha256.Sum256(body)
	signature, signErr := authority.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	list, listErr := asn1.Marshal([]any{asn1.RawValue{FullBytes: body}, ecdsaWithSHA256, asn1.BitString{Bytes: signature, BitLength: 8 * len(signature)}})
	path := filepath.Join(t.TempDir(), "list.der")
	if err := errors.Join(bodyErr, signErr, listErr, os.WriteFile(path, list, 0o600), check(authority.Revoke(t))); err != nil {
		t.Fatal(err)
	}
	if err := check(path); err != nil {
		t.Error(err)
	}
}

func TestVersionsAndSuitesWithNoEffectAreRefused(t *testing.T) {
	t.Parallel()
	const suite, newest = "--cipher-suites=TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384", "--tls-min-version=TLS1.3"
	server := certstest.Authority(t, "server")
	if err := errors.Join(checkFlags(t, servingFlags(server, suite)...), checkFlags(t, servingFlags(server, newest)...)); err != nil {
		t.Fatal(err)
	}
	for name, flags := range map[string][]string{
		"a version without TLS":         {newest},
		"a suite without TLS":           {suite},
		"a suite of 1.2 under only 1.3": servingFlags(server, newest, suite),
		"a suite of 1.3":                servingFlags(server, "--cipher-suites=TLS_AES_256_GCM_SHA384"),
	} {
		if checkFlags(t, flags...) == nil {
			t.Errorf("%s passes the check", name)
		}
	}
}
