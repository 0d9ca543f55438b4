package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

// consentTimeout bounds a read replica's question to its upstream, beyond the round trip.
const consentTimeout = time.Second

var errNoConsent = errors.New("the log does not show that this keep-alive is allowed")

// ForeseesConsent reports whether the log, up to an index or further, is sure to allow a keep-alive. It
// needs no applier. A read replica gets entries only once they are applied, so it asks its upstream.
func (l *Leases) ForeseesConsent(ctx context.Context, index uint64, k state.KeepAlive) bool {
	if l.forecaster != nil {
		return l.reads.CaughtUp() && l.forecaster.Permits(index, k)
	}
	way, _ := l.upstream.routes.Get()
	ctx, cancel := context.WithTimeout(ctx, l.upstream.network.Stretch(way.Upstream, consentTimeout, 2))
	defer cancel()
	_, err := l.upstream.network.Call(ctx, way.Upstream, peer.CallConsent, append(binary.BigEndian.AppendUint64(nil, index), state.KeepAlives([]state.KeepAlive{k})...))
	return err == nil
}

func (l *Leases) serveConsent(ctx context.Context, body []byte) ([]byte, error) {
	var index uint64
	n, err := binary.Decode(body, binary.BigEndian, &index)
	if err != nil {
		return nil, err
	}
	all, err := state.Command(body[n:]).KeepAlives()
	if err != nil || len(all) != 1 || !l.ForeseesConsent(ctx, index, all[0]) {
		return nil, errNoConsent
	}
	return nil, nil
}
