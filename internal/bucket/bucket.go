// Package bucket keeps an archive's files in S3-compatible storage, each encrypted with age.
//
// An archive holds every value and password hash. So the machine that writes has only public keys, and neither it
// nor the storage can read what was shipped.
//
// Invariants:
//
//  1. Nothing leaves this package for the storage unencrypted, but the names and sizes of files.
//  2. The endpoint that the operator named is the only host that is ever dialled: there is no proxy, no redirect and no
//     metadata service. Credentials come from one file or from the environment.
//
// The server does not import this package.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"

	"filippo.io/age"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	scheme = "s3://"
	// suffix ends each object's name. `age --decrypt` gives the file back.
	suffix = ".age"

	// A file of up to wholeBytes is sent in one request. A larger one goes in parts, of which S3 takes 10,000.
	wholeBytes     = 48 << 20
	leastPartBytes = 16 << 20
	mostParts      = 9000
)

// Options say how to reach the storage.
type Options struct {
	// Endpoint is a URL with no path.
	Endpoint string
	Region   string
	// CredentialsFile is in the format of ~/.aws/credentials. If it is empty, the environment has them.
	CredentialsFile string
}

// A Bucket is the objects under one prefix. It is safe for concurrent use.
type Bucket struct {
	client       *minio.Client
	name, prefix string
}

// IsURL reports whether a place is meant to be a bucket.
func IsURL(place string) bool { return strings.HasPrefix(place, scheme) }

// Open takes s3://BUCKET/PREFIX. It sends nothing.
func Open(place string, o Options) (*Bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(place, scheme), "/")
	if !IsURL(place) || s3utils.CheckValidBucketName(name) != nil || strings.ContainsAny(prefix, "?#") {
		return nil, errors.New("a bucket must be given as s3://BUCKET/PREFIX")
	}
	endpoint, err := parseEndpoint(o.Endpoint)
	if err != nil {
		return nil, err
	}
	keys, err := openCredentials(o.CredentialsFile)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Transport: newTransport(endpoint),
		Region: o.Region, BucketLookup: minio.BucketLookupPath, MaxRetries: requestTries,
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(false) // which would send to another of Amazon's hosts
	prefix = strings.Trim(prefix, "/")
	if prefix != "" {
		prefix += "/"
	}
	return &Bucket{client, name, prefix}, nil
}

func parseEndpoint(text string) (*url.URL, error) {
	u, err := url.Parse(strings.TrimSuffix(text, "/"))
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || u.String() != u.Scheme+"://"+u.Host {
		return nil, errors.New("--s3-endpoint must be a URL with only a host, such as https://s3.eu-west-1.amazonaws.com")
	}
	return u, nil
}

func (b *Bucket) String() string { return scheme + b.name + "/" + b.prefix }

func (b *Bucket) keyOf(name string) string { return b.prefix + name + suffix }

// Names lists the files, as they were named before they were encrypted.
func (b *Bucket) Names(ctx context.Context) (names []string, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		if name, ours := strings.CutSuffix(strings.TrimPrefix(object.Key, b.prefix), suffix); ours {
			names = append(names, name)
		}
	}
	return names, ctx.Err() // the list ends in silence with its context
}

// Put encrypts a file of about this size. The object appears only once it is whole.
// It succeeds only if the storage then lists it.
func (b *Bucket) Put(ctx context.Context, name string, file io.Reader, size int64, to []age.Recipient) error {
	encrypted, err := age.EncryptReader(file, to...)
	if err != nil {
		return err
	}
	sent, err := b.upload(ctx, name, encrypted, size)
	if err != nil {
		return err
	}
	return b.requireListed(ctx, name, sent.Size)
}

// requireListed asks what a restore will. A proxy in the storage's place may answer any request with 200,
// and a storage may keep an object under another key than it was given.
func (b *Bucket) requireListed(ctx context.Context, name string, size int64) error {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.keyOf(name)}) {
		if object.Err != nil || object.Key == b.keyOf(name) && object.Size == size {
			return object.Err
		}
	}
	return errors.New("the storage took the file, but does not list it: check --s3-endpoint and the prefix")
}

func (b *Bucket) upload(ctx context.Context, name string, encrypted io.Reader, size int64) (minio.UploadInfo, error) {
	options := minio.PutObjectOptions{SendContentMd5: true} // which a bucket with an object lock demands
	if size <= wholeBytes {
		var whole bytes.Buffer
		if _, err := whole.ReadFrom(encrypted); err != nil {
			return minio.UploadInfo{}, err
		}
		options.DisableMultipart = true
		return b.client.PutObject(ctx, b.name, b.keyOf(name), bytes.NewReader(whole.Bytes()), int64(whole.Len()), options)
	}
	// The parts of a try that was cut off are paid for until they are removed. The credentials may not allow that.
	_ = b.client.RemoveIncompleteUpload(ctx, b.name, b.keyOf(name))
	options.PartSize = uint64(max(leastPartBytes, size/mostParts))
	return b.client.PutObject(ctx, b.name, b.keyOf(name), encrypted, -1, options)
}

// Delete succeeds for a file that is already gone.
func (b *Bucket) Delete(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.keyOf(name), minio.RemoveObjectOptions{})
}

// get returns an object's bytes from an offset on, and what the storage says of it.
// With a tag, it fails if the object has been replaced since.
func (b *Bucket) get(
	ctx context.Context, name string, offset int64, tag string,
) (io.ReadCloser, minio.ObjectInfo, error) {
	var options minio.GetObjectOptions
	if offset > 0 {
		if err := errors.Join(options.SetRange(offset, 0), options.SetMatchETag(tag)); err != nil {
			return nil, minio.ObjectInfo{}, fmt.Errorf("cannot go on with %s: %w", name, err)
		}
	}
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.keyOf(name), options)
	return body, info, err
}
