//go:build external

package clienttest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestPatroniWithAPasswordFindsTheMembers(t *testing.T) {
	t.Parallel()
	voter := clustertest.Start(t, cluster.Options{Size: 1})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	s, address := &swap{t: t, ctx: ctx, Cluster: voter}, strings.TrimPrefix(voter.Node(0).ClientURL, "http://")
	s.enableAuthAt(address)
	settings := filepath.Join(t.TempDir(), "patroni.yaml")
	s.check(os.WriteFile(settings, fmt.Appendf(nil, "scope: test\netcd3: {hosts: %q, username: root, password: secret}", address), 0o600))
	for line := range s.start(exec.CommandContext(ctx, "/usr/bin/patronictl", "-c", settings, "list")).lines {
		if strings.Contains(line, "Failed to get list of machines") {
			knownbug.Fails(t, errors.New(line))
			return
		}
	}
	knownbug.Fails(t, nil)
}
