package config

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestALeadingZeroMakesNoOctalNumber(t *testing.T) {
	s := mustParse(t, "--heartbeat-interval 0100 --quota-backend-bytes 01000000000", "election-timeout: 01000\nsnapshot-catchup-entries: 010\n")
	if _, keep := s.LogTrim(); s.HeartbeatInterval != 100 || s.ElectionTimeout != 1000 || s.QuotaBackendBytes != 1e9 || keep != 10 {
		t.Errorf("got %d, %d, %d and %d", s.HeartbeatInterval, s.ElectionTimeout, s.QuotaBackendBytes, keep)
	}
}

func TestATokenTTLOfZeroIsReportedAsTheDefaultThatItMeans(t *testing.T) {
	_, command, err := parse(t, "", "auth-token-ttl: 0\n")
	if err != nil {
		t.Fatal(err)
	}
	if used := Describe(command.Selected().Flags); !strings.Contains(used, "3600") {
		t.Errorf("the check prints:\n%s", used)
	}
}

func TestShortNumbersAreDecimalToo(t *testing.T) {
	var flags struct{ Size uint16 }
	if _, err := kong.Must(&flags, Decimal()).Parse([]string{"--size=0100"}); err != nil || flags.Size != 100 {
		t.Errorf("got %d and %v", flags.Size, err)
	}
}
