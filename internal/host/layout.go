// Package host runs one machine's share of a fixed layout of replicas. Every
// machine works out the same layout from the same flags, so they need no
// coordinator, and nothing here listens on the network.
package host

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/swapline/swapline/internal/state"
)

// Voters is the number of voters in each cluster.
const Voters = 5

// Layout describes clusters spread over hosts.
type Layout struct {
	Hosts    []string
	Clusters int
	// ReadReplicas is the number in each cluster.
	ReadReplicas int
	// BasePort is the first client port on each host. Each replica takes two ports.
	BasePort int
	// Scheme is http or https, for clients and peers alike.
	Scheme string
	// FirstStore is the first cluster's store ID. If it is zero, empty voters found their cluster by themselves.
	FirstStore state.StoreID
}

// Replica is one process in a layout.
type Replica struct {
	Name        string `json:"name"`
	Cluster     int    `json:"cluster"`
	Host        int    `json:"host"`
	ReadReplica bool   `json:"readReplica"`
	ClientURL   string `json:"clientURL"`
	PeerURL     string `json:"peerURL"`
	port        int
}

// Replicas places every replica. Voters go round the hosts in turn, so no
// cluster has two on one host. Read replicas go round the hosts that have no
// voter, if there are any.
func (l Layout) Replicas() ([]Replica, error) {
	if err := l.check(); err != nil {
		return nil, err
	}
	var replicas []Replica
	placed := make([]int, len(l.Hosts))
	place := func(r Replica) {
		r.port = l.BasePort + 2*placed[r.Host]
		r.ClientURL, r.PeerURL = l.url(l.Hosts[r.Host], r.port), l.url(l.Hosts[r.Host], r.port+1)
		placed[r.Host]++
		replicas = append(replicas, r)
	}
	voters := l.Clusters * Voters
	for i := range voters {
		place(Replica{Name: fmt.Sprintf("c%d-v%d", i/Voters, i%Voters), Cluster: i / Voters, Host: i % len(l.Hosts)})
	}
	free := len(l.Hosts) - voters
	for i := range l.Clusters * l.ReadReplicas {
		host := (voters + i) % len(l.Hosts)
		if free > 0 {
			host = voters + i%free
		}
		cluster := i / l.ReadReplicas
		place(Replica{Name: fmt.Sprintf("c%d-r%d", cluster, i%l.ReadReplicas), Cluster: cluster, Host: host, ReadReplica: true})
	}
	if last := l.BasePort + 2*slices.Max(placed) - 1; l.BasePort < 1 || last > 65535 {
		return nil, fmt.Errorf("the layout needs ports %d to %d on a host: change --base-port, or add hosts", l.BasePort, last)
	}
	return replicas, nil
}

func (l Layout) check() error {
	distinct := slices.Compact(slices.Sorted(slices.Values(l.Hosts)))
	switch {
	case len(distinct) != len(l.Hosts):
		return errors.New("--hosts names a host twice")
	case len(l.Hosts) < Voters:
		return fmt.Errorf("--hosts names %d hosts, and each cluster's %d voters need one each", len(l.Hosts), Voters)
	case l.Clusters < 1 || l.ReadReplicas < 0:
		return errors.New("--clusters must be at least 1, and --read-replicas at least 0")
	}
	for _, host := range l.Hosts {
		if host == "" || net.ParseIP(host) == nil && strings.ContainsAny(host, ":/=, \t\r\n") {
			return fmt.Errorf("--hosts has %q, which is not a bare host name or address", host)
		}
	}
	return nil
}

func (l Layout) url(host string, port int) string {
	return l.Scheme + "://" + net.JoinHostPort(host, strconv.Itoa(port))
}

// flags returns the serve flags of one of the replicas, which listens on this address.
func (l Layout) flags(r Replica, all []Replica, listen string) []string {
	var named, urls []string
	for _, voter := range all[r.Cluster*Voters:][:Voters] {
		named, urls = append(named, voter.Name+"="+voter.PeerURL), append(urls, voter.PeerURL)
	}
	flags := []string{
		"--name=" + r.Name,
		"--listen-client-urls=" + l.url(listen, r.port), "--advertise-client-urls=" + r.ClientURL,
		"--listen-peer-urls=" + l.url(listen, r.port+1), "--initial-advertise-peer-urls=" + r.PeerURL,
	}
	if l.FirstStore != 0 {
		flags = append(flags, "--store-id="+l.storeOf(r).String())
	}
	if r.ReadReplica {
		return append(flags, "--follow="+strings.Join(urls, ","))
	}
	// The token is the operator's to give. One that every layout had would let an empty disk join another store.
	return append(flags, "--initial-cluster="+strings.Join(named, ","))
}
