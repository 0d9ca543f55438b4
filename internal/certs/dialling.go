package certs

import "crypto/tls"

// Dialling returns the configuration of a program that only dials. Without a file of authorities it trusts the
// machine's, and without a certificate it shows none. Each handshake reads the certificate afresh.
func Dialling(authorities, cert, key string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if authorities != "" {
		trusted, err := loadAuthorities(authorities)
		if err != nil {
			return nil, err
		}
		config.RootCAs = poolOf(trusted)
	}
	if cert == "" {
		return config, nil
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := loadPair(cert, key)
		if err != nil {
			return nil, err
		}
		return &pair[0], nil
	}
	_, err := loadPair(cert, key)
	return config, err
}

// CommonName returns the name in a certificate.
func CommonName(cert, key string) (string, error) {
	pair, err := loadPair(cert, key)
	if err != nil {
		return "", err
	}
	return pair[0].Leaf.Subject.CommonName, nil
}
