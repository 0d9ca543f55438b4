package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"filippo.io/age"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/swapline/swapline/internal/bucket"
	"github.com/swapline/swapline/internal/config"
	"github.com/swapline/swapline/internal/keyfile"
	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/ship"
)

type archiveCommand struct {
	Keygen keygenCommand `cmd:"" help:"Make a private key for shipped archives, and print its public key."`
	Ship   shipCommand   `cmd:"" help:"Keep an encrypted copy of an archive in S3-compatible storage."`
}

// s3Flags say how to reach a bucket.
type s3Flags struct {
	Endpoint    string `name:"s3-endpoint" placeholder:"URL" env:"SWAPLINE_S3_ENDPOINT" help:"The storage's URL."`
	Region      string `name:"s3-region" default:"us-east-1" env:"SWAPLINE_S3_REGION" help:"Its region."`
	Credentials string `name:"s3-credentials" placeholder:"FILE" help:"As ~/.aws/credentials (default: AWS_* variables)."`
}

func (f s3Flags) open(place string) (*bucket.Bucket, error) {
	return bucket.Open(place, bucket.Options{Endpoint: f.Endpoint, Region: f.Region, CredentialsFile: f.Credentials})
}

// archiveReader has the flags of the commands that read an archive from a directory or a bucket.
type archiveReader struct {
	S3          s3Flags `embed:""`
	DecryptWith string  `placeholder:"FILE" help:"For a bucket: the private keys."`
	Scratch     string  `placeholder:"DIR" help:"Room for a copy of the store (default: $TMPDIR, or /var/tmp)."`
}

// scratch prefers /var/tmp to /tmp, which is often in memory.
func (r archiveReader) scratch() string { return cmp.Or(r.Scratch, os.Getenv("TMPDIR"), "/var/tmp") }

func (r archiveReader) openArchive(place string) (_ archive.Source, release func(), _ error) {
	if !bucket.IsURL(place) {
		return archive.Dir(place), func() {}, config.RefuseURL("the archive", place)
	}
	if r.DecryptWith == "" || r.S3.Endpoint == "" {
		return nil, nil, errors.New("the archive is a URL, so it needs --s3-endpoint and --decrypt-with")
	}
	b, err := r.S3.open(place)
	if err != nil {
		return nil, nil, err
	}
	keys, err := readKeys(r.DecryptWith, age.ParseIdentities)
	if err != nil {
		return nil, nil, fmt.Errorf("--decrypt-with: %w", err)
	}
	source, err := b.Source(keys, r.scratch())
	return source, func() { _ = source.Close() }, err
}

func readKeys[Key any](path string, parse func(io.Reader) ([]Key, error)) ([]Key, error) {
	text, err := keyfile.Read(path)
	if err != nil {
		return nil, err
	}
	return parse(bytes.NewReader(text))
}

type keygenCommand struct {
	File string `arg:"" help:"Where to put the private key. It must not exist."`
}

func (c *keygenCommand) Run(context.Context) error {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(c.File, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		c.printExisting()
	}
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "# public key: %s\n%s\n", key.Recipient(), key)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	_, err = fmt.Println(key.Recipient())
	return err
}

// printExisting refills the file of the public key, which the shell has emptied if the same line is run twice.
func (c *keygenCommand) printExisting() {
	keys, _ := readKeys(c.File, age.ParseIdentities) // it may be any file
	for _, key := range keys {
		if own, ok := key.(*age.X25519Identity); ok {
			fmt.Println(own.Recipient())
		}
	}
}

type shipCommand struct {
	Dir           string        `arg:"" type:"existingdir" help:"The directory of a read replica's --archive."`
	Bucket        string        `arg:"" help:"As s3://BUCKET/PREFIX."`
	S3            s3Flags       `embed:""`
	EncryptTo     string        `required:"" placeholder:"FILE" help:"Public keys, one on each line."`
	Retention     time.Duration `default:"168h" help:"How far back the bucket must reach. With 0, nothing is deleted."`
	ListenMetrics string        `placeholder:"HOST:PORT" help:"Serve /metrics here, without TLS."`
}

func (c *shipCommand) Run(ctx context.Context) error {
	if c.Retention < 0 {
		return errors.New("--retention is negative: give a time such as 168h, or 0 to keep everything")
	}
	b, err := c.S3.open(c.Bucket)
	if err != nil {
		return err
	}
	keys, err := readKeys(c.EncryptTo, age.ParseRecipients)
	if err != nil {
		return fmt.Errorf("--encrypt-to must have only public keys: %w", err)
	}
	log := serviceLog()
	defer log.Flush()
	logger, registry := slog.New(slog.NewTextHandler(log, nil)), prometheus.NewRegistry()
	shipper := ship.New(ship.Options{
		From: archive.Dir(c.Dir), To: b, Keys: keys, Retention: c.Retention, Logger: logger, Metrics: registry,
	})
	if c.ListenMetrics != "" {
		stop, err := serveMetrics(c.ListenMetrics, registry)
		if err != nil {
			return fmt.Errorf("--listen-metrics: %w", err)
		}
		defer stop()
	}
	logger.Info("shipping", "from", c.Dir, "to", b.String(), "endpoint", c.S3.Endpoint)
	shipper.Run(ctx)
	return nil
}

func serveMetrics(address string, metrics prometheus.Gatherer) (stop func(), _ error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	pages := http.NewServeMux()
	pages.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: pages, ReadTimeout: time.Minute, WriteTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // a scrape that fails shows it
	return func() { _ = server.Close() }, nil
}
