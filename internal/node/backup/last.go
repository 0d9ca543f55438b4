package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/swapline/swapline/internal/storage/vfs"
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

func readEtcdFile(path string, read func(etcdFile) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := (&source{file: file, size: info.Size()}).read(func() error { return errNotEtcds }, read); err != nil {
		return fmt.Errorf("cannot read %s: %w", path, err)
	}
	return nil
}

// ConfirmLast fails unless a snapshot of etcd has the state in which a member of etcd, now stopped, left its data directory.
func ConfirmLast(snapshot, etcdDir string) error {
	var saved, last etcdPosition
	var log *etcdLog
	if err := readEtcdFile(snapshot, func(f etcdFile) error { saved = f.position(); return nil }); err != nil {
		return err
	}
	database := filepath.Join(etcdDir, "member", "snap", "db")
	err := readEtcdFile(database, func(f etcdFile) (err error) {
		last = f.position()
		log, err = f.log()
		return err
	})
	if err != nil {
		return fmt.Errorf("--last-state-of needs the data directory of an etcd member that has stopped: %w", err)
	}
	switch err := requireWritten(log, etcdDir); {
	case err != nil:
		return err
	case last.revision < saved.revision || last.authRevision < saved.authRevision:
		return fmt.Errorf("the member in %s stopped before it had all of %s, at revision %d of %d, so it confirms nothing: ask the other members",
			etcdDir, snapshot, last.revision, saved.revision)
	case last != saved:
		return fmt.Errorf("%s is not etcd's last state: it has revision %d, and etcd went on to change keys, leases or users and stopped at revision %d; "+
			"take it again, or restore every voter from a copy of %s with --skip-hash-check", snapshot, saved.revision, last.revision, database)
	}
	return nil
}

// requireWritten fails unless a member's storage file has every change that is in its log.
func requireWritten(log *etcdLog, etcdDir string) error {
	const remedy = "start etcd again, freeze it or keep its clients away, stop it with SIGTERM, and take its state anew"
	dir := filepath.Join(etcdDir, "member", "wal")
	switch err := log.read(dir); {
	case errors.Is(err, os.ErrNotExist):
		return fmt.Errorf("--last-state-of needs etcd's log: if etcd has a --wal-dir, make %s a symbolic link to that: %w", dir, err)
	case errors.Is(err, vfs.ErrDamaged):
		return fmt.Errorf("the log of the member in %s confirms nothing (%w): %s", etcdDir, err, remedy)
	case err != nil:
		return err
	case len(log.unwritten) > 0 && log.mayHideThaw:
		return fmt.Errorf("the member in %s stopped with writes that are only in its log (%d), and a freeze of etcd 3.5 "+
			"does not prove that it refused them: start etcd again with its clients kept away, stop it with SIGTERM, "+
			"and try again", etcdDir, len(log.unwritten))
	case len(log.unwritten) > 0:
		return fmt.Errorf("the member in %s stopped with writes that are only in its log (%d), and may have been acknowledged: %s", etcdDir, len(log.unwritten), remedy)
	}
	return nil
}
