package state

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/difference"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// letters returns text that has nothing in common with that of another seed.
func letters(seed uint64, length int) string {
	random, b := rand.New(rand.NewPCG(seed, 0)), make([]byte, length)
	for i := range b {
		b[i] = 'a' + byte(random.IntN(26))
	}
	return string(b)
}

// document returns a long value with fields between parts that are always the same.
func document(fields ...string) string {
	var b strings.Builder
	for i, field := range fields {
		b.WriteString(letters(uint64(i), 150) + field)
	}
	return b.String() + letters(uint64(len(fields)), 150)
}

func heartbeat(n int) string { return document(fmt.Sprint(1000 + n)) }

// someDocument mostly has much in common with another.
var someDocument = rapid.Custom(func(t *rapid.T) []byte {
	usual := rapid.SampledFrom([]string{"", "1", "22", "4444"}).Draw(t, "usual field")
	rare := rapid.SampledFrom([]string{"a", "a", "a", "a", "a", "b", letters(77, 90), letters(78, 900)}).Draw(t, "rare")
	return []byte(document(usual, rare))
})

func swap(put *pb.PutRequest, seen int64) *pb.TxnRequest {
	unchanged := &pb.Compare_ModRevision{ModRevision: seen}
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: put.Key, Target: pb.Compare_MOD, TargetUnion: unchanged}},
		Success: []*pb.RequestOp{op(put)},
		Failure: []*pb.RequestOp{op(&pb.RangeRequest{Key: put.Key})},
	}
}

// records returns what the file holds, by locator.
func (n *node) records() map[locator]string {
	return read(n, func(r backend.Reader) (map[locator]string, error) {
		all := map[locator]string{}
		return all, r.Scan(schema.RecordBucket, nil, nil, func(key, record []byte) bool {
			all[decodeLocator(key)] = string(record)
			return true
		})
	})
}

// usedBases returns those that the file's versions use. It requires that each version has all of its base.
func (n *node) usedBases() map[locator]bool {
	return read(n, func(r backend.Reader) (map[locator]bool, error) {
		used := map[locator]bool{}
		return used, keyspaceOf(r).skim(locator{}, func(v *version) (bool, error) {
			if v.form != recordDifference {
				return true, nil
			}
			at, _ := v.base()
			used[at] = true
			base, err := new(baseReader).read(r, v)
			n.check(err)
			n.check(v.expandFrom(base, nil))
			if !isSubsequence(base, v.value) {
				n.t.Fatalf("the base %q has more than the value %q", base, v.value)
			}
			return true, nil
		})
	})
}

func isSubsequence(part, whole []byte) bool {
	for _, b := range whole {
		if len(part) > 0 && part[0] == b {
			part = part[1:]
		}
	}
	return len(part) == 0
}

// written returns the bytes of the records that a request adds.
func (n *node) written(c Credential, req proto.Message) (bytes int) {
	result := n.try(c, req)
	n.check(result.Err)
	for at, record := range n.records() {
		if at.revision == result.Revision {
			bytes += len(record)
		}
	}
	return bytes
}

func TestAHeartbeatTakesLittleFromItsThirdVersionOn(t *testing.T) {
	n := newNode(t)
	for i := range 300 {
		if bytes := n.written(Server, put("k", heartbeat(i))); i >= 2 && bytes > 64 {
			t.Fatalf("version %d takes %d bytes", i+1, bytes)
		}
	}
	same(t, "bases", len(n.usedBases()), 1)
}

func TestPutsInOneTransactionEachGetABase(t *testing.T) {
	n := newNode(t)
	for i := range 5 {
		batch := txn(put("a", heartbeat(i)), del("b", ""), put("c", heartbeat(i)))
		if bytes := n.written(Server, batch); i >= 2 && bytes > 128 {
			t.Fatalf("transaction %d takes %d bytes", i+1, bytes)
		}
	}
	same(t, "bases", len(n.usedBases()), 2)
}

// Its record may be on the disk, and the applier would wait for that.
func TestAVersionFromLongAgoIsNotRead(t *testing.T) {
	n := newNode(t)
	n.do(put("k", heartbeat(1)))
	n.check(n.applyCommand(SkipRevisions(1<<24), false).Err)
	n.do(put("k", heartbeat(2)))
	same(t, "bases", len(n.usedBases()), 0)
}

func TestAFieldThatChangesNowAndThenCostsOneBase(t *testing.T) {
	n := newNode(t)
	for i := range 100 {
		n.do(put("k", document(fmt.Sprint(i), fmt.Sprint(i/10))))
	}
	same(t, "bases", len(n.usedBases()), 2)
}

func TestNothingIsStoredAsADifferenceBeforeVersion6(t *testing.T) {
	n := newNodeAt(t, compat.Fifth)
	for i := range 10 {
		n.do(put("k", heartbeat(i)), put("unrelated", letters(uint64(i), 500)))
	}
	for at, record := range n.records() {
		var v version
		n.check(v.decodeRecord(at.key(), []byte(record)))
		same(t, "form", v.form, recordWhole)
	}
	command := n.command(Credential{}, swap(put("k", heartbeat(10)), n.mark().Revision-1))
	same(t, "rewrite", n.asRewrite(command), nil)

	n.check(n.applyCommand(RaiseVersion(compat.Sixth), true).Err)
	n.check(n.applyCommand(n.asRewrite(command), true).Err)
	same(t, "value", string(n.get(keys("k", "")).Kvs[0].Value), heartbeat(10))
	same(t, "bases", len(n.usedBases()), 1)
}

// recordCounter counts the records that are read.
type recordCounter struct {
	backend.Reader
	reads int
}

func (r *recordCounter) Record(key []byte, w *backend.Window) ([]byte, error) {
	r.reads++
	return r.Reader.Record(key, w)
}

func TestValuesThatHaveNothingInCommonAreSeldomCompared(t *testing.T) {
	const writes = 80
	random := rand.NewChaCha8([32]byte{})
	for name, c := range map[string]struct {
		value func(i int) string
		most  int
	}{
		"text": {func(i int) string { return letters(uint64(i), 900) }, writes/comparedEvery + 1},
		"encrypted": {func(int) string {
			b := make([]byte, 900)
			_, _ = random.Read(b) // it never fails
			return string(b)
		}, 0},
	} {
		n, reads := newNode(t), 0
		for i := range writes {
			command := n.command(Credential{}, swap(put("k", c.value(i)), n.modRevision("k")))
			reads += read(n, func(r backend.Reader) (int, error) {
				counter := &recordCounter{Reader: r}
				same(t, "rewrite", command.AsRewrite(counter), nil)
				return counter.reads, nil
			})
			n.check(n.applyCommand(command, false).Err)
		}
		if reads > c.most {
			t.Errorf("%s: %d of %d writes read the old value", name, reads, writes)
		}
	}
}

func TestSkimmingReadsOnlyTheValuesThatAreEncoded(t *testing.T) {
	n := newNode(t)
	for i := range 10 {
		n.do(put("k", heartbeat(i)))
	}
	view := n.Pin()
	defer view.Release()
	counter := &recordCounter{Reader: view}
	var encoder EventEncoder
	var reply pb.WatchResponse
	n.check(Skim(counter, 1, 100, func(e Event) bool {
		if e.Kv.Version == 7 {
			_, err := encoder.Measure(e, nil)
			n.check(err)
			n.check(proto.Unmarshal(encoder.Append(nil), &reply))
		}
		return true
	}))
	same(t, "value", string(reply.Events[0].Kv.Value), heartbeat(6))
	same(t, "bases read", counter.reads, 1)
}

func TestASecretThatIsCompactedIsInNoBase(t *testing.T) {
	secret := letters(99, 200)
	for name, removal := range map[string]proto.Message{
		"replaced":              put("k", document("9", letters(98, 200), "")),
		"cut out":               put("k", document("9", "", "")),
		"replaced with a whole": put("k", "short"),
		"replaced in a batch":   txn(put("k", document("9", "", "")), put("other", "")),
		"deleted":               del("k", ""),
		"revoked":               &pb.LeaseRevokeRequest{ID: 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			n.do(&pb.LeaseGrantRequest{ID: 1, TTL: 60})
			for i := range 5 {
				n.do(&pb.PutRequest{Key: []byte("k"), Value: []byte(document(fmt.Sprint(i), secret, "")), Lease: 1})
				n.flush()
			}
			n.do(compact(n.mark().Revision))
			n.awaitSweep()
			same(t, "bases", len(n.usedBases()), 1)
			same(t, "the live secret is in the file", n.fileHasPartOf(secret), true)
			n.do(removal)
			n.do(compact(n.do(put("purge", "")).Revision))
			n.awaitSweep()
			n.defragment()
			same(t, "the secret is in the file", n.fileHasPartOf(secret), false)
		})
	}
}

// fileHasPartOf looks in the file itself, and in a backup of it.
func (n *node) fileHasPartOf(secret string) bool {
	checkpoint, err := n.Checkpoint(n.t.(*testing.T).Context())
	n.check(err)
	defer checkpoint.Release()
	var all bytes.Buffer
	_, err = checkpoint.WriteTo(&all)
	n.check(err)
	paths, err := filepath.Glob(filepath.Join(n.dir, "*.db"))
	n.check(err)
	for _, path := range paths {
		file, err := os.ReadFile(path)
		n.check(err)
		all.Write(file)
	}
	for i := range len(secret) - 8 {
		if bytes.Contains(all.Bytes(), []byte(secret[i:i+8])) {
			return true
		}
	}
	return false
}

// A guesser may write the key, and can watch the size of the file and of the traffic between replicas.
func TestLengthsTellAWriterWhoMayNotReadNothingOfAValue(t *testing.T) {
	guesser, owner := Credential{CommonName: "guesser"}, Credential{CommonName: "owner"}
	secret := document(letters(99, 100))
	// lengths are those of each command and its records, but for the first two, which give the key a base.
	lengths := func(turns func(guess string) []turn, guess string) (all []int) {
		n := newNode(t)
		n.addUser("guesser", permit(authpb.Permission_WRITE, "k", ""))
		n.addUser("owner", readWrite("k", ""))
		n.enableAuth()
		n.do(put("k", secret), put("k", secret))
		for _, turn := range turns(guess) {
			req := swap(turn.put, n.modRevision("k"))
			all = append(all, len(n.asRewrite(n.command(turn.by, req))), n.written(turn.by, turn.put))
		}
		return all
	}
	kept := &pb.PutRequest{Key: []byte("k"), IgnoreValue: true}
	for name, turns := range map[string]func(guess string) []turn{
		"over the secret": func(guess string) []turn { return []turn{{guesser, put("k", guess)}} },
		"under the secret": func(guess string) []turn {
			return []turn{{guesser, put("k", guess)}, {owner, put("k", secret)}}
		},
		"kept until the key is tried again": func(guess string) (all []turn) {
			for range comparedEvery + 1 {
				all = append(all, turn{guesser, put("k", guess)}, turn{guesser, kept}, turn{owner, put("k", secret)})
			}
			return all
		},
	} {
		right, wrong := lengths(turns, secret), lengths(turns, document(letters(98, 100)))
		same(t, "the lengths of a guess "+name, right, wrong)
	}
}

type turn struct {
	by  Credential
	put *pb.PutRequest
}

// Release 5 reads a backup without asking for its cluster version, and has a key's length where the form is.
func TestAnEarlierReleaseCannotTakeADifferenceForAValue(t *testing.T) {
	n := newNode(t)
	n.do(put("k", heartbeat(1)), put("k", heartbeat(2)), put("k", letters(1, 1<<20)))
	for at, record := range n.records() {
		d := schema.Decoder{Rest: []byte(record)}
		new(version).decodeHeader(&d)
		d.Bytes()
		same(t, fmt.Sprint("whether it refuses ", at), d.Bad, at.revision > 2)
	}
}

func TestKeysOfAnyLengthAreToldFromAForm(t *testing.T) {
	for length := 1; length <= schema.MaxKeyBytes; length += 1 + length/300*64 {
		for _, ends := range []bool{false, true} {
			key := bytes.Repeat([]byte(afterForm), length)[:length]
			want := version{key: key, at: locator{revision: 2}, number: 1, value: []byte(afterForm), endsBase: ends}
			entry, record := want.encode(nil)
			var indexed, stored version
			err := errors.Join(indexed.decodeIndexEntry(key, entry), stored.decodeRecord(want.recordKey, record))
			same(t, "error", err, nil)
			same(t, "key", bytes.Equal(stored.key, key), true)
			same(t, "marks", []bool{indexed.endsBase, stored.endsBase}, []bool{ends, ends})
		}
	}
}

func TestAVersionWhoseBaseIsMissingIsDamage(t *testing.T) {
	n := newNode(t)
	b := n.Begin()
	v := version{key: []byte("k"), at: locator{revision: 2}, number: 1, created: 2, value: []byte("v")}
	stored := difference.Runs{}.Append([]byte{1, 1}, v.value)
	layout{form: recordDifference, room: roomFor(v.key, stored)}.store(b, &version{}, &v, 0)
	b.SetMark(backend.Mark{Index: 9, Term: 1, Revision: 2})
	b.Publish()
	wantError(t, n.queryError(Server, keys("k", "")), vfs.ErrDamaged)
}
