package peer

import (
	"cmp"
	"slices"
	"sync"
)

// Directory holds the ways to each member. A dial that names a member tries
// them all, and the handshake shows which lead to it. So a wrong or outdated
// address costs time and does no other harm.
type Directory struct {
	mu      sync.RWMutex
	members map[uint64]*ways
}

// ways lists how to reach one member, the best first.
type ways struct {
	// listed are its URLs in the membership.
	listed []string
	// worked is the URL at which it last answered.
	worked string
	// hints are where else it is said to be.
	hints []string
	// inbound is a connection from it, on which it can be asked to call back.
	inbound *Conn
}

// Set enters a member, or changes its listed URLs and its hints.
func (d *Directory) Set(member uint64, listed, hints []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.members[member] == nil {
		d.members[member] = new(ways)
	}
	d.members[member].listed, d.members[member].hints = listed, hints
}

// Forget drops a former member.
func (d *Directory) Forget(member uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.members, member)
}

// SetInbound notes a connection from a member that has been entered. The other
// end should pass the ticket of each Notice to CallBack. Nobody else sees the tickets.
func (d *Directory) SetInbound(conn *Conn) {
	d.update(conn.Remote.Member, func(w *ways) { w.inbound = conn })
}

// Address returns the likeliest address of a member, if it has been entered.
func (d *Directory) Address(member uint64) (Address, bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	w := d.members[member]
	if w == nil || len(w.listed) == 0 {
		return Address{}, false
	}
	return Address{URL: cmp.Or(w.worked, w.listed[0]), Member: member}, true
}

func (d *Directory) has(member uint64) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.members[member] != nil
}

func (d *Directory) update(member uint64, change func(*ways)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if w := d.members[member]; w != nil {
		change(w)
	}
}

// lookUp returns the URLs to try, in order, and the inbound connection if one is open.
func (d *Directory) lookUp(to Address) (urls []string, inbound *Conn) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	w := d.members[to.Member]
	if w == nil {
		w = &ways{listed: []string{to.URL}}
	}
	if slices.Contains(w.listed, w.worked) && w.worked != "" {
		urls = append(urls, w.worked)
	}
	for _, url := range slices.Concat(w.listed, []string{w.worked}, w.hints) {
		if url != "" && !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	if w.inbound != nil && !w.inbound.closed() {
		inbound = w.inbound
	}
	return urls, inbound
}
