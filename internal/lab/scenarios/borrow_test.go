//go:build faults || external

package scenarios

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Each put follows a change of users and roles that the follower's file lacks.
//
// Promises: watch-7.
func TestWatchesOnAFetchingReplicaFollowChangesOfRights(t *testing.T) {
	s := start(t, 5, wholeFiles...)
	leader, followers := s.roles()
	f := fetching{s, leader, followers[0]}
	f.fill(leader, "filler/", fillerValues, fillerBytes)
	for _, user := range []string{"stayer", "leaver"} {
		f.admit(f.as("", leader), user)
	}
	f.requireLogins()
	root, ctx := f.as("root", leader), f.within(2*patience)
	watches := map[string]clientv3.WatchChan{}
	open := func(user string) {
		watches[user] = readAhead(f.as(user, f.behind).Watch(ctx, "k", clientv3.WithCreatedNotify()))
		if created := <-watches[user]; !created.Created || created.Err() != nil {
			t.Fatalf("%s got %+v", user, created)
		}
	}
	allHear := func(value string) {
		_, err := root.Put(ctx, "k", value)
		f.must(err)
		for user, watch := range watches {
			if got := nextNews(watch); len(got.Events) != 1 || string(got.Events[0].Kv.Value) != value {
				t.Fatalf("%s got %+v (%v), want %q", user, got, got.Err(), value)
			}
		}
	}
	open("stayer")
	open("leaver")
	f.lagAs(root)
	f.trickle()

	for i := range 3 {
		user := fmt.Sprint("newcomer", i)
		f.admit(root, user)
		allHear("enrolled")
		open(user)
		allHear("joined")
	}
	for _, user := range []string{"leaver", "newcomer1"} {
		_, err := root.RoleRevokePermission(ctx, user, "k", "")
		f.must(err)
		revoked := watches[user]
		delete(watches, user)
		allHear("secret")
		if got := nextNews(revoked); len(got.Events) > 0 || !got.Canceled {
			t.Errorf("after the revocation %s got %+v", user, got)
		}
	}
	f.finish()
	allHear("installed")
}

// readAhead takes a watch's responses as they come. Go's client drops a stream's last error if an earlier response lies unread for 250 ms.
func readAhead(watch clientv3.WatchChan) clientv3.WatchChan {
	ahead := make(chan clientv3.WatchResponse, 1000)
	go func() {
		defer close(ahead)
		for response := range watch {
			ahead <- response
		}
	}()
	return ahead
}

func nextNews(watch clientv3.WatchChan) clientv3.WatchResponse {
	for response := range watch {
		if !response.IsProgressNotify() {
			return response
		}
	}
	return clientv3.WatchResponse{}
}
