package census

import (
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// knocker tells replicas that have crashed from those that are paused or cut off, which still take connections from clients.
type knocker struct {
	mu   wait.Mutex
	at   time.Time
	down []Card
}

// findDown returns those whose machines refuse connections at all of their client URLs.
func (k *knocker) findDown(silent []Card) []Card {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(silent) == 0 {
		return nil
	} else if time.Since(k.at) <= freshFor {
		return k.down
	}
	ctx, cancel := context.WithTimeout(context.Background(), knockLimit)
	defer cancel()
	var knocking sync.WaitGroup
	open := make([]bool, len(silent))
	for i, card := range silent {
		knocking.Go(func() {
			open[i] = slices.ContainsFunc(card.ClientURLs, func(address string) bool { return !refuses(ctx, address) })
		})
	}
	knocking.Wait()
	k.at, k.down = time.Now(), nil
	for i, card := range silent {
		if !open[i] {
			k.down = append(k.down, card)
		}
	}
	return k.down
}

func refuses(ctx context.Context, address string) bool {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" {
		return false
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", u.Host)
	if err == nil {
		_ = conn.Close() // nothing was sent
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
