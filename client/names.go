package client

// A name that was given may stand for several replicas. A dialler would take the first address that accepts, and a
// paused replica's kernel does. So each address of such a name is an endpoint of its own.

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

// A lookUp is [net.Resolver.LookupNetIP].
type lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

// resolve looks the given names up. Answers that are late serve the next round of dials.
func (p *pool) resolve() {
	if p.lookUp == nil {
		return
	}
	waited, done := context.WithTimeout(p.life, rules.LookUpPatience)
	defer done()
	var lookUps sync.WaitGroup
	for _, name := range p.given {
		host, _, err := net.SplitHostPort(name.address)
		if _, notAnAddress := netip.ParseAddr(host); name.network != "tcp" || err != nil || notAnAddress == nil {
			continue
		}
		lookUps.Go(func() {
			ctx, cancel := context.WithTimeout(p.life, rules.DialLimit)
			defer cancel()
			if addresses, err := p.lookUp(ctx, "ip", host); err == nil && len(addresses) > 0 { // or else the last will do
				p.setAddresses(name, addresses)
			}
		})
	}
	go func() {
		lookUps.Wait()
		done()
	}()
	<-waited.Done()
}

// setAddresses replaces the endpoints of a name.
func (p *pool) setAddresses(name place, addresses []netip.Addr) {
	if len(addresses) == 1 || len(addresses) == 2 && addresses[0].Unmap().Is4() != addresses[1].Unmap().Is4() {
		addresses = []netip.Addr{{}} // it is one machine, and the dialler knows best which address to take
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	old := p.endpoints
	ofName := func(e *endpoint) bool { return e.given && e.address == name.address }
	p.endpoints = slices.DeleteFunc(slices.Clone(old), ofName)
	for _, address := range addresses {
		at := name
		at.ip = address.Unmap()
		e := newEndpoint(at, true)
		if known := slices.IndexFunc(old, func(e *endpoint) bool { return e.given && e.place == at }); known >= 0 {
			e = old[known]
		}
		p.endpoints = append(p.endpoints, e)
	}
}

// target is the address to dial.
func (at place) target() string {
	if !at.ip.IsValid() {
		return at.address
	}
	_, port, _ := net.SplitHostPort(at.address) // which parsePlace has checked
	return net.JoinHostPort(at.ip.String(), port)
}
