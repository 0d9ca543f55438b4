//go:build external

package rpc

import (
	"net"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"google.golang.org/grpc"
)

// h2spec runs the conformance suite, and returns its report and how many cases passed.
func h2spec(t *testing.T, addr string) (string, int) {
	host, port, _ := net.SplitHostPort(addr)
	report, err := exec.Command("h2spec", "--host", host, "--port", port, "--timeout", "1").CombinedOutput()
	summary := regexp.MustCompile(`\d+ tests, (\d+) passed.*`).FindSubmatch(report)
	if summary == nil {
		t.Fatalf("h2spec: %v\n%s", err, report)
	}
	t.Logf("%s", summary[0])
	return string(report), must(strconv.Atoi(string(summary[1])))
}

func TestH2specAtLeastAsWellAsGRPCGo(t *testing.T) {
	listener, stock := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	go func() { _ = stock.Serve(listener) }()
	defer stock.Stop()
	_, theirs := h2spec(t, listener.Addr().String())
	if report, ours := h2spec(t, start(t, setup{}).addr); ours < theirs {
		t.Errorf("passed %d cases to grpc-go's %d:\n%s", ours, theirs, report)
	} else {
		t.Log(regexp.MustCompile(`(?s)Failures:.*`).FindString(report))
	}
}

// Debian's python3-grpcio is gRPC's C core.
func TestPythonClient(t *testing.T) {
	out, err := exec.Command("/usr/bin/python3", "testdata/client.py", start(t, setup{}).addr).CombinedOutput()
	if err != nil || string(out) != "ok\n" {
		t.Errorf("%v\n%s", err, out)
	}
}

// curl's HTTP/2 is nghttp2.
func TestCurl(t *testing.T) {
	out, err := exec.Command("curl", "--silent", "--show-error", "--noproxy", "*", "--http2-prior-knowledge", "http://"+start(t, setup{}).addr+"/metrics").CombinedOutput()
	if err != nil || string(out) != "HTTP/2.0 /metrics tls=false " {
		t.Errorf("%v\n%s", err, out)
	}
}
