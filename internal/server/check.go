package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"

	"github.com/swapline/swapline/internal/cluster/proof/counterfile"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/node/datadir"
)

// Check returns all that would stop a start, or keep clients out, as far as that can be told
// while another server runs. It leaves nothing behind.
//
// If snapshot names a file, the replica is to be restored from it, here and by this user.
// Otherwise the settings may be for another machine, so this one's ports and rights are not tried.
func (s Server) Check(ctx context.Context, snapshot string) error {
	set, voter := s.Settings, !s.Settings.StartsAsReadReplica() || s.Settings.Spare
	ports := append(s.clientPorts(), portsOf("--listen-peer-urls", set.ListenPeerURLs)...)
	authOn, err := datadir.Foresee(set.DataDir)
	problems := []error{err, checkClashes(ports), s.Certificates.CheckDates(), s.checkVotersListed()}
	problems = append(problems, s.checkImported())
	if set.CounterDir != "" && voter { // a read replica keeps no counter
		if err := counterfile.Check(set.CounterDir, datadir.LiveIn(set.DataDir).Log()); err != nil {
			problems = append(problems, fmt.Errorf("--counter-dir: %w", err))
		}
	}
	if snapshot != "" {
		status, err := backup.Inspect(ctx, snapshot, true)
		authOn = status.AuthEnabled
		problems = append(problems, err, datadir.CheckAccess(set.DataDir, voter), backup.RequireEmpty(set.DataDir), s.tryPorts(ports))
		if err == nil && !set.StartsAsReadReplica() {
			voters, err := backup.EtcdVotersIn(ctx, snapshot)
			problems = append(problems, err, voters.RequireMajority(set.Voters))
		}
		if err := status.CheckRewritable(set.Limits()); err != nil {
			s.Logger.Warn("a key in the snapshot can be read, but not written again", "reason", err)
		}
	}
	if exposure := set.PeerExposure(s.Certificates); exposure != nil && authOn {
		problems = append(problems, fmt.Errorf("authentication is on, but %w", exposure))
	} else if exposure != nil {
		s.Logger.Warn("these settings will be refused if authentication is ever on", "reason", exposure)
	}
	return errors.Join(problems...)
}

// checkVotersListed fails for a new voter of a named store whose settings list nobody. With an empty directory it
// would have no peer to ask. After `swapline init` or a restore, it would start without the other voters.
func (s Server) checkVotersListed() error {
	set := s.Settings
	if set.StartsAsReadReplica() || set.InitialCluster != "" || set.StoreID == 0 {
		return nil
	}
	id, _ := datadir.LiveIn(set.DataDir).Identity() // there is none before the first start
	knowsItsPeers := id.Cluster != 0 || id.Seed != nil && len(id.Seed.Peers) > 0
	if knowsItsPeers {
		return nil
	}
	return errors.New("--store-id is set, and neither --initial-cluster nor --follow is: " +
		"list every voter in --initial-cluster, even if this is the only one")
}

// checkImported fails if the disk has a snapshot of etcd, and would bootstrap with a minority of that one's voters.
func (s Server) checkImported() error {
	id, _ := datadir.LiveIn(s.Settings.DataDir).Identity() // there is none before the first start
	if id.Seed == nil || id.Cluster != 0 || s.Settings.StartsAsReadReplica() {
		return nil
	}
	return id.Seed.EtcdVoters.RequireMajority(s.Settings.Voters)
}

// tryPorts lets a port in use pass, since the server that is to be replaced has it.
func (s Server) tryPorts(ports []port) error {
	var problems []error
	for _, p := range ports {
		if listener, err := p.open(); err == nil {
			listener.Close()
		} else if errors.Is(err, syscall.EADDRINUSE) {
			s.Logger.Warn("a port is in use, and must be free at the start", "flag", p.flag, "url", p.String())
		} else {
			problems = append(problems, err)
		}
	}
	return errors.Join(problems...)
}

func checkClashes(ports []port) error {
	var problems []error
	for i, p := range ports {
		if j := slices.IndexFunc(ports[:i], p.clashesWith); j >= 0 {
			problems = append(problems, fmt.Errorf("%s has %s and %s has %s: give each a port of its own", ports[j].flag, ports[j].URL, p.flag, p.URL))
		}
	}
	return errors.Join(problems...)
}

func (p port) clashesWith(other port) bool {
	if p.Unix || other.Unix {
		return p.Address == other.Address
	}
	host, number, _ := net.SplitHostPort(p.Address)
	otherHost, otherNumber, _ := net.SplitHostPort(other.Address)
	return number == otherNumber && (host == otherHost || net.ParseIP(host).IsUnspecified() || net.ParseIP(otherHost).IsUnspecified())
}
