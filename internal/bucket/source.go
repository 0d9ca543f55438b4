package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"filippo.io/age"
	"github.com/minio/minio-go/v7"

	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// A download that has begun to move outlasts an outage of up to outagePatience.
	outagePatience = 2 * time.Minute
	retryPause     = time.Second
)

// A Source is a bucket as an [archive.Source]. It must be closed.
type Source struct {
	bucket *Bucket
	keys   []age.Identity
	// dir has the bases that have been fetched.
	dir string
	// listed is set once the storage has answered. Until then a failure is more likely a wrong flag than an outage.
	listed bool
	// names are those of the last listing, sorted.
	names []string
}

// Source reads with private keys, and keeps the bases that it has fetched in a new directory under scratch.
func (b *Bucket) Source(keys []age.Identity, scratch string) (*Source, error) {
	dir, err := os.MkdirTemp(scratch, "swapline-bases-")
	return &Source{bucket: b, keys: keys, dir: dir}, err
}

// Close deletes what was fetched.
func (s *Source) Close() error { return os.RemoveAll(s.dir) }

func (s *Source) String() string { return s.bucket.String() }

func unavailable(err error) error { return fmt.Errorf("%w: %w", archive.ErrUnavailable, err) }

// Names implements [archive.Source]. It must not overlap another call.
func (s *Source) Names(ctx context.Context) ([]string, error) {
	names, err := s.bucket.Names(ctx)
	if err != nil {
		return nil, unavailable(err)
	}
	s.listed, s.names = true, slices.Sorted(slices.Values(names))
	return names, nil
}

// Read implements [archive.Source].
func (s *Source) Read(ctx context.Context, name string, most int64) ([]byte, error) {
	var file bytes.Buffer
	err := s.fetch(ctx, name, func(plain io.Reader) error {
		size, err := file.ReadFrom(io.LimitReader(plain, most+1))
		if size > most {
			return archive.ErrTooLong
		}
		return err
	})
	return file.Bytes(), err
}

// Local implements [archive.Source].
func (s *Source) Local(ctx context.Context, name string) (string, error) {
	path := filepath.Join(s.dir, name)
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return "", unavailable(err)
	}
	err = s.fetch(ctx, name, func(plain io.Reader) error {
		_, err := io.Copy(file, plain)
		return err
	})
	if closeErr := file.Close(); err == nil && closeErr != nil {
		err = unavailable(closeErr)
	}
	if err != nil {
		s.Release(name)
	}
	return path, err
}

// Release implements [archive.Source].
func (s *Source) Release(name string) {
	_ = os.Remove(filepath.Join(s.dir, name)) // or else Close does
}

// fetch has take read a file, or its second copy if no key opens the first.
func (s *Source) fetch(ctx context.Context, name string, take func(plain io.Reader) error) error {
	err := s.fetchObject(ctx, name, take)
	if second := archive.SecondCopy(name); errors.Is(err, archive.ErrLocked) && s.has(second) {
		return s.fetchObject(ctx, second, take)
	}
	return err
}

func (s *Source) has(name string) bool {
	_, found := slices.BinarySearch(s.names, name)
	return found
}

// fetchObject tells a file that is missing or damaged from every other failure.
func (s *Source) fetchObject(ctx context.Context, name string, take func(plain io.Reader) error) error {
	object := &download{ctx: ctx, source: s, name: name, moved: time.Now()}
	defer object.disconnect()
	plain, err := age.Decrypt(object, s.keys...)
	if err == nil {
		err = take(plain)
	}
	_, locked := errors.AsType[*age.NoIdentityMatchError](err)
	_, onThisDisk := errors.AsType[*fs.PathError](err)
	switch {
	case err == nil, errors.Is(err, archive.ErrTooLong):
		return err
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case minio.ToErrorResponse(object.failure).Code == minio.NoSuchKey:
		return fs.ErrNotExist
	case object.failure != nil:
		return unavailable(object.failure)
	case locked:
		return archive.ErrLocked
	case onThisDisk:
		return unavailable(err)
	}
	return fmt.Errorf("%w: %w", vfs.ErrDamaged, err)
}

// A download reads an object. After a broken connection it goes on where it was, since a base can take many minutes.
type download struct {
	ctx    context.Context
	source *Source
	name   string

	body         io.ReadCloser // nil between connections
	tag          string
	offset, size int64
	moved        time.Time
	// failure is why it gave up.
	failure error
}

func (d *download) Read(p []byte) (int, error) {
	for d.failure == nil {
		n, err := d.readOnce(p)
		d.offset += int64(n)
		switch {
		case n > 0:
			d.moved = time.Now()
			return n, nil // an error comes again
		case err == nil || err == io.EOF: //nolint:errorlint // a wrapped one is a connection's
			return 0, err
		}
		d.disconnect()
		if !d.mayPass(err) || !wait.Sleep(d.ctx, retryPause) {
			d.failure = err
		}
	}
	return 0, d.failure
}

func (d *download) readOnce(p []byte) (int, error) {
	if d.offset > 0 && d.offset == d.size {
		return 0, io.EOF
	}
	if d.body == nil {
		body, info, err := d.source.bucket.get(d.ctx, d.name, d.offset, d.tag)
		if err != nil {
			return 0, err
		}
		d.body = body
		if d.offset == 0 {
			d.tag, d.size = info.ETag, info.Size
		}
	}
	return d.body.Read(p)
}

// mayPass is false for the storage's own refusal.
func (d *download) mayPass(err error) bool {
	code := minio.ToErrorResponse(err).StatusCode
	refused := code != 0 && code < http.StatusInternalServerError && code != http.StatusTooManyRequests
	return d.source.listed && !refused && time.Since(d.moved) < outagePatience
}

func (d *download) disconnect() {
	if d.body != nil {
		_ = d.body.Close()
		d.body = nil
	}
}
