package state

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/state/quota"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

func setQuota(pattern string, bytes, keys int64) Command {
	return ChangeQuota(Server, quota.Change{Quota: &quota.Quota{Pattern: []byte(pattern), Bytes: bytes, Keys: keys}})
}

// A keeper is a node that keeps its ledger from one command to the next, as the applier does.
type keeper struct {
	*node
	ledger quota.Ledger
}

func (k *keeper) apply(cmd Command) Result {
	b := k.Begin()
	result, err := Apply(b, b.Mark().Index+1, 1, cmd, false, &Effects{Quotas: &k.ledger})
	k.check(err)
	b.Publish()
	return result
}

func (n *node) quotaReport() (report quota.Report) {
	reply, err := n.query(Server, ListQuotas())
	n.check(err)
	n.check(json.Unmarshal(QuotaReport(reply), &report))
	return report
}

// quotaModel works out allowances by brute force.
type quotaModel map[string]quota.Quota

// allowances returns the quota of each prefix of a key.
func (m quotaModel) allowances(key string) map[string]string {
	found := map[string]string{}
	for pattern := range m {
		parts, segments := strings.Split(pattern, "/"), strings.Split(key, "/")
		last := len(parts) - 1
		if len(segments) <= last || !strings.HasPrefix(segments[last], parts[last]) ||
			!slices.EqualFunc(parts[:last], segments[:last], func(part, segment string) bool { return part == "*" || part == segment }) {
			continue
		}
		prefix := strings.Join(append(segments[:last], parts[last]), "/")
		if other, taken := found[prefix]; !taken || strings.ReplaceAll(pattern, "*", "\xff") < strings.ReplaceAll(other, "*", "\xff") {
			found[prefix] = pattern
		}
	}
	return found
}

// usage measures each allowance in a store.
func (m quotaModel) usage(n *node) map[[2]string]quota.Usage {
	used := map[[2]string]quota.Usage{}
	for _, kv := range n.get(keys("\x00", "\x00")).Kvs {
		for prefix, pattern := range m.allowances(string(kv.Key)) {
			used[[2]string{prefix, pattern}] = used[[2]string{prefix, pattern}].Plus(quota.Of(len(kv.Key) + len(kv.Value)))
		}
	}
	return used
}

func drawQuotaWrite(t *rapid.T, depth int) proto.Message {
	key := rapid.StringMatching(`[ab](/[ab]{1,2}){0,2}`)
	switch kind := rapid.IntRange(0, 7).Draw(t, "kind"); {
	case kind == 0:
		return del(key.Draw(t, "key"), rapid.OneOf(key, rapid.Just(""), rapid.Just("\x00")).Draw(t, "end"))
	case kind == 1:
		return &pb.PutRequest{Key: []byte(key.Draw(t, "key")), IgnoreValue: true}
	case kind < 5 || depth == 0:
		req := put(key.Draw(t, "key"), strings.Repeat("v", rapid.IntRange(0, 12).Draw(t, "size")))
		req.Lease = rapid.Int64Range(0, 1).Draw(t, "lease")
		return req
	}
	// Apply takes operations that overlap, so these may.
	return txn(rapid.SliceOfN(rapid.Custom(func(t *rapid.T) proto.Message { return drawQuotaWrite(t, depth-1) }), 1, 4).Draw(t, "ops")...)
}

// The trial store has no quotas, and so shows what each write would do.
//
// Promises: access-17.
func TestQuotasRefuseExactlyWhatWouldOutgrowThem(t *testing.T) {
	patterns := rapid.SampledFrom([]string{"a", "a/", "a/a", "a/*/", "a/b/", "*/", "*/b/", "*/*/", "*/*/a", "b/ab/"})
	limits := func(most int64) *rapid.Generator[int64] { return rapid.Int64Range(quota.Unlimited, most) }
	rapid.Check(t, func(t *rapid.T) {
		kept, forgetful, trial, model := &keeper{node: newNode(t)}, newNode(t), newNode(t), quotaModel{}
		both := func(cmd Command) error {
			a, b := kept.apply(cmd), forgetful.applyCommand(cmd, true)
			same(t, "the refusal", fmt.Sprint(a.Err), fmt.Sprint(b.Err))
			return a.Err
		}
		all := func(cmd Command) error { trial.applyCommand(cmd, false); return both(cmd) }
		write := func(t *rapid.T) {
			req := drawQuotaWrite(t, 2)
			before := model.usage(trial)
			want := trial.try(Server, req).Err
			var full []string
			for a, now := range model.usage(trial) {
				q, was := model[a[1]], before[a]
				if q.Bytes >= 0 && now.Bytes > max(q.Bytes, was.Bytes) || q.Keys >= 0 && now.Keys > max(q.Keys, was.Keys) {
					full = append(full, a[0])
				}
			}
			tried := forgetful.queryError(Server, req)
			err := both(trial.command(Server, req))
			if status.Code(err) == codes.ResourceExhausted || !errors.Is(tried, schema.ErrUnknownRequest) {
				same(t, "the write as a query", fmt.Sprint(tried), fmt.Sprint(err))
			}
			if len(full) == 0 {
				same(t, "the error", fmt.Sprint(err), fmt.Sprint(want))
				return
			}
			if status.Code(err) != codes.ResourceExhausted || !slices.ContainsFunc(full, func(p string) bool { return strings.Contains(err.Error(), `"`+p+`"`) }) {
				t.Fatalf("%v would overfill %q, and got %v", req, full, err)
			}
			trial.installFrom(forgetful)
			for pattern := range model {
				trial.check(trial.applyCommand(setQuota(pattern, quota.Unlimited, quota.Unlimited), false).Err)
				trial.check(both(nil)) // which keeps the indexes level
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": write, "write more": write, "write again": write, "write on": write,
			"set": func(t *rapid.T) {
				q := quota.Quota{Pattern: []byte(patterns.Draw(t, "pattern")), Bytes: limits(60).Draw(t, "bytes"), Keys: limits(4).Draw(t, "keys")}
				if model[string(q.Pattern)] = q; q.Bytes < 0 && q.Keys < 0 {
					delete(model, string(q.Pattern))
				}
				_ = both(ChangeQuota(Server, quota.Change{Quota: &q}))
			},
			"lease": func(*rapid.T) {
				_ = all(trial.command(Server, &pb.LeaseRevokeRequest{ID: 1}))
				_ = all(trial.command(Server, &pb.LeaseGrantRequest{ID: 1}))
			},
			"drop a batch": func(t *rapid.T) {
				b := kept.Begin()
				_, err := Apply(b, b.Mark().Index+1, 1, trial.command(Server, drawQuotaWrite(t, 1)), false, &Effects{Quotas: &kept.ledger})
				kept.check(err)
			},
			"flush": func(*rapid.T) { kept.flush() },
			"list": func(t *rapid.T) {
				listed := map[[2]string]quota.Usage{}
				for _, q := range kept.quotaReport().Quotas {
					for _, p := range q.Prefixes {
						listed[[2]string{string(p.Prefix), string(q.Pattern)}] = p.Usage
					}
				}
				maps.DeleteFunc(listed, func(_ [2]string, u quota.Usage) bool { return u == quota.Usage{} })
				same(t, "the list", listed, model.usage(trial))
			},
		})
		same(t, "the hash", kept.hash(), forgetful.hash())
	})
}

func TestListSkipsLongRunsAndMissesNoPrefix(t *testing.T) {
	n := newNode(t)
	sizes := []int{1, 255, 256, 257, 1000, 3}
	for machine, size := range sizes {
		for _, part := range []string{"a", "logs", "z"} {
			n.fill(size, func(i int) *pb.PutRequest { return put(fmt.Sprintf("/m/%d/%s/%04d", machine, part, i), "v") })
		}
		if machine%2 == 0 {
			n.flush()
		}
	}
	n.do(del("/m/4/logs/0000", "/m/4/logs/0100"))
	sizes[4] -= 100
	n.check(n.applyCommand(setQuota("/m/*/logs/", 1, 1), false).Err)
	var want []quota.PrefixUse
	for machine, size := range sizes {
		want = append(want, quota.PrefixUse{Prefix: fmt.Appendf(nil, "/m/%d/logs/", machine), Usage: quota.Usage{Bytes: 15 * int64(size), Keys: int64(size)}})
	}
	same(t, "the list", n.quotaReport().Quotas[0].Prefixes, want)
}

func TestLeaseCapCountsEachUsersLiveLeases(t *testing.T) {
	n := &keeper{node: newNode(t)}
	n.addUser("alice")
	n.addUser("bob")
	n.enableAuth()
	as := func(user string) Credential { return Credential{CommonName: user} }
	grant := func(user string, id int64, want codes.Code) {
		t.Helper()
		same(t, "the code", status.Code(n.apply(n.command(as(user), &pb.LeaseGrantRequest{ID: id, TTL: 5})).Err), want)
	}
	limit := func(by, user string, leases int64) error {
		return n.apply(ChangeQuota(as(by), quota.Change{Cap: &quota.Cap{User: user, Leases: leases, Watches: quota.Unlimited}})).Err
	}
	grant("alice", 1, codes.OK)
	wantError(t, limit("alice", "bob", 0), rpctypes.ErrGRPCPermissionDenied)
	wantError(t, limit("root", "nobody", 0), rpctypes.ErrGRPCUserNotFound)
	n.check(limit("root", quota.EachUser, 1))
	grant("alice", 2, codes.ResourceExhausted)
	grant("bob", 2, codes.OK)
	grant("root", 3, codes.OK)
	grant("root", 4, codes.OK)

	n.check(n.apply(KeepAlives([]KeepAlive{{ID: 2, Credential: as("alice")}})).Err)
	n.check(n.apply(StampLeases([]LeaseStamp{{ID: 2}})).Err)
	n.ledger = quota.Ledger{}
	grant("bob", 5, codes.ResourceExhausted)
	n.check(n.apply(Expire([]LeaseStamp{{2, n.mark().Index - 1}})).Err)
	grant("bob", 5, codes.OK)
	n.check(limit("root", "alice", 2))
	grant("alice", 6, codes.OK)
	grant("alice", 7, codes.ResourceExhausted)

	var rows []string
	for _, c := range n.quotaReport().Caps {
		rows = append(rows, fmt.Sprint(c.User, " ", c.Holder, " ", c.Held))
	}
	same(t, "the list", rows, []string{"* * 0", "alice alice 2", "* bob 1"})
	wantError(t, n.queryError(as("alice"), ListQuotas()), rpctypes.ErrGRPCPermissionDenied)
}

func TestHoldDropsExpiriesAndOutdatedDecisions(t *testing.T) {
	n := newNode(t)
	apply := func(cmd Command) Hold {
		n.check(n.applyCommand(cmd, false).Err)
		return read(n, LeaseHold)
	}
	alive := func(id int64) bool {
		return read(n, func(r backend.Reader) (LeaseChange, error) { return findLease(r, id) }).TTL > 0
	}
	one, two := LeaseStamp{1, n.do(&pb.LeaseGrantRequest{ID: 1}).Index}, LeaseStamp{2, n.do(&pb.LeaseGrantRequest{ID: 2}).Index}
	wantError(t, n.applyCommand(HoldLeases(Server, 0), false).Err, ErrNotHeld)
	first := apply(HoldLeases(Server, time.Minute))
	second := apply(HoldLeases(Server, time.Hour))
	same(t, "the hold after the end of an earlier one", apply(CountDown(first, 0)), second)
	apply(Expire([]LeaseStamp{one}))
	n.do(&pb.LeaseRevokeRequest{ID: two.ID})
	same(t, "which leases live", []bool{alive(1), alive(2)}, []bool{true, false})
	ended := apply(CountDown(second, 0))
	same(t, "the hold after a late count", apply(CountDown(second, time.Minute)), ended)
	apply(Expire([]LeaseStamp{one}))
	same(t, "whether the lease lives", alive(1), false)
}

// BenchmarkQuota times a put and its share of publishing, with an allowance for each of 40,000 machines.
func BenchmarkQuota(b *testing.B) {
	for _, name := range []string{"unused", "wildcard", "separate"} {
		f := newFleet(b, hotKeys)
		k := &keeper{node: f.node}
		switch name {
		case "wildcard":
			f.check(k.apply(setQuota("/tidewater/fleet/machines/*/", 1<<20, 100)).Err)
		case "separate":
			for i := range hotKeys {
				f.check(k.apply(setQuota(strings.TrimSuffix(string(fleetKey(i)), "configuration"), 1<<20, 100)).Err)
			}
		}
		commands := make([]Command, hotKeys)
		for i, key := range f.random.Perm(hotKeys) {
			commands[i] = f.command(Credential{}, f.put(key))
			f.check(k.apply(commands[i]).Err)
		}
		b.Run("put/"+name, func(b *testing.B) {
			b.ReportAllocs()
			fx := Effects{Quotas: &k.ledger}
			for done := 0; done < b.N; done += 10 {
				if done%6000 == 0 {
					b.StopTimer()
					f.flush()
					b.StartTimer()
				}
				batch := f.Begin()
				fx.Events = fx.Events[:0]
				for _, command := range commands[done%hotKeys:][:10] {
					_, err := Apply(batch, batch.Mark().Index+1, 1, command, false, &fx)
					f.check(err)
				}
				batch.Publish()
			}
		})
		b.Run("get/"+name, func(b *testing.B) {
			f.flush()
			f.benchQueries(b, func(r *pb.RangeRequest) { r.Key = fleetKey(f.skewed()) })
		})
		if name == "wildcard" || name == "separate" {
			b.Run("list/"+name, func(b *testing.B) {
				for b.Loop() {
					f.check(f.queryError(Server, ListQuotas()))
				}
			})
		}
	}
}
