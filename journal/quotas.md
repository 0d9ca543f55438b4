# Quotas by prefix

## The problem

One machine that could write only its own prefix filled the whole store in 7 s, and every other machine's puts and grants were then refused. A limit has to be
decided in `Apply`, or two replicas' clients could each take the last of it. So it must be exact, and depend on nothing that differs between replicas.

## Knowing the use

| Option | Verdict |
|---|---|
| Ask the index for each write. Its branches hold sums | Exact, but a range took about 45 µs against 6 for the whole put, since it adds up the buffers on two paths. The overlays keep no sums of bytes, so a wide prefix also costs a lookup for each key changed since the flush |
| A stored counter for each prefix | One more write for each put, and a `set` with a `*` would be a long command that makes 40,000 of them. A counter that went wrong once would stay wrong on every replica, where no audit could see it. Not built |
| Remember only an upper bound, and measure when that is reached | Needs no old size. But the machine that keeps hitting its limit would make the applier measure at each refusal. Not built |
| **Measure a prefix once, and keep the total in the applier's memory** | Chosen. Only limits are stored, so a snapshot, a backup, a restore and the hash needed no new code |

The memory is a cache of a function of the state, and the risk is that it goes stale. The applier drops a batch when it finds a command long, and starts again from an
earlier entry. So the ledger notes the index of each command, and forgets everything unless the next follows it and the last one finished. A property test runs one store with a ledger, one
without, and a brute-force model, with dropped batches, flushes and transactions whose operations overlap.

A put's old size comes from the index lookup that the put makes anyway. The check first tries the put as if the key were new, and looks up the old size only if that does not fit.
A transaction is judged before it changes anything, since a batch cannot take one command back: by the last put of each key, and by its deleted ranges only if the puts alone do not fit.

## Which writes are held to it

Using the new command only once a quota exists would let a lagging replica's clients pass a quota that had been acknowledged. So at cluster version 2 every write that can grow is marked, by
any replica on its way that knows of that version. The mark is a flag with version 2 in the first byte, as a stamp is. Five new kinds would have done the same, but a leader that had not yet applied
the raise would refuse them with `Unavailable`.

## The list

The first version had the index add up each quota that has no `*`. With 40,000 such quotas a list took 1.6 to 2.2 s. Visiting up to 256 keys first brought that to 0.23 to 0.25 s, and the
ledger's first measure shares the gain. One quota with a `*` is a single scan, which skips large prefixes and runs that fit nothing: 36 to 53 ms for 40,000 prefixes. The command, with its table, took 0.36 s.

## Caps

A lease keeps a 64-bit hash of its user's name, whether or not there is a cap, so that a cap set in an emergency counts what is already there. The name itself would be a string to copy at each renewal. The counts are
made by one scan of the leases when a cap first needs them. Watches are not replicated, so their cap is for each replica.

All eight trees of the file are taken, so limits are in the bucket of single entries. Tens of thousands of separate quotas make that tree deeper, and every read looks up the settings of authentication in it. With 40,000 a read took 4.5 to 5.4 µs, and with none 4.9 to 6.3, so any cost is below that noise.

## Cost

All on six cores of a shared machine, at a load average of 25 to 48. "In use" is a quota for each machine, one over them all, and `--lease-hold`. "Before" is the parent of d13f226, and the others are that commit.

| Replicas' CPU for a request, µs, in alternating runs | Before | Unused | In use |
|---|---|---|---|
| A quarter of the Tidewater load, five replicas | 214, 221, 223, 219 | 225, 233, 223, 187 | 221, 224, 166, 217 |
| 12,000 even writes a second and hardly any reads, three replicas | 260, 254, 240, 244 | 280, 234, 243, 291 | 261, 260, 209, 266 |

These cannot resolve 5%: a run that is kept from its processors makes larger batches, and looks cheaper. In the runs with 166 and 187 the load generator itself lagged, and the first had reads of 765 ms.
So the share of the new code was read from one profile of each case, at 04a7d2d:

| Share of the replicas' samples | Unused | Quotas | The census for `--lease-hold` |
|---|---|---|---|
| The quarter load, 10,000 machines | None of about 2,200 | 0.9% | 0.2% |
| The writes, 40,000 machines | None of about 2,900 | 2.2% | 0.3% |

The unused run of writes failed one of the benchmark's gates, with no wrong answer; which gate was not kept. Most of the quotas' share is one lookup in a map of 40,000 totals. In `BenchmarkQuota` the applier alone takes 6.7 to 7.4 µs for an unmarked put, 6.0 to 7.1 for a marked one with no
quota, 7.1 to 8.8 under a `*`, and 9.5 to 10.1 among 40,000 separate quotas.

## Checking it

The checker requires that no revision outgrows a quota, and that each refusal would have in some state between its call and its return. 160 seeds of the simulator passed, a quarter of them with
quotas and holds (2,257 refusals, 103 holds), and so did three torture runs of 40 s (1,238 refusals, 58 installs).

Three planted bugs were found: transactions that skip the check, a ledger that misses deletions, and holds that last a tenth of their time. The first two failed all three seeds tried. The last
passed those, and failed 8 of 15. The ledger's bug also made replicas diverge, since one that had restarted measured afresh. That is the price of a cache in `Apply`, and the audit is what would catch it in service.
