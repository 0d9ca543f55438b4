package config

import (
	"errors"
	"fmt"

	"github.com/swapline/swapline/internal/compat"
)

// Upgrade says when the way back to an earlier release closes.
type Upgrade struct {
	HoldClusterVersion compat.Version `placeholder:"N" help:"Keep a cluster of version N there until 'swapline upgrade finish', so that replicas can go back to their earlier release."`
}

func (u Upgrade) checkHold(readReplica bool) error {
	switch v := u.HoldClusterVersion; {
	case v == 0:
	case v < compat.Oldest || v > compat.Newest:
		return fmt.Errorf("--hold-cluster-version must be from %d to %d", compat.Oldest, compat.Newest)
	case readReplica:
		return errors.New("--hold-cluster-version is for members: a read replica has no say in the cluster's version")
	}
	return nil
}
