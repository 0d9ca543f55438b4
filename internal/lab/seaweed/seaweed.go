// Package seaweed lays out a real S3 server for a test: SeaweedFS, on loopback.
package seaweed

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Bucket is the name of the server's one bucket.
const Bucket = "backups"

const users = `{"identities": [{"name": "shipper", "actions": ["Admin", "Read", "Write", "List"],
	"credentials": [{"accessKey": "id", "secretKey": "secret"}]}]}`

// A Server is not running yet. The test starts Command, as often as it likes.
type Server struct {
	Command         []string
	Endpoint        string
	CredentialsFile string
	CAFile          string
	Client          *minio.Client
}

// New reserves the server's ports and writes its files. The scheme is http or https.
func New(t testing.TB, scheme string) Server {
	dir, ca := t.TempDir(), certstest.Authority(t, "storage")
	write := func(name, text string) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	own, port := ca.Issue(t, "s3"), freePort(t)
	command := []string{
		"weed", "server", "-dir=" + dir, "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=" + write("users.json", users), "-s3.port=" + port, "-s3.port.iceberg=0",
		"-s3.port.grpc=" + freePort(t),
	}
	secure := scheme == "https"
	if secure {
		cert, key := filepath.Join(dir, "tls.crt"), filepath.Join(dir, "tls.key") // it wants them in one directory
		certstest.Replace(t, cert, own.CertFile)
		certstest.Replace(t, key, own.KeyFile)
		command = append(command, "-s3.cert.file="+cert, "-s3.key.file="+key)
	}
	for _, part := range []string{"master", "volume", "filer"} {
		command = append(command, "-"+part+".port="+freePort(t), "-"+part+".port.grpc="+freePort(t))
	}
	client, err := minio.New("127.0.0.1:"+port, &minio.Options{
		Creds: credentials.NewStaticV4("id", "secret", ""), Region: "us-east-1", MaxRetries: 1,
		Secure: secure, Transport: &http.Transport{TLSClientConfig: own.Trusting(ca)},
	})
	if err != nil {
		t.Fatal(err)
	}
	return Server{
		Command: command, Endpoint: scheme + "://127.0.0.1:" + port, CAFile: ca.CertFile, Client: client,
		CredentialsFile: write("credentials", "[default]\naws_access_key_id = id\naws_secret_access_key = secret\n"),
	}
}

// MakeBucket waits for the server to start.
func (s Server) MakeBucket(ctx context.Context) error {
	return cluster.Poll(ctx, func() error {
		err := s.Client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{})
		if minio.ToErrorResponse(err).Code == minio.BucketAlreadyOwnedByYou { // by a try whose answer was an error
			return nil
		}
		return err
	})
}

// freePort also clears away the socket that SeaweedFS leaves in /tmp for each of its ports.
func freePort(t testing.TB) string {
	_, port, _ := net.SplitHostPort(clustertest.FreeAddress(t))
	t.Cleanup(func() {
		left, _ := filepath.Glob("/tmp/seaweedfs-*-" + port + ".sock")
		for _, path := range left {
			_ = os.Remove(path)
		}
	})
	return port
}
