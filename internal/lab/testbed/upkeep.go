package testbed

import (
	"cmp"
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/swapline/swapline/internal/trouble"
)

// ErrNoTroubles means that a disk was to hang under a server that cannot be made to.
var ErrNoTroubles = errors.New("a disk can hang only under a server from 'go build -tags troubles ./cmd/swapline'")

func checkTroubles(program string) error {
	path, err := exec.LookPath(program)
	if err != nil {
		return err
	}
	if built, err := buildinfo.ReadFile(path); err == nil {
		for _, setting := range built.Settings {
			if setting.Key == "-tags" && slices.Contains(strings.Split(setting.Value, ","), "troubles") {
				return nil
			}
		}
	}
	return ErrNoTroubles
}

func (t *Testbed) troubleDir(index int) string {
	return filepath.Join(t.Dir, fmt.Sprint("troubles-", index))
}

func (t *Testbed) hungDiskPath(r *Replica) string {
	return filepath.Join(t.troubleDir(r.Node.Index), string(trouble.HungDisk))
}

// HangDisk makes every sync of a replica wait, until FreeDisk. It needs Settings.Troubles.
func (t *Testbed) HangDisk(r *Replica) error { return os.MkdirAll(t.hungDiskPath(r), 0o700) }

// FreeDisk lets those syncs go on.
func (t *Testbed) FreeDisk(r *Replica) error { return os.Remove(t.hungDiskPath(r)) }

// Drain moves a replica's clients away, and waits until it is safe to stop.
func (t *Testbed) Drain(ctx context.Context, r *Replica, over time.Duration) error {
	command, err := ServerCommand(t.options.Server)
	if err != nil {
		return err
	}
	drain := exec.CommandContext(ctx, command[0], "drain", r.Endpoint, "--over", over.String())
	login := cmp.Or(t.rootLogin, t.options.User)
	drain.Env = append(os.Environ(), "SWAPLINE_CACERT="+t.Target.CAFile, "SWAPLINE_USER="+login)
	if t.Target.CertFile != "" {
		drain.Args = append(drain.Args, "--cert", t.Target.CertFile, "--key", t.Target.CertFile)
	}
	if output, err := drain.CombinedOutput(); err != nil {
		return fmt.Errorf("drain %s: %w: %s", r.Name, err, output)
	}
	return nil
}
