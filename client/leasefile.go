package client

import (
	"fmt"
	"io"
	"os"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A leaseFile is locked while its lease is renewed, since two programs with one
// lease would both take the keys for theirs.
// The zero value stands for no file.
type leaseFile struct{ *fileutil.LockedFile }

const leaseFileFormat = "cluster %016x lease %016x purpose %08x\n"

func openLeaseFile(path string) (leaseFile, error) {
	if path == "" {
		return leaseFile{}, nil
	}
	file, err := fileutil.TryLockFile(path, os.O_RDWR|os.O_CREATE, fileutil.PrivateFileMode)
	if err != nil {
		return leaseFile{}, fmt.Errorf("swapline: open %s: %w", path, err)
	}
	return leaseFile{file}, nil
}

// read gives no lease for a file that is empty or torn. The keys then come free within a TTL.
func (f leaseFile) read() (cluster uint64, lease clientv3.LeaseID, purpose uint32) {
	if f.LockedFile == nil {
		return 0, 0, 0
	}
	_, err := fmt.Fscanf(io.LimitReader(f, 100), "cluster %x lease %x purpose %x\n", &cluster, &lease, &purpose)
	if err != nil {
		return 0, 0, 0
	}
	return cluster, lease, purpose
}

func (f leaseFile) write(cluster uint64, lease clientv3.LeaseID, purpose uint32) error {
	if f.LockedFile == nil {
		return nil
	}
	if _, err := f.WriteAt(fmt.Appendf(nil, leaseFileFormat, cluster, int64(lease), purpose), 0); err != nil {
		return err
	}
	return f.Sync()
}

func (f leaseFile) close() {
	if f.LockedFile != nil {
		unlock(f.File)
		_ = f.Close() // all that it holds is synced
	}
}
