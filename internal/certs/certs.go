// Package certs turns certificate files into TLS configurations that follow
// the files as they are replaced.
//
// Every handshake uses one complete, valid set of files: the newest that
// loaded. A half-finished rotation therefore breaks nothing. A connection that
// is already open keeps the certificates that it began with, and if it is tracked,
// is closed once the other end's has expired, or the files no longer admit it.
package certs

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// Files names one side's certificates, and says whom that side admits.
type Files struct {
	Cert, Key             string // presented when listening
	ClientCert, ClientKey string // presented when dialling; default to Cert and Key

	// Authorities verifies the other end. If it is set, callers must present a certificate.
	Authorities string
	// Revocations lists certificates that are no longer accepted.
	Revocations string
	// If Names or Hosts is set, the other end's certificate must have one of these
	// common names or be valid for one of these hosts.
	Names, Hosts []string
	// Peers is set for the side that asks for no password. Without Names or Hosts, it trusts no issuer below an authority but its own.
	Peers bool

	MinVersion, MaxVersion uint16
	CipherSuites           []uint16
	Protocols              []string // for ALPN
}

// Store holds the current contents of a set of Files. It is safe for concurrent use.
type Store struct {
	files  Files
	logger *slog.Logger

	boundary *Boundary
	open     openConns
	reloads  atomic.Uint64 // of any files that decide whom this side admits
	// revoked is current's. A configuration must not hold it, since each open connection keeps its configuration.
	revoked atomic.Pointer[revocations]
	chains  atomic.Pointer[chainCache]            // current's too, which Track needs even while files are being read
	hold    atomic.Pointer[context.Context]       // see Hold
	onHold  atomic.Pointer[func(context.Context)] // see OnHold

	mu      *sync.Mutex // shared across a Boundary
	stamps  []stamp     // of the files that were last tried
	failure error       // why those files were not taken
	current *contents
}

// stamp changes whenever a file is written or replaced.
type stamp struct {
	inode   uint64
	size    int64
	changed syscall.Timespec
}

// Open loads the files.
func Open(files Files, logger *slog.Logger) (*Store, error) {
	files.ClientCert, files.ClientKey = cmp.Or(files.ClientCert, files.Cert), cmp.Or(files.ClientKey, files.Key)
	s := &Store{files: files, logger: logger, mu: new(sync.Mutex)}
	s.open.checked, s.open.unchecked = map[*tls.Conn]trackedConn{}, map[*tls.Conn]trackedConn{}
	s.open.firstDue = never
	s.open.list, _ = stampOf(files.Revocations)
	s.stamps = s.stat()
	loaded, err := load(files, s.admit)
	if err == nil {
		s.adopt(loaded)
	}
	return s, err
}

func (s *Store) adopt(loaded *contents) {
	s.current = loaded
	s.revoked.Store(&loaded.revoked)
	previous := s.chains.Swap(loaded.chains)
	previous.retire()
}

// Server returns a configuration for listening, which picks up new files by itself.
func (s *Store) Server() *tls.Config {
	return &tls.Config{
		NextProtos:         s.files.Protocols,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return s.refreshed().server, nil },
	}
}

// Client returns a configuration for one dial. The caller must not change it.
func (s *Store) Client() *tls.Config { return s.refreshed().client }

// ReloadError returns why the files, as they are now, are not the ones in use. A nil Store has none.
func (s *Store) ReloadError() error {
	if s == nil {
		return nil
	}
	s.refreshed()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure
}

// admit is the last check of a handshake, at either end.
func (s *Store) admit(state tls.ConnectionState) error {
	if err := s.revoked.Load().check(state); err != nil || s.files.Authorities == "" {
		return err
	}
	return cmp.Or(s.files.allow(state.PeerCertificates[0]), s.boundary.check(s, state), s.checkIssuer(state))
}

// refreshed is latest, after a look at the clients' files, on which the peers' may be waiting.
func (s *Store) refreshed() *contents {
	if b := s.boundary; b != nil && s == b.peers {
		b.clients.latest()
	}
	return s.latest()
}

// latest reloads the files if they have changed. Looking costs a few
// microseconds, and a handshake costs hundreds.
func (s *Store) latest() *contents {
	s.mu.Lock()
	defer s.mu.Unlock()
	stamps := s.stat()
	if slices.Equal(stamps, s.stamps) {
		return s.current
	}
	loaded, err := load(s.files, s.admit)
	if err == nil {
		err = s.boundary.accept(s, loaded)
	}
	s.failure = err
	if !errors.Is(err, syscall.EMFILE) { // that one is worth another try
		s.stamps = stamps
	}
	if err != nil {
		s.logger.Warn("keeping the previous certificates", "error", err)
		return s.current
	}
	s.logger.Info("reloaded certificates", "file", s.files.Cert, "expires", loaded.server.Certificates[0].Leaf.NotAfter)
	if err := loaded.checkDates(s.files); err != nil {
		s.logger.Warn(DatesWarning, "error", err)
	}
	s.adopt(loaded)
	s.reloads.Add(1)
	if b := s.boundary; b != nil && s == b.clients {
		b.peers.reloads.Add(1)
	}
	return loaded
}

func (s *Store) stat() []stamp {
	f := s.files
	var stamps []stamp
	for _, path := range slices.Compact([]string{f.Cert, f.ClientCert, f.Key, f.ClientKey, f.Authorities, f.Revocations}) {
		if found, exists := stampOf(path); exists {
			stamps = append(stamps, found)
		}
	}
	return stamps
}

func stampOf(path string) (_ stamp, exists bool) {
	var info syscall.Stat_t
	if path == "" || syscall.Stat(path, &info) != nil {
		return stamp{}, false
	}
	return stamp{info.Ino, info.Size, info.Ctim}, true
}
