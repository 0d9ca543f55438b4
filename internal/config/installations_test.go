package config

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

func TestEtcdsSpellingsMeanTheSame(t *testing.T) {
	want := mustParse(t, "--name a --enable-pprof --watch-progress-notify-interval 5s --snapshot-count 1024", "")
	same := func(s *Settings) {
		t.Helper()
		s.ConfigFile = ""
		if diff := cmp.Diff(want, s); diff != "" {
			t.Error(diff)
		}
	}
	same(mustParse(t, "-name a -enable-pprof -experimental-watch-progress-notify-interval=5s -snapshot-count=01024 --tls-max-version= --corrupt-check-time=0s", ""))
	same(mustParse(t, "", "name: a\nenable-pprof: true\nexperimental-watch-progress-notify-interval: 5000000000\nsnapshot-count: 1024"))
	t.Setenv("ETCD_NAME", "a")
	t.Setenv("ETCD_ENABLE_PPROF", "true")
	t.Setenv("ETCD_EXPERIMENTAL_WATCH_PROGRESS_NOTIFY_INTERVAL", "5s")
	t.Setenv("ETCD_SNAPSHOT_COUNT", "01024")
	same(mustParse(t, "", ""))
	if got := mustParse(t, "", "name: file").Name; got != "file" {
		t.Errorf("etcd's variable beat the file: %q", got)
	}
}

func TestTuningIsNoticedAndDangerIsRefused(t *testing.T) {
	t.Setenv("ETCD_AUTH_TOKEN", "jwt,priv-key=/k.pem,sign-method=RS256,ttl=10m")
	s := mustParse(t, "--max-wals 5 -pre-vote --name a --experimental-initial-corrupt-check=true --auto-tls=false --proxy off --bcrypt-cost 10 --max-txn-ops 128 --max-request-bytes 1572864", "")
	var noticed []string
	for _, notice := range s.Notices {
		noticed = append(noticed, notice.Setting)
	}
	if want := []string{"--auth-token", "--initial-corrupt-check", "--max-wals", "--pre-vote"}; !slices.Equal(noticed, want) ||
		s.Name != "a" || time.Duration(s.AuthTokenTTL)*time.Second != 10*time.Minute {
		t.Errorf("got %q in %+v", noticed, s)
	}
	t.Setenv("ETCD_ROOT_PASSWORD", "off")
	_, _, err := parse(t, "--auto-tls -force-new-cluster --proxy on --bcrypt-cost=12 --enable-v2 --discovery-token secret", "")
	for _, name := range []string{"--auto-tls", "--force-new-cluster", "--proxy", "--bcrypt-cost", "--enable-v2", "--discovery-token", "ETCD_ROOT_PASSWORD"} {
		if err == nil || !strings.Contains(err.Error(), name) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestWaysToWriteAnAddress(t *testing.T) {
	for text, want := range map[string]string{
		"HTTP://Localhost:2379/":                "http://Localhost:2379",
		"http://:2379":                          "http://0.0.0.0:2379",
		"http://127.0.0.1:1,http://127.0.0.1:1": "http://127.0.0.1:1",
		"https://[fe80::1%25eth0]:2379":         "https://[fe80::1%25eth0]:2379",
		"unix:///run/s.sock,unixs://here:2379":  "unix:///run/s.sock,unixs://here:2379",
	} {
		var got URLs
		if err := got.UnmarshalText([]byte(text)); err != nil || got.String() != want {
			t.Errorf("%s: got %s, %v", text, got, err)
		}
	}
	mustParse(t, "--listen-client-urls http://0.0.0.0:1 --advertise-client-urls http://0.0.0.0:1", "")
	s := mustParse(t, "--initial-advertise-peer-urls http://localhost:2 --initial-cluster default=http://127.0.0.1:2", "")
	if got := s.InitialAdvertisePeerURLs.String(); got != "http://127.0.0.1:2" {
		t.Errorf("advertises %s", got)
	}
}

func TestInsecureCipherSuitesAreLeftOut(t *testing.T) {
	s := mustParse(t, "--listen-client-urls https://localhost:1 --cert-file c --key-file k", "cipher-suites: TLS_RSA_WITH_AES_128_GCM_SHA256, TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305, TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,")
	ids, insecure, err := s.cipherSuites()
	if err != nil || len(ids) != 2 || !slices.Equal(insecure, []string{"TLS_RSA_WITH_AES_128_GCM_SHA256"}) {
		t.Errorf("got %x, %q, %v", ids, insecure, err)
	}
}

func TestEtcdsVariablesKeepTheRulesOfFounding(t *testing.T) {
	t.Setenv("ETCD_INITIAL_CLUSTER_STATE", "existing")
	t.Setenv("ETCD_STORE_ID", "3f9c1e07b2d84a65")
	t.Setenv("ETCD_ELECTION_TIMEOUT", "1000")
	if s := mustParse(t, "", ""); s.InitialClusterState != "existing" || s.StoreID != 0x3f9c1e07b2d84a65 || !s.ElectionTimeoutGiven {
		t.Errorf("got %+v", s.Membership)
	}
	t.Setenv("ETCD_STORE_ID", "")
	if _, _, err := parse(t, "", ""); err == nil || !strings.Contains(err.Error(), "--store-id is blank") {
		t.Errorf("got %v", err)
	}
}

func TestNoEmptyStoreStartsBesideEtcdsDefaultDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.Mkdir("default.etcd", 0o700); err != nil {
		t.Fatal(err)
	}
	if _, _, err := parse(t, "", ""); err == nil || !strings.Contains(err.Error(), "beside etcd's default.etcd") {
		t.Errorf("got %v", err)
	}
	mustParse(t, "--data-dir new", "")
}
