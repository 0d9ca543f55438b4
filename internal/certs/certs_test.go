package certs

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/certs/certstest"
)

func open(t *testing.T, own certstest.Pair, files Files) *Store {
	t.Helper()
	files.Cert, files.Key = own.CertFile, own.KeyFile
	s, err := Open(files, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// shake returns the common name that the server showed, and either end's error.
func shake(t *testing.T, server, client *tls.Config) (string, error) {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	served := make(chan error, 1)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			defer conn.Close()
			err = conn.(*tls.Conn).Handshake()
		}
		served <- err
	}()
	conn, err := tls.DialWithDialer(new(net.Dialer), "tcp", listener.Addr().String(), client)
	if err != nil {
		return "", errors.Join(err, <-served)
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].Subject.CommonName, <-served
}

func TestARotationTakesEffectOnlyWhenComplete(t *testing.T) {
	ca := certstest.Authority(t, "ca")
	old, renewed := ca.Issue(t, "old"), ca.Issue(t, "renewed")
	server := open(t, old, Files{}).Server()
	expect := func(want string) {
		t.Helper()
		if got, err := shake(t, server, certstest.Pair{}.Trusting(ca)); got != want || err != nil {
			t.Fatalf("the server showed %q (%v), want %q", got, err, want)
		}
	}
	expect("old")
	certstest.Replace(t, old.CertFile, renewed.CertFile)
	expect("old")
	certstest.Replace(t, old.KeyFile, renewed.KeyFile)
	expect("renewed")
}

func TestAuthoritiesAndRevocationsReloadInBothDirections(t *testing.T) {
	first, second := certstest.Authority(t, "first"), certstest.Authority(t, "second")
	other := second.Issue(t, "other")
	revocations := second.Revoke(t)
	ours := open(t, second.Issue(t, "ours"), Files{Authorities: first.CertFile, Revocations: revocations})
	theirs := open(t, other, Files{Authorities: second.CertFile})
	expect := func(stage string, want bool) {
		t.Helper()
		_, inbound := shake(t, ours.Server(), other.Trusting(second))
		_, outbound := shake(t, theirs.Server(), ours.Client())
		if (inbound == nil) != want || (outbound == nil) != want {
			t.Errorf("%s: inbound %v, outbound %v", stage, inbound, outbound)
		}
	}
	expect("unknown authority", false)
	certstest.Replace(t, first.CertFile, second.CertFile)
	expect("trusted", true)
	certstest.Replace(t, revocations, second.Revoke(t, other))
	expect("revoked", false)
}

func TestCallersNeedACertificateWithAnAllowedName(t *testing.T) {
	ca := certstest.Authority(t, "ca")
	for name, c := range map[string]struct {
		files  Files
		caller certstest.Pair
		want   bool
	}{
		"no certificate":    {Files{}, certstest.Pair{}, false},
		"any name":          {Files{}, ca.Issue(t, "x"), true},
		"allowed name":      {Files{Names: []string{"a", "b"}}, ca.Issue(t, "b"), true},
		"another name":      {Files{Names: []string{"a"}}, ca.Issue(t, "b"), false},
		"self-signed name":  {Files{Names: []string{"a"}}, certstest.Authority(t, "a"), false},
		"allowed host":      {Files{Hosts: []string{"127.0.0.1"}}, ca.Issue(t, "x"), true},
		"host only as a CN": {Files{Hosts: []string{"x"}}, ca.Issue(t, "x"), false},
	} {
		c.files.Authorities = ca.CertFile
		if _, err := shake(t, open(t, ca, c.files).Server(), c.caller.Trusting(ca)); (err == nil) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNoListOrAuthorityInAFileIsPassedOver(t *testing.T) {
	ca, other := certstest.Authority(t, "ca"), certstest.Authority(t, "other")
	read := func(path string) string {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	path := filepath.Join(t.TempDir(), "joined")
	expect := func(what, text string, files Files, want bool) {
		t.Helper()
		files.Cert, files.Key = ca.CertFile, ca.KeyFile
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(files, slog.New(slog.DiscardHandler)); (err == nil) != want || err != nil && !strings.Contains(err.Error(), path) {
			t.Errorf("%s, in %+v: %v", what, files, err)
		}
	}
	lists := [2]string{read(ca.Revoke(t)), read(other.Revoke(t, ca))}
	for parts, files := range map[[2]string]Files{
		lists: {Revocations: path},
		{read(ca.CertFile), read(other.CertFile)}: {Authorities: path},
	} {
		a, b := parts[0], parts[1]
		expect("both whole", a+"a remark\n"+b, files, true)
		expect("Windows line ends", strings.ReplaceAll(a+b, "\n", "\r\n"), files, true)
		expect("one commented out", a+"# "+strings.ReplaceAll(b, "\n", "\n# "), files, true)
		expect("cut short", a+b[:len(b)/2], files, false)
		expect("two joined on one line", strings.TrimSpace(a)+b+a, files, false)
		expect("a byte order mark", "\ufeff"+a+b, files, true)
	}
	block, _ := pem.Decode([]byte(lists[0]))
	expect("DER", string(block.Bytes), Files{Revocations: path}, true)
	expect("two in DER", strings.Repeat(string(block.Bytes), 2), Files{Revocations: path}, false)
}

func TestABadFileIsNamed(t *testing.T) {
	ca, other := certstest.Authority(t, "ca"), certstest.Authority(t, "other")
	for path, files := range map[string]Files{
		other.KeyFile:  {Cert: ca.CertFile, Key: other.KeyFile},
		ca.KeyFile:     {Cert: ca.CertFile, Key: ca.KeyFile, Authorities: ca.KeyFile},
		other.CertFile: {Cert: ca.CertFile, Key: ca.KeyFile, Revocations: other.CertFile},
	} {
		if _, err := Open(files, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("%+v: %v", files, err)
		}
	}
}
