//go:build external

package cluster_test

import "testing"

func TestCutOffEtcdLeaderIsReplaced(t *testing.T) { replaceCutOffLeader(t, []string{"etcd"}) }
