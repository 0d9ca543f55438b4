package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/google/go-cmp/cmp"

	"github.com/swapline/swapline/internal/certs/certstest"
)

// parse reads a command line, and a YAML file if there is one.
func parse(t *testing.T, flags, yaml string) (*Settings, *kong.Context, error) {
	t.Helper()
	arguments := strings.Fields("serve " + flags)
	if yaml != "" {
		path := filepath.Join(t.TempDir(), "s.yaml")
		if err := os.WriteFile(path, []byte(yaml), 0o600); err != nil {
			t.Fatal(err)
		}
		arguments = append(arguments, "--config-file", path)
	}
	var commands struct {
		Serve struct {
			Settings `embed:""`
		} `cmd:""`
	}
	parser := kong.Must(&commands, Decimal())
	command, err := parser.Parse(Respell(parser.Model, arguments))
	if err != nil {
		return nil, nil, err
	}
	return &commands.Serve.Settings, command, nil
}

func mustParse(t *testing.T, flags, yaml string) *Settings {
	t.Helper()
	s, _, err := parse(t, flags, yaml)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// kube-apiserver would pass each notification on as a bookmark, to clients that have asked for none.
func TestIdleWatchesGetNoProgressUnaskedByDefault(t *testing.T) {
	if mustParse(t, "", "").IdleWatchProgress || !mustParse(t, "--idle-watch-progress", "").IdleWatchProgress {
		t.Error("it is on by default, or cannot be turned on")
	}
}

func TestDefaultsAreOneReplicaOnLoopback(t *testing.T) {
	s := mustParse(t, "", "")
	if diff := cmp.Diff(map[string][]string{"default": {"http://localhost:2380"}}, s.Voters); diff != "" {
		t.Error(diff)
	}
	if every, _ := s.LogTrim(); s.DataDir != "default.swapline" || s.ListenClientURLs.String() != "http://localhost:2379" ||
		s.EnablePprof || every != 0 || s.PeerExposure(Certificates{}) != nil {
		t.Errorf("got %+v", s)
	}
}

func TestFlagsBeatVariablesWhichBeatTheFile(t *testing.T) {
	t.Setenv("SWAPLINE_NAME", "variable")
	t.Setenv("SWAPLINE_DATA_DIR", "variable")
	t.Setenv("SWAPLINE_LISTEN_CLIENT_URLS", "http://127.0.0.1:1")
	s := mustParse(t, "--name flag", "name: file\ndata-dir: file\ninitial-cluster-token: 007\nlisten-client-urls: http://127.0.0.1:2")
	got := []string{s.Name, s.DataDir, s.InitialClusterToken, s.ListenClientURLs.String()}
	if want := []string{"flag", "variable", "007", "http://127.0.0.1:1"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAFileInEtcdsStyleEqualsItsFlags(t *testing.T) {
	fromFile := mustParse(t, "", "\ufeff"+strings.ReplaceAll(`---
name: 'b'
wal-dir:
listen-client-urls: [https://10.0.0.2:2379, "http://localhost:2379/"]
listen-peer-urls: https://0.0.0.0:2380
initial-cluster: >
  a=https://10.0.0.1:2380,
  b=https://10.0.0.2:2380
watch-progress-notify-interval: 5000000000
corrupt-check-time: 1h
auto-compaction-retention: 2
snapshot-catchup-entries: 0
client-transport-security:
  cert-file: &cert c.pem
  key-file: c.key
  trusted-ca-file: ca.pem
  client-cert-auth: true
peer-transport-security:
  cert-file: *cert
  key-file: p.key
  trusted-ca-file: ca.pem
  allowed-cn:
    - a
    - b
`, "\n", "\r\n"))
	fromFlags := mustParse(t, `--name b --listen-client-urls https://10.0.0.2:2379,http://localhost:2379
		--listen-peer-urls=https://0.0.0.0:2380 --initial-cluster a=https://10.0.0.1:2380,b=https://10.0.0.2:2380
		--watch-progress-notify-interval 5s --corrupt-check-time 1h --auto-compaction-retention 2 --snapshot-catchup-entries 0
		--cert-file c.pem --key-file c.key --trusted-ca-file ca.pem --client-cert-auth=true
		--peer-cert-file c.pem --peer-key-file p.key --peer-trusted-ca-file ca.pem --peer-cert-allowed-cn a,b`, "")
	fromFile.ConfigFile, fromFile.InitialCluster, fromFlags.InitialCluster = "", "", ""
	if diff := cmp.Diff(fromFlags, fromFile); diff != "" {
		t.Error(diff)
	}
	every, keep := fromFile.LogTrim()
	if s := fromFile; s.CompactPeriod != 2*time.Hour || s.InitialAdvertisePeerURLs.String() != "https://10.0.0.2:2380" ||
		every == 0 || keep != 0 {
		t.Errorf("got %+v", s)
	}
}

func TestAMistakeNamesItsSetting(t *testing.T) {
	for _, c := range []struct{ flags, yaml, want string }{
		{flags: "--listen-client-urls 127.0.0.1:2379", want: "--listen-client-urls: \"127.0.0.1:2379\" is not a usable URL: write http://"},
		{flags: "--listen-peer-urls http://localhost", want: "not a usable URL"},
		{flags: "--listen-peer-urls http://localhost:99999", want: "not a usable URL"},
		{flags: "--listen-peer-urls http://localhost:1/path", want: "not a usable URL"},
		{flags: "--listen-client-urls http://0.0.0.0:2379", want: "--advertise-client-urls would be http://0.0.0.0:2379"},
		{flags: "--name c --initial-cluster a=http://a:1,b=http://b:1", want: `no entry for --name "c"`},
		{flags: "--initial-cluster http://a:1", want: "write NAME=URL"},
		{flags: "--initial-cluster default=http://a:1,b=http://a:1", want: "appears twice"},
		{flags: "--initial-cluster default=http://a:1 --initial-advertise-peer-urls http://a:2", want: "make them the same"},
		{flags: "--initial-cluster default=http://a:1 --follow http://b:1", want: "--follow and --initial-cluster"},
		{flags: "--region west --follow http://b:1", want: "--region needs --store-id"},
		{flags: "--region w=st --store-id 3f9c1e07b2d84a65", want: "cannot be used"},
		{flags: "--region west --store-id 3f9c1e07b2d84a65 --follow http://b:1 --follow-prefix /a", want: "can never be promoted"},
		{flags: "--region west --store-id 3f9c1e07b2d84a65 --follow http://b:1 --archive /a", want: "no --region"},
		{flags: "--spare --follow http://b:1 --follow-prefix /a", want: "can never vote"},
		{flags: "--spare --follow http://b:1 --archive /a", want: "a voter keeps no archive"},
		{flags: "--spare --spare-after 5ms", want: "such as 5m"},
		{flags: "--election-timeout 200", want: "at least 5 times"},
		{flags: "--heartbeat-interval 4000 --election-timeout 40000", want: "at most 1000"},
		{flags: "--quota-backend-bytes=-1", want: "--quota-backend-bytes is negative"},
		{flags: "--auto-compaction-mode revision --auto-compaction-retention 1h", want: "not a count of revisions"},
		{flags: "--auto-compaction-retention 1d", want: "such as 30m"},
		{flags: "--listen-client-urls https://localhost:1", want: "needs --cert-file and --key-file"},
		{flags: "--cert-file c --key-file k", want: "needs an https URL in --listen-client-urls"},
		{flags: "--peer-client-cert-auth", want: "needs --peer-trusted-ca-file"},
		{flags: "--cipher-suites TLS_RSA_WITH_RC4_128_SHA", want: "unknown or insecure"},
		{flags: "--cipher-suites TLS_NOTHING", want: "is unknown"},
		{flags: "--listen-peer-urls unix://peer:1", want: "only over TCP"},
		{flags: "--listen-peer-urls http://localhost:0", want: "not a usable URL"},
		{flags: "--max-request-bytes 33554432", want: "make it from 1 to 10485760"},
		{flags: "-max-txn-ops 0", want: "--max-txn-ops is 0"},
		{flags: "--migrate-from unix://etcd", want: "--migrate-from takes http"},
		{flags: "--migrate-from http://a:1 --migrate-cacert ca.pem", want: "need an https URL in --migrate-from"},
		{flags: "--migrate-from https://a:1 --migrate-cert c.pem", want: "--migrate-key go together"},
		{flags: "--initial-cluster-state=", want: "--initial-cluster-state must be"},
		{flags: "-store-id=", want: "--store-id"},
		{flags: "-names a", want: "unknown flag --names"},
		{flags: "--wal-dir", want: "--wal-dir"},
		{flags: "--name --data-dir d", want: "--name"},
		{flags: "--config-file /no/such/file", want: "--config-file: open /no/such/file"},
		{yaml: "name: a\ndatadir: b", want: `s.yaml:2: there is no setting "datadir"`},
		{yaml: "name: a\nname: b", want: "s.yaml:2: name is already set on line 1"},
		{yaml: "name: a\n---\nname: b", want: "already set"},
		{yaml: "quota-backend-bytes: 8GB", want: "s.yaml:1: --quota-backend-bytes"},
		{yaml: "log-level: loud", want: "s.yaml:1: --log-level"},
		{yaml: "hold-cluster-version: 4", want: `there is no setting "hold-cluster-version"`},
		{yaml: "follow: http://127.0.0.1:1\nfollow-prefix: /a/, /b/", want: `" /b/" would begin with a space`},
		{yaml: "corrupt-check-time: 5", want: "with its unit"},
		{yaml: "discovery-srv: example", want: "s.yaml:1: etcd's --discovery-srv cannot be ignored"},
		{yaml: "peer-transport-security:\n  auto-tls: true", want: "s.yaml:2: etcd's --peer-auto-tls"},
		{yaml: "name:\n  data-dir: x", want: "check the indentation"},
		{yaml: "# nothing", want: "holds no settings"},
		{yaml: "name=a", want: "s.yaml:1: expected lines of the form"},
		{yaml: "# pasted\nname:\u00a0a\ndata-dir: b", want: "line 2 has a no-break space"},
		{yaml: "name: [", want: "s.yaml: yaml: line 1"},
	} {
		if _, _, err := parse(t, c.flags, c.yaml); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s%s: got %v, want %q", c.flags, c.yaml, err, c.want)
		}
	}
}

func TestNoVariableIsIgnoredInSilence(t *testing.T) {
	t.Setenv("SWAPLINE_DATADIR", "x")
	t.Setenv("SWAPLINE_NAME", "x")
	_, command, err := parse(t, "", "")
	if got := IgnoredVariables(command); err != nil || !slices.Equal(got, []string{"SWAPLINE_DATADIR"}) {
		t.Errorf("got %q, %v", got, err)
	}
	t.Setenv("ETCD_ON_K8S", "yes")
	if got := IgnoredVariables(command); !slices.Equal(got, []string{"SWAPLINE_DATADIR", "ETCD_ON_K8S"}) {
		t.Errorf("got %q", got)
	}
	t.Setenv("SWAPLINE_UNSAFE_NO_FSYNC", "true")
	if got := mustParse(t, "", "").Notices; len(got) != 1 || got[0].Setting != "--unsafe-no-fsync" {
		t.Errorf("got %q", got)
	}
	t.Setenv("ETCD_CLIENT_CERT_AUTH", "true")
	if _, _, err = parse(t, "", ""); err == nil || !strings.Contains(err.Error(), "--client-cert-auth needs") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyALoneReplicaWithoutAPeerURLExpectsNoPeers(t *testing.T) {
	for flags, want := range map[string]bool{
		"": true,
		"--listen-peer-urls http://localhost:2380":                     false,
		"--initial-cluster-state existing":                             false,
		"--follow http://a:2":                                          false,
		"--initial-cluster default=http://localhost:2380,b=http://b:2": false,
	} {
		if got := mustParse(t, flags, "").ExpectsNoPeers(); got != want {
			t.Errorf("with %q: got %v", flags, got)
		}
	}
}

func TestLoopbackIsGuardedUnlessItsUsersAreTrusted(t *testing.T) {
	for flags, want := range map[string]bool{
		"":                                  true,
		"--listen-peer-urls http://[::1]:2": true,
		"--peer-trust-local-users":          false,
		"--initial-advertise-peer-urls http://a:2 --listen-peer-urls http://0.0.0.0:2": false,
	} {
		if got := mustParse(t, flags, "").GuardsLoopback(); got != want {
			t.Errorf("%q: got %t", flags, got)
		}
	}
}

func TestPeerExposure(t *testing.T) {
	clients, peers := certstest.Authority(t, "clients"), certstest.Authority(t, "peers")
	own := peers.Issue(t, "replica")
	const open = " --initial-advertise-peer-urls https://a:2 --listen-peer-urls "
	peerTLS := " --peer-cert-file " + own.CertFile + " --peer-key-file " + own.KeyFile
	mutual := peerTLS + " --peer-trusted-ca-file " + peers.CertFile
	clientsFrom := func(authority certstest.Pair) string {
		return " --listen-client-urls https://a:1 --cert-file " + own.CertFile + " --key-file " + own.KeyFile + " --trusted-ca-file " + authority.CertFile
	}
	for name, c := range map[string]struct {
		flags   string
		exposed bool
	}{
		"loopback":                  {open + "http://127.0.0.2:2,http://[::1]:2", false},
		"every interface":           {open + "http://0.0.0.0:2", true},
		"a host name":               {open + "http://localhost.example:2", true},
		"TLS alone":                 {open + "https://0.0.0.0:2" + peerTLS, true},
		"mutual TLS":                {open + "https://0.0.0.0:2" + mutual, false},
		"mutual TLS and plain":      {open + "https://0.0.0.0:2,http://0.0.0.0:3" + mutual, true},
		"separate authorities":      {open + "https://0.0.0.0:2" + mutual + clientsFrom(clients), false},
		"a shared authority":        {open + "https://0.0.0.0:2" + mutual + clientsFrom(peers), true},
		"an intermediate authority": {open + "https://0.0.0.0:2" + mutual + clientsFrom(peers.Issue(t, "below")), true},
		"shared, with names":        {open + "https://0.0.0.0:2" + mutual + clientsFrom(peers) + " --peer-cert-allowed-cn replica", false},
	} {
		s := mustParse(t, c.flags, "")
		certificates, err := s.OpenCertificates(slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		if err := s.PeerExposure(certificates); (err != nil) != c.exposed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestBlankGuardIsRefusedWhereItWouldMatter(t *testing.T) {
	const (
		peers   = "listen-peer-urls: https://a:2\npeer-transport-security:\n  cert-file: c\n  key-file: k\n"
		clients = "listen-client-urls: https://a:1\nclient-transport-security:\n  cert-file: c\n  key-file: k\n"
		blank   = "  trusted-ca-file:\n"
	)
	expect := func(flags, yaml string, refused bool) {
		t.Helper()
		if _, _, err := parse(t, flags, yaml); (err != nil) != refused || refused && !strings.Contains(err.Error(), "is blank") {
			t.Errorf("%q with %q: %v", flags, yaml, err)
		}
	}
	expect("", peers, false)
	expect("", peers+blank, true)
	expect("", clients+blank, true)
	expect("", peers+"  trusted-ca-file: ca\n  crl-file: ''\n", true)
	expect("--peer-trusted-ca-file=", peers, true)
	expect("--peer-trusted-ca-file=ca", peers+blank, false)
	expect("", clients+blank+"  client-cert-auth: false\n", false)
	expect("", "name: a\npeer-transport-security:\n  cert-file:\n"+blank, false)
	t.Setenv("SWAPLINE_PEER_TRUSTED_CA_FILE", "")
	expect("", peers, true)
}

func TestAnElectionTimeoutCountsAsGivenEvenAtItsDefault(t *testing.T) {
	given := func(flags, yaml string) bool { return mustParse(t, flags, yaml).ElectionTimeoutGiven }
	got := []bool{given("--heartbeat-interval 50", ""), given("--election-timeout 1000", ""), given("", "election-timeout: 1000")}
	t.Setenv("SWAPLINE_ELECTION_TIMEOUT", "1000")
	if got, want := append(got, given("", "")), []bool{false, true, true, true}; !slices.Equal(got, want) {
		t.Errorf("with none, a flag, a file and a variable: got %v, want %v", got, want)
	}
}
