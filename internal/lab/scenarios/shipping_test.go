//go:build external

package scenarios

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/seaweed"
)

const shippedTo = "s3://backups/prod"

// A child is a process that can be killed and started again.
type child struct {
	*stage
	command []string
	log     string
	kill    func()
}

func (s *stage) startChild(name string, command ...string) *child {
	c := &child{stage: s, command: command, log: filepath.Join(s.t.ArtifactDir(), name+".log")}
	c.start()
	s.t.Cleanup(func() {
		c.kill()
		if s.t.Failed() {
			text, _ := os.ReadFile(c.log)
			s.t.Logf("log of %s:\n%s", name, text[max(len(text)-3000, 0):])
		}
	})
	return c
}

func (c *child) start() {
	log, err := os.OpenFile(c.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	c.must(err)
	defer log.Close()
	cmd := exec.Command(c.command[0], c.command[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	exited, err := cluster.StartChild(cmd, nil)
	c.must(err)
	c.kill = sync.OnceFunc(func() {
		_ = cmd.Process.Kill()
		_ = <-exited //nolint:staticcheck // it was killed
	})
}

// startSeaweed runs a real S3 server on loopback, with one bucket, and returns the flags that reach it.
func (s *stage) startSeaweed() (server *child, client *minio.Client, flags []string) {
	storage := seaweed.New(s.t, "http")
	server = s.startChild("seaweedfs", storage.Command...)
	s.must(storage.MakeBucket(s.within(patience)))
	return server, storage.Client, []string{"--s3-endpoint", storage.Endpoint, "--s3-credentials", storage.CredentialsFile}
}

func (a archiving) keygen() (private, public string) {
	private, public = filepath.Join(a.t.TempDir(), "key"), filepath.Join(a.t.TempDir(), "key.pub")
	printed, err := a.swapline("archive", "keygen", private)
	a.must(errors.Join(err, os.WriteFile(public, []byte(printed), 0o600)))
	return private, public
}

// Promises: restore-14.
func TestAShippedArchiveIsRestoredAndSearchedAfterOutages(t *testing.T) {
	const marker = "a value that the storage must never see"
	a := startVotersForAnArchive(t, 1, nil)
	voter := a.Node(0)
	a.fill(voter, "large/", 60, 1<<20) // so that the base goes in parts
	a = a.withReader()
	storage, client, reach := a.startSeaweed()
	private, public := a.keygen()
	metrics := clustertest.FreeAddress(t)
	shipper := a.startChild("shipper", slices.Concat([]string{
		clustertest.Binary(t), "archive", "ship", a.dir, shippedTo, "--encrypt-to", public, "--listen-metrics", metrics,
	}, reach)...)
	awaitMetric := func(name string, holds func(float64) bool) {
		a.eventually(name, func() error {
			all, err := cluster.Scrape(a.within(patience), http.DefaultClient, "http://"+metrics)
			if value, found := all[name]; !found || !holds(value) {
				return errors.Join(err, fmt.Errorf("it is %v", value))
			}
			return nil
		})
	}
	// awaitShipped trusts the metric, so a restore afterwards also tests that.
	awaitShipped := func() {
		acknowledged := time.Now()
		awaitMetric("swapline_shipping_lag_seconds", func(lag float64) bool {
			a.put(voter, "busy", "")
			return lag+1 < time.Since(acknowledged).Seconds()
		})
	}
	a.put(voter, "app/k", marker)
	awaitShipped()

	storage.kill()
	a.archived(a.put(voter, "app/k", "during the outage"))
	awaitMetric("swapline_shipping_failures_total", func(count float64) bool { return count > 0 })
	read := slices.Concat(reach, []string{"--decrypt-with", private})
	inBucket := a
	inBucket.dir = shippedTo
	inBucket.refused("unavailable", append(read, until(2))...)
	storage.start()
	awaitShipped()
	shipper.kill()
	last := a.put(voter, "app/k", "without a shipper")
	shipper.start()
	awaitShipped()
	shipper.kill()

	inBucket.restored(last, append(read, until(last))...)
	inBucket.refused("pass --until", read...)
	wrongKey, _ := a.keygen()
	wrong := slices.Concat(reach, []string{"--decrypt-with", wrongKey, until(last)})
	inBucket.refused("not encrypted to any key", wrong...)
	said, err := a.swapline(append([]string{"snapshot", "status", shippedTo}, read...)...)
	if err != nil || strings.Contains(said, "gap") {
		t.Errorf("its status is %v: %s", err, said)
	}
	listed := a.history(append([]string{"app/", "--archive", shippedTo}, read...)...)
	if !strings.Contains(listed, `put app/k "without a shipper"  was "during the outage"`) {
		t.Errorf("its history is %s", listed)
	}
	for object := range client.ListObjectsIter(a.within(patience), "backups", minio.ListObjectsOptions{Recursive: true}) {
		a.must(object.Err)
		stored, err := client.GetObject(a.within(patience), "backups", object.Key, minio.GetObjectOptions{})
		a.must(err)
		text, err := io.ReadAll(stored)
		a.must(err)
		if !strings.HasPrefix(string(text), "age-encryption.org/") || strings.Contains(string(text), marker) {
			t.Errorf("%s is not encrypted", object.Key)
		}
	}
}

func TestAPrunedBucketStillRestoresTheNewestWrite(t *testing.T) {
	a := startVotersForAnArchive(t, 1, nil, "--archive-retention=2s").withReader()
	voter := a.Node(0)
	_, client, reach := a.startSeaweed()
	private, public := a.keygen()
	shipper := a.startChild("shipper", slices.Concat([]string{
		clustertest.Binary(t), "archive", "ship", a.dir, shippedTo, "--encrypt-to", public, "--retention=1ms",
	}, reach)...)
	isBase := func(name string) bool { return strings.HasSuffix(name, ".db") }
	isLocal := func(name string) bool {
		_, err := os.Stat(filepath.Join(a.dir, name))
		return err == nil
	}
	// awaitBucket keeps writing, so that the archive keeps getting bases.
	awaitBucket := func(what string, holds func(names []string) bool) (names []string) {
		a.eventually(what, func() error {
			a.put(voter, "busy", "")
			names = nil
			all := minio.ListObjectsOptions{Prefix: "prod/"}
			for object := range client.ListObjectsIter(a.within(patience), seaweed.Bucket, all) {
				a.must(object.Err)
				// The head and the keys' name are never pruned.
				if name := strings.TrimSuffix(path.Base(object.Key), ".age"); !strings.HasPrefix(name, "0-") {
					names = append(names, name)
				}
			}
			if !holds(names) {
				return fmt.Errorf("the bucket has %v", names)
			}
			return nil
		})
		return names
	}

	old := awaitBucket("a base arrives", func(names []string) bool { return slices.ContainsFunc(names, isBase) })
	awaitBucket("the directory has pruned those files, and a later base has arrived", func(names []string) bool {
		return !slices.ContainsFunc(old, isLocal) &&
			slices.ContainsFunc(names, func(name string) bool { return isBase(name) && isLocal(name) })
	})
	shipper.kill()
	last := a.put(voter, "app/k", "the newest")
	a.archived(last)
	a.reader.Pause() // so that the directory keeps what the shipper still lacks
	shipper.start()  // it prunes at its start, and then only every ten minutes
	awaitBucket("the bucket is pruned", func(names []string) bool {
		return !slices.ContainsFunc(old, func(name string) bool { return slices.Contains(names, name) })
	})

	read := slices.Concat(reach, []string{"--decrypt-with", private})
	inBucket := a
	inBucket.dir = shippedTo
	spans := inBucket.archived(last, read...)
	shipper.kill()
	a.reader.Resume()
	// With so short a retention, a base may be all that has the revision, and only its time can name that.
	newest := spans[len(spans)-1].To.Time.Format(time.RFC3339Nano)
	inBucket.restored(last, append(read, "--until", newest)...)
}
