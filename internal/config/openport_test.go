package config

import (
	"strings"
	"testing"
)

// Promises: access-4.
func TestAPeerPortMayNotBeAWayRoundClientsCertificates(t *testing.T) {
	const (
		clients   = "--listen-client-urls https://a:1 --cert-file c --key-file k"
		certified = clients + " --trusted-ca-file ca"
		plain     = " --listen-peer-urls http://a:2"
		secure    = " --listen-peer-urls https://a:2 --peer-cert-file c --peer-key-file k"
	)
	for _, flags := range []string{certified + plain, certified + secure} {
		if _, _, err := parse(t, flags, ""); err == nil || !strings.Contains(err.Error(), "--peer-trusted-ca-file") {
			t.Errorf("%s: %v", flags, err)
		}
	}
	for flags, open := range map[string]string{
		certified: "",
		certified + secure + " --peer-trusted-ca-file ca": "",
		clients + secure + " --peer-trusted-ca-file ca":   "https://a:1",
		clients + secure: "https://a:1,https://a:2",
	} {
		if got := mustParse(t, flags, "").OpenOffLoopback().String(); got != open {
			t.Errorf("%s leaves %q open, want %q", flags, got, open)
		}
	}
}
