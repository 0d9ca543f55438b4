package cluster

import (
	"slices"
	"strings"
)

// SpareURL reserves a peer URL at which nobody listens. No proxy stands in front of it.
func (c *Cluster) SpareURL() (string, error) {
	addresses, err := c.ports.reserve(1)
	if err != nil {
		return "", err
	}
	if c.options.TLS {
		return "https://" + addresses[0], nil
	}
	return "http://" + addresses[0], nil
}

// Move has the node listen at one peer URL and advertise another, from its next
// start. PeerURL and the other nodes' flags stay as they are.
func (n *Node) Move(listen, advertise string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	flags := slices.DeleteFunc(slices.Clone(n.joinFlags), func(flag string) bool { return strings.Contains(flag, "-peer-urls=") })
	for i, flag := range flags {
		if list, ok := strings.CutPrefix(flag, "--initial-cluster="); ok {
			others := slices.DeleteFunc(strings.Split(list, ","), func(entry string) bool { return strings.HasPrefix(entry, n.Name+"=") })
			flags[i] = "--initial-cluster=" + strings.Join(append(others, n.Name+"="+advertise), ",")
		}
	}
	n.joinFlags = append(flags, "--listen-peer-urls="+listen, "--initial-advertise-peer-urls="+advertise)
}

// Stay undoes a Move that changed only where the node listens.
func (n *Node) Stay() { n.Move(n.listenPeerURL, n.PeerURL) }
