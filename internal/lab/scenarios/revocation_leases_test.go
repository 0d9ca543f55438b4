//go:build faults || external

package scenarios

import (
	"crypto/tls"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/lab/torture"
)

// A lateList is a replica with one client and its lease, whose next revocation list revokes nobody but is slow to read.
type lateList struct {
	*stage
	client        *clientv3.Client
	lease         clientv3.LeaseID
	list, edition string
}

const lateListTTL = 4

func startLateList(t *testing.T) lateList {
	authority := certstest.Authority(t, "clients")
	l := lateList{list: authority.Revoke(t), edition: authority.Revoke(t)}
	flags := []string{"--trusted-ca-file=" + authority.CertFile, "--client-crl-file=" + l.list}
	l.stage = newStage(t, cluster.Options{Size: 1, TLS: true, Flags: flags})
	l.must(l.StartAll())
	machine := authority.Issue(t, "machine").Certificate
	secure := &tls.Config{RootCAs: l.ClientTLS().RootCAs, Certificates: []tls.Certificate{machine}}
	l.client = clustertest.Client(t, clientv3.Config{Endpoints: l.Endpoints(), TLS: secure})
	l.eventually("a grant", func() error {
		granted, err := l.client.Grant(l.within(patience), lateListTTL)
		if err == nil {
			l.lease = granted.ID
		}
		return err
	})
	return l
}

// holdPastTheTTL makes the list a named pipe, and fills that once the lease's time has passed.
func (l lateList) holdPastTheTTL() {
	l.must(syscall.Mkfifo(l.list+".new", 0o600))
	l.must(os.Rename(l.list+".new", l.list))
	l.eventually("the hold", func() error {
		if !strings.Contains(l.Node(0).Log(), "holding connections") {
			return errors.New("it has not begun")
		}
		return nil
	})
	time.Sleep((lateListTTL + 1) * time.Second)

	text, err := os.ReadFile(l.edition)
	l.must(err)
	pipe, err := os.OpenFile(l.list, os.O_WRONLY, 0)
	l.must(err)
	certstest.Replace(l.t, l.list, l.edition) // for any later reading
	_, err = pipe.Write(text)
	l.must(errors.Join(err, pipe.Close()))
}

// Promises: lease-4.
func TestNoLeaseEndsWhileKeepAlivesWaitForARevocationList(t *testing.T) {
	l := startLateList(t)
	l.holdPastTheTTL()
	renewed, err := torture.Renew(l.within(patience), pb.NewLeaseClient(l.client.ActiveConnection()), int64(l.lease))
	l.must(err)
	if renewed.TTL != lateListTTL {
		t.Errorf("after the hold, a keep-alive got a TTL of %d", renewed.TTL)
	}
}

func TestGoClientKeepsALeaseWhileARevocationListIsLate(t *testing.T) {
	l := startLateList(t)
	answers, err := l.client.KeepAlive(l.within(patience), l.lease)
	l.must(err)
	l.holdPastTheTTL()
	for range len(answers) {
		<-answers
	}
	var fault error
	if _, open := <-answers; !open {
		fault = errors.New("the client has given its lease up")
	}
	knownbug.FailsAtTimes(t, fault)
}
