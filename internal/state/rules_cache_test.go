package state

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state/auth"
)

func (n *node) identify(c Credential) *auth.Principal {
	view := n.Pin()
	defer view.Release()
	p, err := auth.Identify(view, c)
	n.check(err)
	return p
}

// A fleet's keep-alives all wait while the applier works out each machine's rights again.
func TestAChangeOfARuleCostsOnlyTheCallersThatItCanConcern(t *testing.T) {
	n := nodeWithFleet(t, "jwt:m-*")
	n.do(&pb.AuthRoleAddRequest{Name: "other"})
	machine := jwtOf("m-1")
	for _, c := range []struct {
		rule     auth.Rule
		concerns bool
	}{
		{auth.Rule{Kind: auth.Names, Role: "fleet", Text: "jwt:n-*"}, false},
		{auth.Rule{Kind: auth.Names, Role: "other", Text: "jwt:m-10"}, false},
		{auth.Rule{Kind: auth.Names, Role: "other", Text: "jwt:m-10*"}, false},
		{auth.Rule{Kind: auth.Empowered, Role: "other", Text: string(auth.Backup)}, false},
		{auth.Rule{Kind: auth.Names, Role: "other", Text: "jwt:m-1"}, true},
		{auth.Rule{Kind: auth.Names, Role: "other", Text: "jwt:m-1*"}, true},
		{auth.Rule{Kind: auth.Names, Role: "other", Text: "jwt:*-1"}, true},
		{auth.Rule{Kind: auth.Empowered, Role: "fleet", Text: string(auth.Backup)}, true},
	} {
		for _, remove := range []bool{false, true} {
			before := n.identify(machine)
			n.check(n.tryRule(Server, c.rule, remove))
			if anew := n.identify(machine) != before; anew != c.concerns {
				t.Errorf("%+v, removed: %t, has the machine's rights worked out anew: %t", c.rule, remove, anew)
			}
		}
	}
}

func BenchmarkIdentifyAFleetAfterABind(b *testing.B) {
	const machines = 40_000
	n := nodeWithFleet(b, "jwt:m-*")
	for i := range 100 {
		n.setRule(auth.Names, "fleet", fmt.Sprintf("jwt:team-%d-*", i), "")
	}
	fleet := make([]Credential, machines)
	for i := range fleet {
		fleet[i] = jwtOf(fmt.Sprint("m-", i))
		n.identify(fleet[i])
	}
	for remove := false; b.Loop(); remove = !remove {
		n.check(n.tryRule(Server, auth.Rule{Kind: auth.Names, Role: "fleet", Text: "jwt:new-*"}, remove))
		for _, c := range fleet {
			n.identify(c)
		}
	}
}
