package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/cluster/replace"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The client cannot reach the two other voters, as if they had been replaced and stopped too.
func TestAClientFindsTheHeirOfItsLastEndpoint(t *testing.T) {
	f := start(t, cluster.Options{Size: 3})
	old, other := f.Node(0), f.Node(1)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if url := "http://" + address; url == other.ClientURL || url == f.Node(2).ClientURL {
			return nil, errors.New("it is gone")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	c := f.client(client.Config{Endpoints: []string{old.ClientURL}, Dial: dial})
	_, err := c.Put(f.ctx, "k", "v")
	f.check(err)
	heir, err := f.AddReadReplica()
	f.check(err)
	f.check(cluster.Poll(f.ctx, func() error {
		progress, err := admin.Replace.Call(f.ctx, other.Conn(), replace.Order{Old: old.Name, New: heir.Name})
		if err == nil && !progress.Done {
			return errors.New("the replacement is not done")
		}
		return err
	}))
	old.Kill()

	brief, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	_, err = c.Get(brief, "k")
	knownbug.FailsAtTimes(t, err)
}
