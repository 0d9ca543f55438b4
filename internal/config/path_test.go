package config

import "testing"

func TestAPathWithAColonIsNoURL(t *testing.T) {
	for _, path := range []string{"", "archive", "./s3://bucket", "/mnt/s3://bucket", "backups/12:00/x", "host:backup"} {
		if err := RefuseURL("--archive", path); err != nil {
			t.Errorf("%q: %v", path, err)
		}
	}
}
