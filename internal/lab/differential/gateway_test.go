//go:build external

package differential

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// gatewayScript has a request on each line: a path, a body, and for a stream that stays open, the
// number of messages to read. <text> stands for base64. A line that starts with & is read at the next "wait".
const gatewayScript = `
/v3/kv/put {"key":<a>,"value":<1>}
/v3/kv/put {"key":<a>,"value":<2>,"prevKv":true,"unknown":1}
/v3beta/kv/put {"key":<b>,"value":<3>}
/v3/kv/range {"key":<a>}
/v3/kv/range {"key":<a>,"range_end":<z>,"limit":1}
/v3/kv/range {"key":<a>,"range_end":<z>,"sort_order":"DESCEND","sort_target":3}
/v3/kv/range {"key":<a>,"revision":"99"}
/v3/kv/range {}
/v3/kv/range {"key":"!"}
/v3/kv/range {
/v3/kv/nothing {}
/v3/kv/txn {"compare":[{"key":<a>,"target":"VALUE","value":<2>}],"success":[{"request_put":{"key":<c>}},{"request_range":{"key":<c>}}]}
/v3/kv/deleterange {"key":<b>,"prev_kv":true}
/v3/watch {"create_request":{"key":<a>,"start_revision":2,"prev_kv":true}} 2
&/v3/watch {"create_request":{"key":<w>}} 2
/v3/kv/put {"key":<w>}
wait
/v3/kv/compaction {"revision":3}
/v3/kv/range {"key":<a>,"revision":2}
/v3/lease/grant {"ID":7,"TTL":600}
/v3/lease/grant {"ID":8,"TTL":"600"}
/v3/lease/grant {"ID":7,"TTL":600}
/v3/lease/keepalive {"ID":7}{"ID":9}
/v3/lease/timetolive {"ID":9}
/v3/kv/lease/revoke {"ID":9}
/v3/lock/lock {"name":<l>,"lease":7}
/v3/lock/lock {"name":<l>,"lease":9}
&/v3/lock/lock {"name":<l>,"lease":8}
/v3/lock/unlock {"key":<l/7>}
wait
/v3/lock/unlock {}
/v3/election/leader {"name":<e>}
/v3/election/campaign {"name":<e>,"lease":7,"value":<one>}
&/v3/election/observe {"name":<e>} 3
&/v3/election/campaign {"name":<e>,"lease":8,"value":<other>}
/v3/election/proclaim {"leader":{"name":<e>,"key":<e/7>,"rev":11,"lease":7},"value":<two>}
/v3/election/proclaim {"leader":{"name":<e>,"key":<e/7>,"rev":1,"lease":7}}
/v3/election/proclaim {}
/v3/election/leader {"name":<e>}
/v3/election/resign {"leader":{"name":<e>,"key":<e/7>,"rev":11,"lease":7}}
wait
/v3/election/resign {}
/v3/kv/lease/revoke {"ID":7}
/v3/lease/leases {}
/v3/maintenance/alarm {}
/v3/kv/range
/v3/kv/range null
/v3/kv/range []
/v3/kv/range {"key":1}
/v3/kv/range {"key":<a>,"key":<b>}
/v3/kv/range {"key":<a>}trailing
/v3/kv/range {"key":<a>,"limit":"99999999999999999999"}
/v3/kv/range {"key":<a>,"sort_order":"SIDEWAYS"}
/v3/kv/range {"key":<a>,"sort_order":9}
/v3/kv/range {"key":"YQ","count_only":true}
/v3/kv/range/ {}
/v3/kv/put {"key":<a>,"lease":99}
/v3/kv/put {"key":<none>,"ignore_value":true}
/v3/kv/txn {"success":[{}]}
/v3/kv/txn {"success":[null]}
/v3/kv/txn {"success":[{"request_put":{"key":<a>}},{"request_put":{"key":<a>}}]}
/v3/kv/compaction {"revision":99}
/v3/watch {"create_request":{"key":<a>,"start_revision":1}} 2
/v3/watch {"create_request":{"key":<b>,"range_end":<a>}} 1
/v3/lease/grant {"TTL":"9000000001"}
/v3/cluster/member/remove {"ID":1}
/v3/auth/authenticate {}
/v3/auth/enable {}
/v3/auth/user/add {"name":"root","password":"secret"}
/v3/auth/role/add {"name":"root"}
/v3/auth/user/grant {"user":"root","role":"root"}
/v3/auth/user/get {"name":"root"}
/v3/auth/enable {}
/v3/auth/authenticate {"name":"root","password":"wrong"}
/v3/kv/range {"key":<a>}
/v3/lock/lock {"name":<l>,"lease":8}
/v3/election/leader {"name":<e>}
`

var (
	inBase64 = regexp.MustCompile(`<[^>]*>`)
	// These name a server, or are the header of a won campaign, which docs/reference/gateway.md lists.
	particular = regexp.MustCompile(`"(cluster_id|member_id|raft_term)":"\d+",?|"header":\{[^}]*\},"leader"`)
	// etcd's Lock and Election services lose the codes of the errors that they pass on.
	lostCode = regexp.MustCompile(`(?m)^(/v3/(?:lock|election)/.*\n).*\n\{"code":\d+,("message":"etcdserver: )`)
)

// playGateway returns each line of the script with its status and replies.
func playGateway(t *testing.T, command []string) (transcript []string) {
	n := clustertest.Start(t, cluster.Options{Size: 1, Command: command}).Node(0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var waiting []chan string
	for line := range strings.Lines(strings.TrimSpace(gatewayScript)) {
		line, background := strings.CutPrefix(strings.TrimSpace(line), "&")
		switch {
		case line == "wait":
			for _, reply := range waiting {
				transcript = append(transcript, <-reply)
			}
			waiting = nil
		case background:
			reply := make(chan string, 1)
			go func() { reply <- askGateway(ctx, n.ClientURL, line) }()
			waiting = append(waiting, reply)
			time.Sleep(time.Second) // for it to take its place
		default:
			transcript = append(transcript, askGateway(ctx, n.ClientURL, line))
		}
	}
	return transcript
}

func askGateway(ctx context.Context, url, line string) string {
	var path, body string
	messages := -1
	_, _ = fmt.Sscan(line, &path, &body, &messages)
	body = inBase64.ReplaceAllStringFunc(body, func(text string) string {
		return `"` + base64.StdEncoding.EncodeToString([]byte(strings.Trim(text, "<>"))) + `"`
	})
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url+path, strings.NewReader(body))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return line + "\n" + err.Error()
	}
	defer response.Body.Close()
	record := fmt.Sprint(line, "\n", response.Status, " ", response.Header.Get("Content-Type"))
	for replies := json.NewDecoder(bufio.NewReader(response.Body)); messages != 0; messages-- {
		var reply map[string]any
		if err := replies.Decode(&reply); err == io.EOF {
			break
		} else if err != nil {
			return record + "\n" + err.Error()
		}
		if result, ok := reply["result"].(map[string]any); ok && path == "/v3/watch" {
			delete(result, "header") // which docs/reference/api.md lists too
		}
		text, _ := json.Marshal(reply) // with sorted keys, and no spaces
		// The protobuf library varies the space in its errors from build to build.
		record += "\n" + particular.ReplaceAllString(strings.ReplaceAll(string(text), "\u00a0", " "), "")
	}
	return lostCode.ReplaceAllString(record, "$1$2")
}

// Promises: lock-5.
func TestGatewayAnswersAsEtcds(t *testing.T) {
	t.Parallel()
	theirs, ours := playGateway(t, []string{"etcd"}), playGateway(t, nil)
	for i := range theirs {
		if t.Log(theirs[i]); ours[i] != theirs[i] {
			t.Errorf("Swapline differs: %s", ours[i])
		}
	}
}
