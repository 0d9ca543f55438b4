package datadir

import (
	"fmt"
	"slices"
)

// An EtcdVoter is a member of the etcd that a snapshot is of.
type EtcdVoter struct {
	Name     string
	PeerURLs []string
}

// EtcdVoters are all that had a vote. etcd ignores its --initial-cluster after the first start, so that may list
// any few of them. Swapline bootstraps from the same setting.
type EtcdVoters []EtcdVoter

// RequireMajority fails if one of these voters is among founders who are so few that the others could bootstrap too.
// Founders with other names and addresses are a cluster that somebody has designed anew.
func (all EtcdVoters) RequireMajority(founders map[string][]string) error {
	var names []string
	var isFounder bool
	for _, voter := range all {
		names = append(names, voter.Name)
		for name, urls := range founders {
			shared := slices.ContainsFunc(urls, func(url string) bool { return slices.Contains(voter.PeerURLs, url) })
			isFounder = isFounder || name == voter.Name || shared
		}
	}
	if !isFounder || 2*len(founders) > len(all) {
		return nil
	}
	slices.Sort(names)
	return fmt.Errorf("the snapshot is of an etcd with the voters %q, and --initial-cluster has only %d, "+
		"so the others could start a second store: list them all. "+
		"To go on with fewer, give that list to `swapline snapshot restore`",
		names, len(founders))
}
