//go:build external

package scenarios

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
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

// addressForSeaweed also clears away the socket that SeaweedFS leaves in /tmp for each of its ports.
func (s *stage) addressForSeaweed() string {
	address := clustertest.FreeAddress(s.t)
	_, port, _ := net.SplitHostPort(address)
	s.t.Cleanup(func() {
		left, _ := filepath.Glob("/tmp/seaweedfs-*-" + port + ".sock")
		for _, path := range left {
			_ = os.Remove(path)
		}
	})
	return address
}

// startSeaweed runs a real S3 server on loopback, with one bucket, and returns the flags that reach it.
func (s *stage) startSeaweed() (server *child, client *minio.Client, flags []string) {
	dir := s.t.TempDir()
	users, keys := filepath.Join(dir, "users.json"), filepath.Join(dir, "credentials")
	s.must(os.WriteFile(users, []byte(`{"identities": [{"name": "shipper", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "id", "secretKey": "secret"}]}]}`), 0o600))
	s.must(os.WriteFile(keys, []byte("[default]\naws_access_key_id = id\naws_secret_access_key = secret\n"), 0o600))
	address := s.addressForSeaweed()
	host, port, _ := net.SplitHostPort(address)
	command := []string{
		"weed", "server", "-dir=" + dir, "-ip=" + host, "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=" + users, "-s3.port=" + port, "-s3.port.iceberg=0",
	}
	for _, part := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"-" + part + ".port", "-" + part + ".port.grpc"} {
			if flag != "-s3.port" {
				_, free, _ := net.SplitHostPort(s.addressForSeaweed())
				command = append(command, flag+"="+free)
			}
		}
	}
	server = s.startChild("seaweedfs", command...)
	client, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4("id", "secret", ""), Region: "us-east-1",
		Transport: new(http.Transport), MaxRetries: 1,
	})
	s.must(err)
	s.eventually("a bucket", func() error {
		return client.MakeBucket(s.within(patience), "backups", minio.MakeBucketOptions{})
	})
	return server, client, []string{"--s3-endpoint", "http://" + address, "--s3-credentials", keys}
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
