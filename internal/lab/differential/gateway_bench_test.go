//go:build external

package differential

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// BenchmarkGateway times each kind of request on etcd and then on Swapline.
func BenchmarkGateway(b *testing.B) {
	encode := func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	put := func(key string, size int) string {
		return fmt.Sprintf(`{"key":%q,"value":%q}`, encode(key), encode(strings.Repeat("v", size)))
	}
	get := func(key, end string) string {
		return fmt.Sprintf(`{"key":%q,"range_end":%q}`, encode(key), encode(end))
	}
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}
	post := func(url, body string, least int64) error {
		reply, err := client.Post(url, "application/json", strings.NewReader(body))
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		size, err := io.Copy(io.Discard, reply.Body)
		if reply.StatusCode != http.StatusOK || size < least {
			return fmt.Errorf("%s, with %d bytes", reply.Status, size)
		}
		return err
	}
	nodes := map[string]*cluster.Node{}
	for name, command := range map[string][]string{"etcd": {"etcd"}, "swapline": nil} {
		nodes[name] = clustertest.Start(b, cluster.Options{Size: 1, Command: command}).Node(0)
		puts := []string{put("large", 1<<20)}
		for i := range 1000 {
			puts = append(puts, put(fmt.Sprint("k", i), 256))
		}
		for _, body := range puts {
			if err := post(nodes[name].ClientURL+"/v3/kv/put", body, 0); err != nil {
				b.Fatal(err)
			}
		}
	}
	for _, c := range []struct {
		name, path, body string
		callers          int
		least            int64
	}{
		{"get", "range", get("k1", ""), 1, 256},
		{"get", "range", get("k1", ""), 32, 256},
		{"get", "range", get("k1", ""), 1000, 256},
		{"get-1MiB", "range", get("large", ""), 8, 1 << 20},
		{"list-1000", "range", get("k", "l"), 8, 256_000},
		{"put", "put", put("p", 256), 1, 0},
		{"put", "put", put("p", 256), 32, 0},
		{"put", "put", put("p", 256), 1000, 0},
		{"put-1MiB", "put", put("p", 1<<20), 8, 0},
	} {
		for _, name := range []string{"etcd", "swapline"} {
			b.Run(fmt.Sprintf("%s/callers=%d/%s", c.name, c.callers, name), func(b *testing.B) {
				callers, ctx := errgroup.WithContext(b.Context())
				var begun atomic.Int64
				for range c.callers {
					callers.Go(func() (err error) {
						for err == nil && begun.Add(1) <= int64(b.N) {
							err = post(nodes[name].ClientURL+"/v3/kv/"+c.path, c.body, c.least)
						}
						return err
					})
				}
				var reads []time.Duration // of a gRPC client beside them
				callers.Go(func() (err error) {
					for ; err == nil && (reads == nil || begun.Load() < int64(b.N)) && ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
						began := time.Now()
						_, err = pb.NewKVClient(nodes[name].Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("k1")})
						reads = append(reads, time.Since(began))
					}
					return err
				})
				if err := callers.Wait(); err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
				slices.Sort(reads)
				b.ReportMetric(reads[len(reads)/2].Seconds()*1000, "grpc-median-ms")
				b.ReportMetric(reads[len(reads)-1].Seconds()*1000, "grpc-longest-ms")
			})
		}
	}
}
