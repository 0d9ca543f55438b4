package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/swapline/swapline/internal/storage/backup"
	"github.com/swapline/swapline/internal/storage/datadir"
)

// Check returns all that would stop a start, or keep clients out, as far as that can be told
// while another server runs. It leaves nothing behind. If snapshot names a file, the
// replica is to be restored from it.
func (s Server) Check(ctx context.Context, snapshot string) error {
	set := s.Settings
	authOn, err := datadir.Foresee(set.DataDir, len(set.Follow) == 0)
	problems := []error{err, s.checkPorts(), s.checkCertificates()}
	if set.Archive != "" {
		if nearest, err := datadir.RequireWritable(set.Archive); err != nil {
			problems = append(problems, fmt.Errorf("--archive: cannot write in %s: make %s a directory that belongs to the replica's user", nearest, set.Archive))
		}
	}
	if snapshot != "" {
		status, err := backup.Inspect(ctx, snapshot, true)
		authOn, problems = status.AuthEnabled, append(problems, err, backup.CheckTarget(set.DataDir))
		if status.LargestPut > set.MaxRequestBytes {
			s.Logger.Warn("a key in the snapshot could not be written again: raise --max-request-bytes", "needs", status.LargestPut)
		}
	}
	if exposure := set.PeerExposure(s.Certificates); exposure != nil && authOn {
		problems = append(problems, fmt.Errorf("authentication is on, but %w", exposure))
	} else if exposure != nil {
		s.Logger.Warn("these settings will be refused if authentication is ever on", "reason", exposure)
	}
	return errors.Join(problems...)
}

// checkPorts lets a port in use pass, since the server that is to be replaced has it.
func (s Server) checkPorts() error {
	var problems []error
	ports := append(s.clientPorts(), portsOf("--listen-peer-urls", s.Settings.ListenPeerURLs)...)
	for _, p := range ports {
		if listener, err := p.open(); err == nil {
			listener.Close()
		} else if errors.Is(err, syscall.EADDRINUSE) {
			s.Logger.Warn("a port is in use, and must be free at the start", "flag", p.flag, "url", p.String())
		} else {
			problems = append(problems, err)
		}
	}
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
	a, errA := net.ResolveTCPAddr("tcp", p.Address)
	b, errB := net.ResolveTCPAddr("tcp", other.Address)
	return errA == nil && errB == nil && a.Port != 0 && a.Port == b.Port && (a.IP.Equal(b.IP) || a.IP.IsUnspecified() || b.IP.IsUnspecified())
}

// checkCertificates returns an error for each of this replica's own that others would refuse for its dates.
func (s Server) checkCertificates() error {
	return errors.Join(s.Certificates.Client.CheckDates(time.Now()), s.Certificates.Peer.CheckDates(time.Now()))
}
