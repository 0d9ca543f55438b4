package config

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"
)

const leastArchiveRetention = time.Second

// Backup says where a read replica keeps a continuous backup.
type Backup struct {
	Archive          string        `placeholder:"DIR" help:"On a read replica, keep a continuous backup in this directory."`
	ArchiveRetention time.Duration `default:"24h" help:"How far back the archive must reach. What is older is deleted."`
}

func (b Backup) checkArchive(dataDir string, role Membership) error {
	if b.Archive == "" {
		return nil
	}
	if err := RefuseURL("--archive", b.Archive); err != nil {
		return fmt.Errorf("%w. `swapline archive ship` copies an archive to a bucket", err)
	}
	if len(role.FollowPrefix) > 0 {
		return errors.New("--archive needs every key, so it cannot go with --follow-prefix")
	}
	if !role.StartsAsReadReplica() {
		return errors.New("--archive is for a read replica, so that it slows no voter: start one with --follow and no --region, and give it the flag")
	}
	if role.Spare {
		return errors.New("--archive and --spare are both set: a voter keeps no archive, so give each its own read replica")
	}
	if b.ArchiveRetention < leastArchiveRetention {
		return fmt.Errorf("--archive-retention is %v: give at least %v, such as 24h", b.ArchiveRetention, leastArchiveRetention)
	}
	data, _ := filepath.Abs(dataDir)
	archive, _ := filepath.Abs(b.Archive)
	if path, err := filepath.Rel(data, archive); err == nil && filepath.IsLocal(path) {
		return fmt.Errorf("--archive %s is inside --data-dir, and would go wherever that goes: give a directory outside it", b.Archive)
	}
	return nil
}
