package census

import (
	"context"
	"errors"
	"net"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// knocker tells replicas that are down, dark or paused from those that are cut off, which still answer clients.
type knocker struct {
	mu   wait.Mutex
	at   time.Time
	down []Card
}

// findDown returns those that answer at none of their client URLs.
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
			open[i] = slices.ContainsFunc(card.ClientURLs, func(address string) bool { return mayAnswer(ctx, address) })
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

// mayAnswer hangs up its half of a connection. The machine of a paused process takes that, but only a running one
// closes.
func mayAnswer(ctx context.Context, address string) bool {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" {
		return true
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", u.Host)
	if err != nil {
		return false
	}
	defer conn.Close()
	deadline, _ := ctx.Deadline()
	if err = errors.Join(conn.SetDeadline(deadline), conn.(*net.TCPConn).CloseWrite()); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	return !errors.Is(err, os.ErrDeadlineExceeded)
}
