package certs

import (
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/swapline/swapline/internal/certs/certstest"
)

func TestFilesReadAlikeHoweverTheyAreSaved(t *testing.T) {
	for name, save := range map[string]func(string) string{
		"a byte-order mark": func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") },
		"joined with marks": func(text string) string { return "# ours\n\ufeff" + text },
		"indented":          func(text string) string { return "  " + strings.ReplaceAll(text, "\n", " \n  ") },
		"UTF-16": func(text string) string {
			wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text) // it is ASCII
			return wide
		},
	} {
		t.Run(name, func(t *testing.T) {
			ca := certstest.Authority(t, "ca")
			own, good, stolen := ca.Issue(t, "server"), ca.Issue(t, "good"), ca.Issue(t, "stolen")
			files := Files{Authorities: certstest.Bundle(t, ca), Revocations: ca.Revoke(t, stolen)}
			stolenConfig := stolen.Trusting(ca)
			paths := []string{own.CertFile, own.KeyFile, good.CertFile, good.KeyFile, files.Authorities, files.Revocations}
			for _, path := range paths {
				text, err := os.ReadFile(path)
				if err != nil || os.WriteFile(path, []byte(save(string(text))), 0o600) != nil {
					t.Fatal("cannot rewrite", path)
				}
			}
			s := open(t, own, files)
			dialling, err := Dialling(files.Authorities, good.CertFile, good.KeyFile)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := shake(t, s.Server(), dialling); err != nil {
				t.Error(err)
			}
			if _, err := shake(t, s.Server(), stolenConfig); err == nil {
				t.Error("a revoked certificate passed")
			}
		})
	}
}

func TestAFileOfAuthoritiesWithNoneIsRefusedForDialling(t *testing.T) {
	if _, err := Dialling(certstest.Authority(t, "ca").KeyFile, "", ""); err == nil {
		t.Error("a key passed for an authority")
	}
}

func TestAFailedReloadShowsUntilTheFileIsMended(t *testing.T) {
	ca := certstest.Authority(t, "ca")
	files := Files{Authorities: certstest.Bundle(t, ca), Revocations: ca.Revoke(t)}
	s := open(t, ca.Issue(t, "server"), files)
	if err := s.ReloadError(); err != nil {
		t.Fatal(err)
	}
	certstest.Replace(t, files.Revocations, ca.KeyFile)
	for range 2 {
		if s.ReloadError() == nil {
			t.Error("a list that cannot be read does not show")
		}
	}
	certstest.Replace(t, files.Revocations, ca.Revoke(t))
	if err := s.ReloadError(); err != nil {
		t.Error(err)
	}
}

func TestTheExpiryCountsIssuersAndAuthorities(t *testing.T) {
	soon, late := time.Now().Add(10*time.Minute).Truncate(time.Second), time.Now().Add(24*time.Hour)
	root := certstest.Authority(t, "root")
	ending, lasting := certstest.Authority(t, "above").IssueUntil(t, "ending", soon), root.Issue(t, "server")
	for name, c := range map[string]struct {
		own     certstest.Pair
		trusted []certstest.Pair
		want    time.Time
	}{
		"its authority":         {ending.IssueUntil(t, "server", late), []certstest.Pair{root, ending}, soon},
		"the clients' only one": {lasting, []certstest.Pair{ending}, soon},
		"one that is replaced":  {lasting, []certstest.Pair{ending, root}, root.Leaf.NotAfter},
	} {
		if got := open(t, c.own, Files{Authorities: certstest.Bundle(t, c.trusted...)}).Expiry(); !got.Equal(c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
