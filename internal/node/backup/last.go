package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
)

// An etcdPosition moves with every change that a client can make to etcd's keys, leases, users or roles.
type etcdPosition struct {
	revision, authRevision uint64
	authOn                 bool
	leases                 [sha256.Size]byte // a digest of their IDs
}

func (f etcdFile) position() (p etcdPosition) {
	p.revision, p.authRevision, p.authOn = uint64(max(f.floor(), 1)), f.number("auth", "authRevision"), f.authEnabled()
	if last, _ := f.tx.Bucket([]byte("key")).Cursor().Last(); len(last) >= etcdRevisionBytes {
		p.revision = max(p.revision, binary.BigEndian.Uint64(last))
	}
	digest := sha256.New()
	if leases := f.tx.Bucket([]byte("lease")); leases != nil {
		_ = leases.ForEach(func(id, _ []byte) error { digest.Write(id); return nil })
	}
	digest.Sum(p.leases[:0])
	return p
}

func readPosition(path string) (p etcdPosition, err error) {
	file, err := os.Open(path)
	if err != nil {
		return p, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return p, err
	}
	err = (&source{file: file, size: info.Size()}).read(
		func() error { return errNotEtcds },
		func(f etcdFile) error { p = f.position(); return nil })
	if err != nil {
		err = fmt.Errorf("cannot read %s: %w", path, err)
	}
	return p, err
}

// ConfirmLast fails unless a snapshot of etcd has the state in which a member of etcd, now stopped, left its data directory.
func ConfirmLast(snapshot, etcdDir string) error {
	saved, err := readPosition(snapshot)
	if err != nil {
		return err
	}
	database := filepath.Join(etcdDir, "member", "snap", "db")
	last, err := readPosition(database)
	switch {
	case err != nil:
		return fmt.Errorf("--last-state-of needs the data directory of an etcd member that has stopped: %w", err)
	case last.revision < saved.revision || last.authRevision < saved.authRevision:
		return fmt.Errorf("the member in %s stopped before it had all of %s, at revision %d of %d, so it confirms nothing: ask the other members",
			etcdDir, snapshot, last.revision, saved.revision)
	case last != saved:
		return fmt.Errorf("%s is not etcd's last state: it has revision %d, and etcd went on to change keys, leases or users and stopped at revision %d; "+
			"take it again, or restore every voter from a copy of %s with --skip-hash-check", snapshot, saved.revision, last.revision, database)
	}
	return nil
}
