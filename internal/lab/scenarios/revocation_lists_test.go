package scenarios

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A fleet's connections are of all ages, and its revocation list is published again and again.
func TestOpenConnectionsKeepNoReplacedRevocationList(t *testing.T) {
	const entries, editions = 30_000, 16
	authority, revoked := certstest.Authority(t, "clients"), make([]certstest.Pair, entries)
	for i := range revoked {
		revoked[i].Leaf = &x509.Certificate{SerialNumber: big.NewInt(int64(i + 1))}
	}
	list, edition := authority.Revoke(t), authority.Revoke(t, revoked...)
	flags := []string{"--trusted-ca-file=" + authority.CertFile, "--client-crl-file=" + list, "--enable-pprof"}
	s := layOut(t, cluster.Options{Size: 1, TLS: true, Flags: flags})
	s.must(s.StartAll())
	secure := &tls.Config{RootCAs: s.ClientTLS().RootCAs, Certificates: []tls.Certificate{authority.Issue(t, "machine").Certificate}}
	web := http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}, Timeout: patience}

	publishAndConnect := func() {
		certstest.Replace(t, list, edition)
		client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints(), TLS: secure})
		s.eventually("a read", func() error {
			_, err := client.Get(s.within(patience), "k")
			return err
		})
	}
	liveBytes := func() (bytes int) {
		response, err := web.Get(s.Node(0).ClientURL + "/debug/pprof/heap?gc=1&debug=1")
		s.must(err)
		defer response.Body.Close()
		profile, err := io.ReadAll(response.Body)
		s.must(err)
		_, figure, _ := strings.Cut(string(profile), "# HeapAlloc = ")
		_, err = fmt.Sscan(figure, &bytes)
		s.must(err)
		return bytes
	}
	publishAndConnect()
	before := liveBytes()
	for range editions {
		publishAndConnect()
	}
	// One list takes over 50 bytes for each entry.
	if grown := liveBytes() - before; grown > editions*entries*20 {
		t.Errorf("%d connections, each opened under another edition of the list, hold %d MB", editions, grown>>20)
	} else {
		t.Logf("the heap has grown by %d KB", grown>>10)
	}
}
