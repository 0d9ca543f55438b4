package testbed

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/dataset"
)

// usersInFlight is how many users without passwords are added at a time.
const usersInFlight = 64

// Roles says what the users that certificates name may read and write.
type Roles struct {
	Common []string              // prefixes for every user
	Own    func(user int) string // a prefix for each
}

// WriteCertificates makes all that a cluster on those hosts and its load need for mutual TLS.
// It returns the flags for each replica.
func WriteCertificates(dir string, hosts []string, users int) (flags []string, _ error) {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	authority, err := cluster.NewAuthority(cluster.CertificateDir(dir), hosts, true)
	if err != nil {
		return nil, err
	}
	return authority.Flags(), certify(authority, client.CertifiedUsers{Count: users, Dir: dir})
}

func certify(authority *cluster.Authority, users client.CertifiedUsers) error {
	for number := range users.Count {
		if err := authority.Certify(users.Name(number), users.File(number)); err != nil {
			return err
		}
	}
	return nil
}

// useCertificates reaches a running cluster with what WriteCertificates made.
func (t *Testbed) useCertificates(dir cluster.CertificateDir) error {
	t.Target.CAFile, t.Target.CertFile = dir.CertFile(), dir.RootFile()
	if !t.options.ClientCerts {
		return nil
	}
	t.Certified = client.CertifiedUsers{Count: t.options.Users, Dir: string(dir)}
	if _, err := os.Stat(t.Certified.File(t.Certified.Count - 1)); err != nil {
		return fmt.Errorf("the load needs certificates for %d users: %w", t.Certified.Count, err)
	}
	return nil
}

// admitCertifiedUsers gives each user a role of its own and the common role, and turns authentication on.
// Users and roles that an earlier run has added stay.
func (t *Testbed) admitCertifiedUsers(ctx context.Context) error {
	const root, common = "root", "common"
	if t.Certified.Count == 0 {
		return nil
	}
	if err := t.addRole(ctx, common, t.settings.Roles.Common...); err != nil {
		return err
	}
	var adding errgroup.Group
	adding.SetLimit(usersInFlight)
	adding.Go(func() error { return errors.Join(t.addRole(ctx, root), t.addCertifiedUser(ctx, root, root)) })
	for number := range t.Certified.Count {
		adding.Go(func() error {
			name := t.Certified.Name(number)
			return errors.Join(
				t.addRole(ctx, name, t.settings.Roles.Own(number)),
				t.addCertifiedUser(ctx, name, name, common))
		})
	}
	if err := adding.Wait(); err != nil {
		return err
	}
	_, err := t.Admin.AuthEnable(ctx)
	return err
}

func (t *Testbed) addRole(ctx context.Context, name string, prefixes ...string) error {
	if _, err := t.Admin.RoleAdd(ctx, name); err != nil && !errors.Is(err, rpctypes.ErrRoleAlreadyExist) {
		return err
	}
	readWrite := clientv3.PermissionType(clientv3.PermReadWrite)
	for _, prefix := range prefixes {
		_, err := t.Admin.RoleGrantPermission(ctx, name, prefix, clientv3.GetPrefixRangeEnd(prefix), readWrite)
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *Testbed) addCertifiedUser(ctx context.Context, name string, roles ...string) error {
	_, err := t.Admin.UserAddWithOptions(ctx, name, "", &clientv3.UserAddOptions{NoPassword: true})
	if err != nil && !errors.Is(err, rpctypes.ErrUserAlreadyExist) {
		return err
	}
	for _, role := range roles {
		if _, err := t.Admin.UserGrantRole(ctx, name, role); err != nil {
			return err
		}
	}
	return nil
}

func (t *Testbed) enableAuth(ctx context.Context) error {
	if t.options.ClientCerts {
		t.Certified = client.CertifiedUsers{Count: t.options.Users, Dir: t.Dir}
		if err := certify(t.Cluster.Authority(), t.Certified); err != nil {
			return err
		}
		return t.admitCertifiedUsers(ctx)
	}
	const root, machine = "root", "machine"
	password := rand.Text()
	t.rootLogin = root + ":" + password
	for name, prefixes := range map[string][]string{root: nil, machine: {dataset.Prefix}} {
		_, userErr := t.Admin.UserAdd(ctx, name, password)
		roleErr := t.addRole(ctx, name, prefixes...)
		_, grantErr := t.Admin.UserGrantRole(ctx, name, name)
		if err := errors.Join(userErr, roleErr, grantErr); err != nil {
			return err
		}
	}
	if err := t.addUsers(ctx, machine); err != nil {
		return err
	}
	_, enableErr := t.Admin.AuthEnable(ctx)
	var rootErr, machineErr error
	t.adminToken, rootErr = t.logIn(ctx, root, password)
	t.Target.Token, machineErr = t.logIn(ctx, machine, password)
	return errors.Join(enableErr, rootErr, machineErr)
}

func (t *Testbed) addUsers(ctx context.Context, role string) error {
	t.Users = client.Users{Count: t.options.Users, Secret: rand.Text()}
	var adding errgroup.Group
	adding.SetLimit(runtime.NumCPU()) // each is a hash
	for number := range t.Users.Count {
		adding.Go(func() error {
			name, password := t.Users.Login(number)
			_, addErr := t.Admin.UserAdd(ctx, name, password)
			_, grantErr := t.Admin.UserGrantRole(ctx, name, role)
			return errors.Join(addErr, grantErr)
		})
	}
	return adding.Wait()
}

// logIn gets one token for all connections: checking a password for each
// would measure bcrypt.
func (t *Testbed) logIn(ctx context.Context, name, password string) (string, error) {
	anonymous, err := t.Target.Client()
	if err != nil {
		return "", err
	}
	defer anonymous.Close()
	reply, err := anonymous.Authenticate(ctx, name, password)
	if err != nil {
		return "", fmt.Errorf("log in as %s: %w", name, err)
	}
	return reply.Token, nil
}
