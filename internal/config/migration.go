package config

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/swapline/swapline/internal/certs"
	"github.com/swapline/swapline/internal/migrate/etcd"
)

// Migration names the etcd that a new cluster follows until it takes over.
type Migration struct {
	MigrateFrom         URLs   `placeholder:"URLS" help:"Have a new cluster follow the etcd with these client URLs, one for each member, until 'swapline migrate cut'."`
	MigrateCACert       string `name:"migrate-cacert" placeholder:"FILE" help:"Authority that signed etcd's certificates."`
	MigrateCert         string `placeholder:"FILE" help:"Certificate to show etcd, if it asks for one."`
	MigrateKey          string `placeholder:"FILE" help:"Its key."`
	MigrateUser         string `placeholder:"NAME" help:"A user of etcd with the root role, if authentication is on."`
	MigratePasswordFile string `placeholder:"FILE" help:"Has that user's password."`
}

func (m Migration) checkSource() error {
	switch certificates := m.MigrateCACert + m.MigrateCert + m.MigrateKey; {
	case slices.ContainsFunc(m.MigrateFrom, func(u URL) bool { return u.Unix }):
		return errors.New("--migrate-from takes http and https URLs, which every member can reach")
	case certificates != "" && !m.MigrateFrom.anyTLS():
		return errors.New("--migrate-cacert, --migrate-cert and --migrate-key need an https URL in --migrate-from: add that, or leave them out")
	case m.MigrateUser != "" && len(m.MigrateFrom) == 0:
		return errors.New("--migrate-user needs --migrate-from: add that, or leave this out")
	case (m.MigrateCert == "") != (m.MigrateKey == ""):
		return errors.New("--migrate-cert and --migrate-key go together: give both, or neither")
	case (m.MigrateUser == "") != (m.MigratePasswordFile == ""):
		return errors.New("--migrate-user and --migrate-password-file go together: give both, or neither")
	}
	return nil
}

// OpenSource reads the files that valid settings name.
func (m Migration) OpenSource() (source etcd.Settings, err error) {
	source = etcd.Settings{Endpoints: m.MigrateFrom.Strings(), User: m.MigrateUser}
	if m.MigrateFrom.anyTLS() {
		if source.TLS, err = certs.Dialling(m.MigrateCACert, m.MigrateCert, m.MigrateKey); err != nil {
			return source, fmt.Errorf("TLS for etcd (--migrate-cacert and its companions): %w", err)
		}
	}
	if m.MigrateCert != "" {
		source.CertifiedUser, err = certs.CommonName(m.MigrateCert, m.MigrateKey)
		if err != nil {
			return source, fmt.Errorf("--migrate-cert and --migrate-key: %w", err)
		}
	}
	if m.MigratePasswordFile != "" {
		password, err := os.ReadFile(m.MigratePasswordFile)
		if err != nil {
			return source, fmt.Errorf("--migrate-password-file: %w", err)
		}
		source.Password = strings.TrimRight(strings.TrimPrefix(string(password), "\ufeff"), "\r\n")
	}
	return source, nil
}
