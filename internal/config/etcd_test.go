//go:build external

package config

import (
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"github.com/alecthomas/kong"
)

func TestEveryFlagOfEtcdIsKnownByName(t *testing.T) {
	help, err := exec.Command("etcd", "--help").CombinedOutput()
	theirs := regexp.MustCompile(`(?m)^  --([a-z0-9-]+)`).FindAllStringSubmatch(string(help), -1)
	if len(theirs) < 50 {
		t.Fatalf("etcd --help lists %d flags: %v", len(theirs), err)
	}
	_, ours, err := parse(t, "", "")
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range theirs {
		taken := slices.ContainsFunc(ours.Selected().Flags, func(flag *kong.Flag) bool { return flag.Name == match[1] })
		if foreign, _ := findEtcdOnly(match[1]); taken == (foreign != nil) {
			t.Errorf("--%s: taken %v, and only etcd's %v", match[1], taken, foreign != nil)
		}
	}
}
