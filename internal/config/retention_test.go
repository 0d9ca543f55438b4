package config

import "testing"

func TestOnlyAnExplicitRetentionOfZeroKeepsAllHistory(t *testing.T) {
	for _, c := range []struct {
		flags, yaml string
		want        bool
	}{
		{},
		{flags: "--auto-compaction-mode revision"},
		{flags: "--auto-compaction-retention 1h"},
		{flags: "--auto-compaction-retention 0", want: true},
		{flags: "--auto-compaction-retention 0s", want: true},
		{flags: "--auto-compaction-mode revision --auto-compaction-retention 0", want: true},
		{yaml: "auto-compaction-retention: 0", want: true},
		{yaml: `auto-compaction-retention: "0"`, want: true},
	} {
		if got := mustParse(t, c.flags, c.yaml).KeepAllHistory; got != c.want {
			t.Errorf("%q%q: got %v", c.flags, c.yaml, got)
		}
	}
}
