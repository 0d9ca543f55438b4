package cluster

import (
	"slices"
	"time"
)

// Cut says how a link fails.
type Cut int

const (
	// Intact links carry everything.
	Intact Cut = iota
	// BlackHole holds the bytes and tells nobody. Connections that are still
	// open when the link heals get them then, as with lost TCP packets.
	BlackHole
	// Reset breaks every connection that is dialled over the link or has
	// bytes to send over it.
	Reset
)

// Link is the condition of the bytes that one node sends to another,
// whichever of them dialled. The zero Link is healthy.
type Link struct {
	Cut            Cut
	Delay          time.Duration // one way
	BytesPerSecond int           // shared by the link's connections; zero means no cap
	PacketBytes    int           // what gets past that cap at a time; zero means up to 64 KiB
	// LargestPacket, if set, holds up a connection at its first larger write, as a path with too small an MTU does.
	LargestPacket int
}

// SetLink sets one direction between two nodes. It needs Options.Proxy.
func (c *Cluster) SetLink(from, to *Node, link Link) {
	if !c.options.Proxy {
		panic("cluster: network faults need Options.Proxy")
	}
	c.network.wire(from, to).set(link)
}

// SetLinks sets the direction from each node of one group to each of another.
func (c *Cluster) SetLinks(from, to []*Node, link Link) {
	for _, sender := range from {
		for _, receiver := range to {
			if sender != receiver {
				c.SetLink(sender, receiver, link)
			}
		}
	}
}

// Partition cuts the given nodes off from all others, in both directions.
// They still reach each other, and clients still reach everyone.
func (c *Cluster) Partition(cut Cut, side ...*Node) {
	c.SetLinks(side, c.Others(side...), Link{Cut: cut})
	c.SetLinks(c.Others(side...), side, Link{Cut: cut})
}

// Heal makes every link healthy, removing delays and caps too.
func (c *Cluster) Heal() { c.SetLinks(c.Nodes(), c.Nodes(), Link{}) }

// Others lists every node but the given ones.
func (c *Cluster) Others(except ...*Node) []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return slices.Contains(except, n) })
}
