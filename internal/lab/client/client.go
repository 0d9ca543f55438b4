// Package client lets one thread drive thousands of gRPC connections, so that
// a load generator costs less than the servers that it measures.
//
// A connection is either lean (this package's own HTTP/2 client on epoll) or
// stock (made by clientv3). On the wire a lean connection does what grpc-go
// does: the same headers, a deadline on each call, the same window updates,
// and a bandwidth probe after each reply, by which it grows its windows.
//
// Invariants:
//  1. A Loop runs every callback, one at a time. Callbacks must not block.
//  2. Only Post and Run may be called from outside the loop.
//  3. Each call's done function runs exactly once, and never inside Call.
package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// CallTimeout is the deadline of every call.
const CallTimeout = 5 * time.Second

// Conn is one connection to one server.
type Conn interface {
	// Call sends a request, fills in the reply and calls done. Errors are gRPC
	// statuses; a broken connection gives Unavailable. The keys and values of a range last only until done returns.
	Call(method string, request, reply proto.Message, done func(error))
	// Open starts a two-way stream. It calls receive with each message, which
	// has the type of like, and a last time with the error that ended it.
	// A message lasts only until receive returns.
	Open(method string, like proto.Message, receive func(proto.Message, error)) Stream
	// UseToken gives a token to the later calls and streams of a connection that was dialled with none.
	UseToken(token string)
	// Poll takes in what has arrived, out of turn. A timer calls it before it concludes that an answer has not come.
	Poll()
	// Retired reports whether it takes no more calls: it has broken, or the server has told the client to go away.
	Retired() bool
	// Close fails whatever is in progress.
	Close()
}

// Stream is the sending side of a two-way stream.
type Stream interface {
	// Send queues a message. A failure shows at the receiving side.
	Send(proto.Message)
}

// Target says where the servers are and how to be let in.
type Target struct {
	Endpoints []string // client URLs
	CAFile    string   // trusted for https endpoints; empty means the system's authorities
	CertFile  string   // a certificate and its key, to show to https endpoints; empty means none
	Token     string   // from Authenticate; empty without authentication
}

// TLS is the configuration for the target's https endpoints.
func (t Target) TLS() (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if t.CertFile != "" {
		certificate, err := tls.LoadX509KeyPair(t.CertFile, t.CertFile)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	if t.CAFile == "" {
		return config, nil
	}
	authorities, err := os.ReadFile(t.CAFile)
	if err != nil {
		return nil, err
	}
	config.RootCAs = x509.NewCertPool()
	if !config.RootCAs.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("%s holds no certificate", t.CAFile)
	}
	return config, nil
}

// Only is the same target with one endpoint.
func (t Target) Only(endpoint string) Target {
	t.Endpoints = []string{endpoint}
	return t
}

// Client makes an ordinary clientv3 client for all the endpoints.
func (t Target) Client(options ...grpc.DialOption) (*clientv3.Client, error) {
	config := clientv3.Config{Endpoints: t.Endpoints, Token: t.Token, Logger: zap.NewNop(), DialOptions: options}
	for _, endpoint := range t.Endpoints {
		address, err := parseEndpoint(endpoint)
		if err == nil && address.Scheme == "https" {
			config.TLS, err = t.TLS()
		}
		if err != nil {
			return nil, err
		}
	}
	return clientv3.New(config)
}

func parseEndpoint(endpoint string) (*url.URL, error) {
	address, err := url.Parse(endpoint)
	if err != nil || (address.Scheme != "http" && address.Scheme != "https") || address.Port() == "" {
		return nil, fmt.Errorf("endpoint %q is not a URL like http://host:2379", endpoint)
	}
	return address, nil
}

// Users are accounts that clients log in to, each with a password of its own.
type Users struct {
	Count  int
	Secret string
}

// Login returns the name and password of the user with that number.
func (u Users) Login(number int) (name, password string) {
	name = fmt.Sprint("machine-", number)
	return name, u.Secret + name
}

// CertifiedUsers are accounts without passwords, which are named by their certificates.
type CertifiedUsers struct {
	Count int
	Dir   string
}

// Name is the name of the user with that number.
func (u CertifiedUsers) Name(number int) string { return fmt.Sprint("user-", number) }

// File has that user's certificate and key.
func (u CertifiedUsers) File(number int) string { return filepath.Join(u.Dir, u.Name(number)+".pem") }
