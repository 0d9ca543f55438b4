//go:build faults || external

package scenarios

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// command runs a subcommand against one replica.
func (s *stage) command(n *node, args ...string) (string, error) {
	output, err := exec.CommandContext(s.within(patience), clustertest.Binary(s.t), append(args, "--endpoints", n.ClientURL)...).CombinedOutput()
	return string(output), err
}

// awaitCommand repeats a command until it prints these words, and returns its last error.
func (s *stage) awaitCommand(n *node, words string, args ...string) (err error) {
	s.t.Helper()
	s.eventually(fmt.Sprintf("swapline %v says %q", args, words), func() error {
		var output string
		if output, err = s.command(n, args...); !strings.Contains(output, words) {
			return fmt.Errorf("it says: %s", output)
		}
		return nil
	})
	return err
}

// matches requires text to have every pattern.
func (s *stage) matches(text string, patterns ...string) {
	s.t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)" + pattern).MatchString(text) {
			s.t.Fatalf("nothing matches %s in:\n%s", pattern, text[max(0, len(text)-5000):])
		}
	}
}

func (s *stage) succeeds(_ any, err error) {
	s.t.Helper()
	s.must(err)
}

// rootAndApp turns authentication on, and returns clients for root and for a user who has only /app/.
func (s *stage) rootAndApp(n *node) (root, app *clientv3.Client) {
	as := func(name, password string) *clientv3.Client {
		return clustertest.Client(s.t, clientv3.Config{Endpoints: []string{n.ClientURL}, TLS: s.ClientTLS(), Username: name, Password: password})
	}
	ctx, nobody := s.within(patience), as("", "")
	s.succeeds(nobody.UserAdd(ctx, "root", "SECRET"))
	s.succeeds(nobody.UserGrantRole(ctx, "root", "root"))
	s.succeeds(nobody.AuthEnable(ctx))
	root = as("root", "SECRET")
	s.succeeds(root.UserAdd(ctx, "app", "SECRET"))
	s.succeeds(root.RoleAdd(ctx, "apps"))
	s.succeeds(root.RoleGrantPermission(ctx, "apps", "/app/", "/app0", clientv3.PermissionType(clientv3.PermReadWrite)))
	s.succeeds(root.UserGrantRole(ctx, "app", "apps"))
	return root, as("app", "SECRET")
}
