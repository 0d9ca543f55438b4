package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/swapline/swapline/internal/certs"
	"github.com/swapline/swapline/internal/serve/identity"
)

// defaultTokenTTL is what a TTL of zero means, in seconds.
const defaultTokenTTL = 3600

// Security holds the settings for TLS and authentication. A URL's scheme decides whether it uses TLS.
type Security struct {
	CertFile                  string   `placeholder:"FILE" help:"Certificate to show clients."`
	KeyFile                   string   `placeholder:"FILE" help:"Its key."`
	TrustedCAFile             string   `name:"trusted-ca-file" placeholder:"FILE" help:"Require clients to show a certificate from one of these authorities."`
	ClientCertAuth            bool     `help:"Also take the common name in a client's certificate as its user name."`
	ClientCertURIAuth         bool     `name:"client-cert-uri-auth" help:"Name a client by its certificate's URI."`
	ClientCRLFile             string   `name:"client-crl-file" placeholder:"FILE" help:"Client certificates that have been revoked."`
	ClientCertAllowedHostname []string `placeholder:"HOST" help:"Admit only clients whose certificate is valid for one of these hosts."`
	AuthTokenTTL              uint32   `name:"auth-token-ttl" default:"3600" help:"Seconds for which a token may be idle."`

	JWTKeysFile string `name:"jwt-keys-file" placeholder:"FILE" help:"Accept JWTs signed by these public keys."`
	JWTIssuer   string `name:"jwt-issuer" placeholder:"ISS" help:"The issuer that they must name."`
	JWTAudience string `name:"jwt-audience" placeholder:"AUD" help:"The audience that they must be for."`

	PeerCertFile            string   `placeholder:"FILE" help:"Certificate to show other replicas."`
	PeerKeyFile             string   `placeholder:"FILE" help:"Its key."`
	PeerClientCertFile      string   `placeholder:"FILE" help:"Certificate to show when dialling them, if it is another."`
	PeerClientKeyFile       string   `placeholder:"FILE" help:"Its key."`
	PeerTrustedCAFile       string   `name:"peer-trusted-ca-file" placeholder:"FILE" help:"Require replicas to show a certificate from one of these authorities."`
	PeerClientCertAuth      bool     `help:"Refuse to start without --peer-trusted-ca-file."`
	PeerCRLFile             string   `name:"peer-crl-file" placeholder:"FILE" help:"Peer certificates that have been revoked."`
	PeerCertAllowedCN       []string `name:"peer-cert-allowed-cn" placeholder:"NAME" help:"Admit only replicas whose certificate has one of these common names."`
	PeerCertAllowedHostname []string `placeholder:"HOST" help:"Admit only replicas whose certificate is valid for one of these hosts."`
	PeerTrustLocalUsers     bool     `help:"Let any user of this machine be a peer on loopback, and not only this one and root."`

	TLSMinVersion string   `name:"tls-min-version" default:"TLS1.2" enum:"TLS1.2,TLS1.3" help:"Either TLS1.2 or TLS1.3."`
	TLSMaxVersion string   `name:"tls-max-version" default:"TLS1.3" enum:"TLS1.2,TLS1.3" help:"Either TLS1.2 or TLS1.3."`
	CipherSuites  []string `placeholder:"SUITE" help:"Cipher suites for TLS 1.2, by their IANA names (default: Go's)."`
}

var tlsVersions = map[string]uint16{"TLS1.2": tls.VersionTLS12, "TLS1.3": tls.VersionTLS13}

// checkTLS refuses any setting that would have no effect, since whoever set it expects protection.
func (s *Security) checkTLS(m *Member) error {
	clientTLS, peerTLS := m.clientURLs().anyTLS() || m.ListenMetricsURLs.anyTLS(), m.ListenPeerURLs.anyTLS()
	const clientURL, peerURL = "an https URL in --listen-client-urls", "an https URL in --listen-peer-urls"
	clientCA, peerCA := s.TrustedCAFile != "", s.PeerTrustedCAFile != ""
	var mistakes []error
	need := func(set bool, what string, met bool, needed string) {
		if set && !met {
			mistakes = append(mistakes, fmt.Errorf("%s needs %s: add that, or leave this out", what, needed))
		}
	}
	need(clientTLS, "an https client URL", s.CertFile != "" && s.KeyFile != "", "--cert-file and --key-file")
	need(s.CertFile+s.KeyFile != "", "--cert-file or --key-file", clientTLS, clientURL)
	need(clientCA, "--trusted-ca-file", clientTLS, clientURL)
	need(s.ClientCertAuth, "--client-cert-auth", clientCA, "--trusted-ca-file")
	need(s.ClientCertURIAuth, "--client-cert-uri-auth", clientCA, "--trusted-ca-file")
	need(s.ClientCRLFile != "", "--client-crl-file", clientCA, "--trusted-ca-file")
	need(len(s.ClientCertAllowedHostname) > 0, "--client-cert-allowed-hostname", clientCA, "--trusted-ca-file")

	jwtNames := s.JWTIssuer != "" && s.JWTAudience != ""
	need(s.JWTKeysFile != "", "--jwt-keys-file", jwtNames, "--jwt-issuer and --jwt-audience")
	need(s.JWTIssuer+s.JWTAudience != "", "--jwt-issuer or --jwt-audience", s.JWTKeysFile != "", "--jwt-keys-file")

	need(peerTLS, "an https peer URL", s.PeerCertFile != "" && s.PeerKeyFile != "", "--peer-cert-file and --peer-key-file")
	need(s.PeerCertFile+s.PeerKeyFile != "", "--peer-cert-file or --peer-key-file", peerTLS, peerURL)
	need(peerCA, "--peer-trusted-ca-file", peerTLS, peerURL)
	need(s.PeerClientCertFile != "", "--peer-client-cert-file", peerTLS && s.PeerClientKeyFile != "", "--peer-client-key-file and "+peerURL)
	need(s.PeerClientKeyFile != "", "--peer-client-key-file", s.PeerClientCertFile != "", "--peer-client-cert-file")
	need(s.PeerClientCertAuth, "--peer-client-cert-auth", peerCA, "--peer-trusted-ca-file")
	need(s.PeerCRLFile != "", "--peer-crl-file", peerCA, "--peer-trusted-ca-file")
	need(len(s.PeerCertAllowedCN) > 0, "--peer-cert-allowed-cn", peerCA, "--peer-trusted-ca-file")
	need(len(s.PeerCertAllowedHostname) > 0, "--peer-cert-allowed-hostname", peerCA, "--peer-trusted-ca-file")
	need(s.TLSMinVersion == "TLS1.3", "--tls-min-version TLS1.3", s.TLSMaxVersion == "TLS1.3", "--tls-max-version TLS1.3")
	need(s.TLSMinVersion == "TLS1.3", "--tls-min-version", clientTLS || peerTLS, "an https URL")
	need(s.TLSMaxVersion == "TLS1.2", "--tls-max-version", clientTLS || peerTLS, "an https URL")
	need(len(s.CipherSuites) > 0, "--cipher-suites", clientTLS || peerTLS, "an https URL")
	need(len(s.CipherSuites) > 0, "--cipher-suites", s.TLSMinVersion != "TLS1.3", "--tls-min-version TLS1.2")

	_, _, err := s.cipherSuites()
	return errors.Join(append(mistakes, err)...)
}

// AfterApply is kong's hook. It refuses a blank where a template may have failed
// to name a file, which would let in whomever that file was meant to keep out.
func (s *Settings) AfterApply(named mentions) error {
	var mistakes []error
	blank := func(flag, value string, matters bool) {
		if matters && named[flag] && value == "" {
			mistakes = append(mistakes, fmt.Errorf("--%s is blank, so it keeps nobody out: name the file, or leave the setting out", flag))
		}
	}
	// etcd's sample file leaves the clients' authority blank, but says with client-cert-auth whether one is wanted.
	blank("trusted-ca-file", s.TrustedCAFile, s.CertFile != "" && !named["client-cert-auth"])
	blank("client-crl-file", s.ClientCRLFile, s.TrustedCAFile != "")
	blank("peer-trusted-ca-file", s.PeerTrustedCAFile, s.PeerCertFile != "")
	blank("peer-crl-file", s.PeerCRLFile, s.PeerTrustedCAFile != "")
	if named["store-id"] && s.StoreID == 0 { // an empty disk would found a store
		mistakes = append(mistakes, errors.New("--store-id is blank: give the ID that `swapline init` prints for a new store, or `swapline status` for one that runs"))
	}
	return errors.Join(mistakes...)
}

// cipherSuites returns the suites to offer, and the names of those left out because they are insecure.
func (s *Security) cipherSuites() (ids []uint16, insecure []string, err error) {
	unusable := func(name string) error {
		return fmt.Errorf("--cipher-suites: %q is unknown or insecure: use names such as TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256", name)
	}
	known := slices.Concat(tls.CipherSuites(), tls.InsecureCipherSuites())
	for _, name := range splitList(strings.Join(s.CipherSuites, ",")) {
		if name = strings.TrimSpace(name); strings.HasSuffix(name, "_CHACHA20_POLY1305") {
			name += "_SHA256" // which Go's first names for these lacked
		}
		switch i := slices.IndexFunc(known, func(suite *tls.CipherSuite) bool { return suite.Name == name }); {
		case i < 0:
			return nil, nil, unusable(name)
		case known[i].Insecure:
			insecure = append(insecure, name)
		case !slices.Contains(known[i].SupportedVersions, tls.VersionTLS12):
			return nil, nil, fmt.Errorf("--cipher-suites: %q is a suite of TLS 1.3, whose suites cannot be chosen: leave it out", name)
		default:
			ids = append(ids, known[i].ID)
		}
	}
	if len(ids) == 0 && len(insecure) > 0 {
		return nil, nil, unusable(insecure[0])
	}
	return ids, insecure, nil
}

// Certificates holds each side's certificates, or nil for a side without TLS.
type Certificates struct {
	Client, Peer *certs.Store
	Boundary     *certs.Boundary
	// Outsiders has the keys for JWTs.
	Outsiders identity.Namer
}

// OpenCertificates loads the files that valid settings name.
func (s *Security) OpenCertificates(logger *slog.Logger) (c Certificates, err error) {
	suites, insecure, err := s.cipherSuites()
	if err != nil {
		return c, err
	}
	if len(insecure) > 0 {
		logger.Warn("leaving insecure suites out of --cipher-suites", "suites", strings.Join(insecure, ","))
	}
	open := func(files certs.Files) (*certs.Store, error) {
		if files.Cert == "" {
			return nil, nil
		}
		files.MinVersion, files.MaxVersion = tlsVersions[s.TLSMinVersion], tlsVersions[s.TLSMaxVersion]
		files.CipherSuites = suites
		return certs.Open(files, logger)
	}
	if c.Client, err = open(certs.Files{
		Cert: s.CertFile, Key: s.KeyFile, Authorities: s.TrustedCAFile, Revocations: s.ClientCRLFile,
		Hosts:     s.ClientCertAllowedHostname,
		Protocols: []string{"http/1.1", "h2"}, // a client that offers both wants HTTP, and gRPC offers only h2
	}); err != nil {
		return c, fmt.Errorf("client TLS (--cert-file and its companions): %w", err)
	}
	if c.Peer, err = open(certs.Files{
		Cert: s.PeerCertFile, Key: s.PeerKeyFile, ClientCert: s.PeerClientCertFile, ClientKey: s.PeerClientKeyFile,
		Authorities: s.PeerTrustedCAFile, Revocations: s.PeerCRLFile, Names: s.PeerCertAllowedCN, Hosts: s.PeerCertAllowedHostname,
		Peers: true,
	}); err != nil {
		return c, fmt.Errorf("peer TLS (--peer-cert-file and its companions): %w", err)
	}
	c.Outsiders.URIs = s.ClientCertURIAuth
	if s.JWTKeysFile != "" {
		issuer := identity.Issuer{Name: s.JWTIssuer, Audience: s.JWTAudience, KeysFile: s.JWTKeysFile}
		c.Outsiders.JWTs, err = identity.NewVerifier(issuer, logger)
		if err != nil {
			return c, fmt.Errorf("--jwt-keys-file: %w", err)
		}
	}
	c.Boundary = certs.Separate(c.Peer, c.Client)
	if issuer, found := c.Peer.UnlistedIssuer(); found {
		logger.Warn("only replicas whose certificates have the same issuer will admit this one: list every replica's issuer in --peer-trusted-ca-file, or set --peer-cert-allowed-cn", "issuer", issuer)
	}
	return c, nil
}

// CheckDates fails if a certificate has expired, or is not valid yet.
func (c Certificates) CheckDates() error {
	return errors.Join(c.Client.CheckDates(), c.Peer.CheckDates())
}

// ExpectsNoPeers reports whether the settings are those of a one-replica store
// that was never told to listen for others.
func (s *Settings) ExpectsNoPeers() bool {
	return s.PeerPortUnnamed && len(s.Voters) == 1 && s.InitialClusterState == "new"
}

// GuardsLoopback reports whether the peer port relies on loopback to keep
// strangers out, and so has to refuse the machine's other users.
func (s *Settings) GuardsLoopback() bool {
	return !s.PeerTrustLocalUsers && slices.ContainsFunc(s.ListenPeerURLs, func(u URL) bool { return u.ip().IsLoopback() })
}

// OpenOffLoopback returns the client and peer URLs at which other machines can connect without a certificate.
func (s *Settings) OpenOffLoopback() URLs {
	return slices.Concat(s.clientURLs().open(s.TrustedCAFile), s.ListenPeerURLs.open(s.PeerTrustedCAFile))
}

// open returns the URLs at which other machines need no certificate, given the file of authorities for them.
func (urls URLs) open(authorities string) URLs {
	return slices.DeleteFunc(slices.Clone(urls), func(u URL) bool {
		return u.TLS && authorities != "" || u.Unix || u.ip().IsLoopback()
	})
}

// checkPeerPort refuses a way round the clients' certificates: whoever can use the peer port has the whole store.
func (s *Settings) checkPeerPort() error {
	open := s.ListenPeerURLs.open(s.PeerTrustedCAFile)
	if len(open) == 0 || s.TrustedCAFile == "" || !s.clientURLs().anyTLS() {
		return nil
	}
	return fmt.Errorf("clients need a certificate, but anyone can connect to %s as a replica, "+
		"and so read and change every key: use https with --peer-trusted-ca-file, or listen on loopback", open)
}

// PeerExposure explains how someone other than a replica could use the peer
// port, where no password is asked for, with the certificates as they are now.
// It is nil if nobody could.
func (s *Settings) PeerExposure(c Certificates) error {
	for _, u := range s.ListenPeerURLs {
		switch {
		case u.ip().IsLoopback():
		case !u.TLS || s.PeerTrustedCAFile == "":
			return fmt.Errorf("anyone can connect to %s as a replica: use https with --peer-trusted-ca-file, or listen on loopback", u)
		case c.Boundary.Shared():
			return fmt.Errorf("any client's certificate is accepted at %s as a replica's: give peers an authority of their own, or set --peer-cert-allowed-cn", u)
		}
	}
	return nil
}
