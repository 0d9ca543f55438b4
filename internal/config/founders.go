package config

import (
	"cmp"
	"errors"
)

// Founder holds the flags of `swapline snapshot restore` that say which member a
// restored directory is for. They are etcdutl's.
type Founder struct {
	Name                     string `default:"default" help:"This replica's name."`
	DataDir                  string `placeholder:"DIR" help:"The directory to create (default: NAME.swapline)."`
	InitialCluster           string `placeholder:"NAME=URL,..." help:"Every voter's name and peer URL (default: what swapline serve is given)."`
	InitialAdvertisePeerURLs URLs   `name:"initial-advertise-peer-urls" placeholder:"URLS" help:"This replica's entry in --initial-cluster."`
	InitialClusterToken      string `help:"Has no effect here: a restored cluster always draws a new ID."`
}

// Resolve checks the flags as `swapline serve` would, and returns the data
// directory and each voter's peer URLs. There are no voters without --initial-cluster.
// It returns the directory with an error too, if that is known.
func (f Founder) Resolve() (dataDir string, voters map[string][]string, err error) {
	if f.Name == "" {
		return f.DataDir, nil, errors.New("--name is empty: give this replica's name")
	}
	dataDir = cmp.Or(f.DataDir, f.Name+".swapline")
	if len(f.InitialCluster) == 0 {
		return dataDir, nil, nil
	}
	cluster := Membership{InitialCluster: f.InitialCluster, HeartbeatInterval: 1, ElectionTimeout: minHeartbeats}
	err = cluster.complete(&Member{Name: f.Name, InitialAdvertisePeerURLs: f.InitialAdvertisePeerURLs})
	return dataDir, cluster.Voters, err
}
