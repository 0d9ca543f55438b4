//go:build faults || external

package scenarios

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/connectivity"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A fleet's connections are of all ages, and its revocation list is published again and again.
func TestOpenConnectionsKeepNoReplacedRevocationList(t *testing.T) {
	const entries, editions = 30_000, 16
	authority, revoked := certstest.Authority(t, "clients"), make([]certstest.Pair, entries)
	for i := range revoked {
		revoked[i].Leaf = &x509.Certificate{SerialNumber: new(big.Int).Lsh(big.NewInt(int64(i+1)), 18*8)}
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
	// One list takes over 20 bytes for each entry.
	if grown := liveBytes() - before; grown > editions*entries*14 {
		t.Errorf("%d connections, each opened under another edition of the list, hold %d MB", editions, grown>>20)
	} else {
		t.Logf("the heap has grown by %d KB", grown>>10)
	}
}

// revocationTime is the promised 2 s, and some for the test.
const revocationTime = 2500 * time.Millisecond

func TestRevocationInAHugeListClosesItsConnectionInTime(t *testing.T) {
	s, client, revoke := prepareHugeList(t)
	revoke()
	if !client.ActiveConnection().WaitForStateChange(s.within(revocationTime), connectivity.Ready) {
		t.Errorf("the connection was still open after %v", revocationTime)
	}
}

// The replica runs for a fiftieth of the time, so it cannot read the list in time.
func TestRevocationInAHugeListStopsCallsInTimeOnAStarvedReplica(t *testing.T) {
	s, client, revoke := prepareHugeList(t)
	var starving sync.WaitGroup
	defer starving.Wait()
	starved := s.within(2 * revocationTime)
	starving.Go(func() {
		for ; starved.Err() == nil; time.Sleep(2 * time.Millisecond) {
			s.Node(0).Pause()
			time.Sleep(100 * time.Millisecond)
			s.Node(0).Resume()
		}
	})
	revoke()
	time.Sleep(revocationTime)
	read := &pb.RangeRequest{Key: []byte("k"), Serializable: true}
	reply, err := pb.NewKVClient(client.ActiveConnection()).Range(s.within(patience), read)
	if err == nil {
		t.Errorf("%v after its revocation, a client's call got %v", revocationTime, reply)
	}
	if !client.ActiveConnection().WaitForStateChange(s.within(patience), connectivity.Ready) {
		t.Error("the connection stayed open")
	}
}

// prepareHugeList connects a client, and returns a function that revokes it by a list that takes long to read.
func prepareHugeList(t *testing.T) (_ *stage, _ *clientv3.Client, revoke func()) {
	const entries = 1_500_000
	authority := certstest.Authority(t, "clients")
	machine, list := authority.Issue(t, "machine"), authority.Revoke(t)
	s := newStage(t, cluster.Options{Size: 1, TLS: true, Flags: []string{"--trusted-ca-file=" + authority.CertFile, "--client-crl-file=" + list}})
	s.must(s.StartAll())
	s.must(os.WriteFile(list+".new", s.padded(authority.Revoke(t, machine), entries), 0o600))
	secure := &tls.Config{RootCAs: s.ClientTLS().RootCAs, Certificates: []tls.Certificate{machine.Certificate}}
	client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints(), TLS: secure})
	s.eventually("a read", func() error {
		_, err := client.Get(s.within(patience), "k")
		return err
	})
	return s, client, func() { s.must(os.Rename(list+".new", list)) }
}

// padded returns the list at path in DER form, with so many more entries.
func (s *stage) padded(path string, entries int64) []byte {
	text, err := os.ReadFile(path)
	s.must(err)
	block, _ := pem.Decode(text)
	var list struct {
		Body struct {
			Version                              int
			Algorithm, Issuer, From, To, Revoked asn1.RawValue
		}
		Algorithm, Signature asn1.RawValue
	}
	_, err = asn1.Unmarshal(block.Bytes, &list)
	s.must(err)
	revoked := slices.Clone(list.Body.Revoked.Bytes)
	for i := range entries {
		revoked = binary.BigEndian.AppendUint32(append(revoked, "\x30\x15\x02\x04"...), uint32(1<<24+i))
		revoked = append(revoked, "\x17\x0d260101000000Z"...)
	}
	list.Body.Revoked.Bytes, list.Body.Revoked.FullBytes = revoked, nil
	der, err := asn1.Marshal(list)
	s.must(err)
	return der
}
