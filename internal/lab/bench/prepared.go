package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/swapline/swapline/internal/lab/testbed"
)

// preparedFile returns a backup of the loaded and aged data, which it makes unless an earlier run has.
// One replica makes it far sooner than five would, and it suits any number of machines.
func (r *run) preparedFile(ctx context.Context) (string, error) {
	name, err := r.preparedName()
	if err != nil {
		return "", err
	}
	path := filepath.Join(r.Prepared, name)
	r.result.Setup.Prepared = name
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	r.enter(Preparing)
	alone := testbed.Options{Server: r.preparer(), Replicas: 1, Dir: r.Dir, ServerCPUs: r.ServerCPUs}
	r.bed, err = testbed.Open(ctx, alone, testbed.Settings{Quota: r.settings().Quota, Retention: loadRetention})
	if err != nil {
		return "", err
	}
	defer func() {
		r.bed.Close()
		r.bed = nil
	}()
	if err := r.load(ctx); err != nil {
		return "", err
	}
	return path, r.bed.Cluster.Node(0).SaveBackup(ctx, path)
}

func (r *run) preparer() string { return cmp.Or(r.PreparedBy, r.Server) }

// preparedName depends on all that decides the file. That includes the server's program, since
// another build may lay the same data out in another way.
func (r *run) preparedName() (string, error) {
	command, err := testbed.ServerCommand(r.preparer())
	if err != nil {
		return "", err
	}
	path, err := exec.LookPath(command[0])
	if err != nil {
		return "", err
	}
	program, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer program.Close()
	digest := sha256.New()
	if _, err := io.Copy(digest, program); err != nil {
		return "", err
	}
	fmt.Fprintf(digest, "%q %+v %g", command[1:], r.dataset(), r.Age)
	return fmt.Sprintf("%s-%.8x.backup", r.Values, digest.Sum(nil)), nil
}
