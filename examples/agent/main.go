// Agent shows what each machine of a fleet does, with package client:
//
//   - It holds /status/NAME under a lease, so that the key goes when the machine does. A namesake waits.
//   - It follows /config/NAME, and reports there what it has applied.
//   - With -dir it keeps its lease through a restart, and starts from its last configuration while the store is down.
//
// Start a store with `swapline serve`, then:
//
//	go run ./examples/agent -name web-1
//	etcdctl put /config/web-1 hello
//	etcdctl get /status/web-1
package main

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/swapline/swapline/client"
)

const leaseTTL = 10 * time.Second

func main() {
	var files transport.TLSInfo
	var config client.Config
	endpoints := flag.String("endpoints", "http://localhost:2379", "comma-separated client URLs")
	name := flag.String("name", "web-1", "this machine's name")
	dir := flag.String("dir", "", "where to keep the lease and the configuration")
	flag.StringVar(&config.Zone, "zone", "", "this machine's zone")
	flag.StringVar(&files.TrustedCAFile, "cacert", "", "the authority that signed the replicas' certificates")
	flag.StringVar(&files.CertFile, "cert", "", "this machine's certificate")
	flag.StringVar(&files.KeyFile, "key", "", "its key")
	flag.Parse()

	config.Endpoints = strings.Split(*endpoints, ",")
	config.LoadTLS = func() (*tls.Config, error) { return files.ClientConfig() } // which only https:// URLs use
	c, err := client.New(config)
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(run(context.Background(), c, *name, *dir))
}

// run works until ctx ends or the lease is lost. No failure of the store ends it.
func run(ctx context.Context, c *client.Client, name, dir string) error {
	configKey, statusKey := "/config/"+name, "/status/"+name
	following := client.FollowOptions{}
	holding := client.RegisterOptions{TTL: leaseTTL, Keys: map[string]string{statusKey: "starting"}}
	if dir != "" {
		following.File, holding.File = filepath.Join(dir, "config"), filepath.Join(dir, "lease")
	}
	mirror, err := c.Follow(ctx, configKey, following)
	if err != nil {
		return err
	}
	defer mirror.Close()
	config, _ := mirror.Get(configKey)
	log.Printf("starting with %q, which is at most %v old", config.GetValue(), mirror.Age().Round(time.Second))

	held, err := c.Register(ctx, holding)
	if err != nil {
		return err
	}
	defer held.Close()
	for {
		changed := mirror.Changed()
		config, _ := mirror.Get(configKey)
		// An agent that was paused past its lease is refused here. Fence anything outside the store with the token.
		if err := held.Put(ctx, statusKey, fmt.Sprintf("token=%d config=%s", held.Token(), config.GetValue())); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-held.Done():
			return held.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
