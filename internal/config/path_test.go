package config

import "testing"

func TestAPathWithAColonIsNoURL(t *testing.T) {
	for _, path := range []string{"", "archive", "./s3://bucket", "/mnt/s3://bucket", "backups/12:00/x", "host:backup"} {
		if err := RefuseURL("--archive", path); err != nil {
			t.Errorf("%q: %v", path, err)
		}
	}
}

func TestAPathThatOnlyAShellWouldExpandIsRefused(t *testing.T) {
	if _, _, err := parse(t, "", "data-dir: ~/x\n"); err == nil {
		t.Error("the data would go into a folder named ~")
	}
	mustParse(t, "", "data-dir: ./~/x\n")
}
