package watch

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
)

func TestOutsideTailComesInOrderOverALinkThatFails(t *testing.T) {
	const values = 36
	var requests atomic.Int32
	f := newLinkedFixture(t, func(context.Context, []byte) error {
		if requests.Add(1)%10 == 0 {
			return errors.New("lost")
		}
		return nil
	})
	revision := f.deleteMegabytes("out/", values)
	request := prefixFrom("out/", revision, true)
	request.Key, request.Fragment, request.Filters = []byte("out/01"), true, []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}
	c := f.connect(state.Server)
	c.watch(request)
	for next := 1; next < values; {
		response := c.next()
		for _, event := range response.Events {
			if string(event.Kv.Key) != fmt.Sprintf("out/%02d", next) || string(event.PrevKv.GetValue()) != strings.Repeat("v", 1<<20) {
				t.Fatalf("event %d is of %q, with %d bytes before", next, event.Kv.Key, len(event.PrevKv.GetValue()))
			}
			next++
		}
		if response.Fragment != (next < values) {
			t.Fatalf("before event %d, Fragment is %t", next, response.Fragment)
		}
	}
}
