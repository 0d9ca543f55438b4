package replica

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
)

// ErrOutdated refuses clients until the cluster has a version that this build can serve.
var ErrOutdated = status.Errorf(codes.Unavailable, "swapline: the data is of an earlier release, and no leader has raised the cluster's version to %d yet", compat.Oldest)

// Outdated reports whether clients are to get ErrOutdated. A blank file says nothing of the cluster's version.
func (r *Replica) Outdated() bool {
	return r.store.Version() < compat.Oldest && r.store.Identity().Cluster != 0 && r.store.Applier.Applied() > 0
}

// Current returns why this replica cannot answer such a read from its own file, if it cannot.
func (r *Replica) Current(consistency read.Consistency) error {
	if r.Outdated() {
		return ErrOutdated
	}
	if err := r.migration.Refusal(); err != nil {
		return err
	}
	return r.reads.Current(consistency)
}

// HoldVersion keeps the cluster at its version until FinishUpgrade, and returns that version.
func (r *Replica) HoldVersion(ctx context.Context, c state.Credential) (compat.Version, error) {
	if err := r.maySteerUpgrade(ctx, c); err != nil {
		return 0, err
	}
	if now := r.store.Version(); now < compat.Fourth {
		return 0, status.Errorf(codes.FailedPrecondition, "swapline: a cluster at version %d cannot record a hold: start its members with --hold-cluster-version %[1]d", now)
	}
	return r.steerUpgrade(ctx, state.HoldVersion(true))
}

// FinishUpgrade ends any hold, raises the cluster's version to this build's, and returns that.
// It changes nothing unless every member has this build.
func (r *Replica) FinishUpgrade(ctx context.Context, c state.Credential) (compat.Version, error) {
	if err := r.maySteerUpgrade(ctx, c); err != nil {
		return 0, err
	}
	var commands []state.Command
	if r.store.Version() >= compat.Fourth {
		commands = append(commands, state.HoldVersion(false))
	}
	if r.store.Version() < compat.Newest {
		if builds, err := r.upgrade.Builds(ctx); err != nil {
			return 0, AsStatus(err)
		} else if len(builds.Behind) > 0 {
			return 0, status.Errorf(codes.FailedPrecondition, "swapline: the members %q do not answer with the new build: upgrade, start or remove them", builds.Behind)
		}
		commands = append(commands, state.RaiseVersion(compat.Newest))
	}
	return r.steerUpgrade(ctx, commands...)
}

// maySteerUpgrade also makes sure that this replica knows the present version, members and rights.
func (r *Replica) maySteerUpgrade(ctx context.Context, c state.Credential) error {
	if err := r.Current(read.Linearizable); err != nil {
		return AsStatus(err)
	}
	return r.reads.MayAdminister(ctx, c)
}

// steerUpgrade commits the commands in order, and returns the version that they leave.
func (r *Replica) steerUpgrade(ctx context.Context, commands ...state.Command) (compat.Version, error) {
	for _, command := range commands {
		if err := r.commitAndApply(ctx, command); err != nil {
			return 0, err
		}
	}
	return r.store.Version(), nil
}
