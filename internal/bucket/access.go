package bucket

// This file keeps the S3 library to one host and to plain credentials. By itself it would use a proxy from the
// environment, and its reader of credential files can run a program or call a sign-on service.

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

const (
	dialTimeout = 10 * time.Second
	// silenceLimit ends a connection on which no byte moves. A large file can have no limit for all of it.
	silenceLimit = time.Minute
	// requestTries are the library's own, so that one lost request does not cost all the parts of a large file.
	requestTries = 4
	idleConns    = 8
)

// A transport sends only to one endpoint.
type transport struct {
	endpoint *url.URL
	plain    http.RoundTripper
}

func newTransport(endpoint *url.URL) transport {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return impatientConn{conn}, nil
	}
	return transport{endpoint, &http.Transport{
		DialContext: dial, DisableCompression: true, MaxIdleConnsPerHost: idleConns, IdleConnTimeout: silenceLimit / 2,
	}}
}

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if to := request.URL; to.Scheme != t.endpoint.Scheme || !strings.EqualFold(addressOf(to), addressOf(t.endpoint)) {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, fmt.Errorf("that region is served by %s: give that as --s3-endpoint, or correct --s3-region", to.Host)
	}
	return t.plain.RoundTrip(request)
}

// addressOf leaves out a port that goes without saying, as the library does.
func addressOf(u *url.URL) string {
	if u.Scheme == "https" {
		return strings.TrimSuffix(u.Host, ":443")
	}
	return strings.TrimSuffix(u.Host, ":80")
}

// An impatientConn fails once it has moved nothing either way for silenceLimit.
type impatientConn struct{ net.Conn }

func (c impatientConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silenceLimit)) // on failure, so does the read
	return c.Conn.Read(p)
}

func (c impatientConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silenceLimit))
	return c.Conn.Write(p)
}

func openCredentials(path string) (*credentials.Credentials, error) {
	if path != "" {
		_, err := credentialsFile(path).Retrieve()
		return credentials.New(credentialsFile(path)), err
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, errors.New("give --s3-credentials, or set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
}

// A credentialsFile is read for each request, so that it can be replaced.
type credentialsFile string

func (credentialsFile) IsExpired() bool { return true }

func (f credentialsFile) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return f.Retrieve()
}

func (f credentialsFile) Retrieve() (credentials.Value, error) {
	text, err := os.ReadFile(string(f))
	if err != nil {
		return credentials.Value{}, err
	}
	value := credentials.Value{SignerType: credentials.SignatureV4}
	parsed, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true}, text)
	if err == nil { // its error would quote a line, which may have the secret
		profile := parsed.Section("default")
		value.AccessKeyID = profile.Key("aws_access_key_id").String()
		value.SecretAccessKey = profile.Key("aws_secret_access_key").String()
		value.SessionToken = profile.Key("aws_session_token").String()
	}
	if value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return value, fmt.Errorf("%s must have aws_access_key_id and aws_secret_access_key under [default]", string(f))
	}
	return value, nil
}
