# Who refused the writes, and why watches were cancelled

**Status:** current. No promise was found broken. The full-size runs were not repeated, so what is said of them is inferred.

The runs here had three cores, one run each. The generator was patched to print each refusal with its endpoint, and each cancelled watch with the revision that it needed.
The six at `--size 0.02` ran at once and overloaded those cores, so only their watches count. The two at `--size 0.01` passed every gate.

## 49,108 and 43,630 refused writes

**No replica refused them, as far as these runs and the figures show.** The generator counts each `Unavailable` as a refusal. That includes the error of its own client when it gives up a frozen connection.

| Run, at size 0.01 | Failed writes |
|---|---|
| `dark-zone`, proxied | 619 reached their deadline. 430 counted as refused, all at the two frozen replicas, with "keepalive ping failed". No survivor refused one, or left one unknown |
| `silence-leader`, Kubernetes | None. So small a fleet has one connection, so this run shows only that one survivor refused nothing |

A client gives a connection up after at most 12 s, and a write after 5 s. So the writes of the last 5 s count as refused: 42%, or a little more.
That share was 41% here, and 41% and 46% in [the full runs](fourth-release-figures.md). Writes through survivors are what is promised, and a gate holds those to a known outcome.
No gate forbids a survivor's `too many requests` just after the fault, so a few of those may be in the full runs' figures.

## Cancelled watches

**Each of the 6,073 that were cancelled here needed a revision below a compaction that the run had made.**

| Run, proxied, at size 0.02 | Cancelled | Needed at most | Compacted at |
|---|---|---|---|
| `dark-zone` | 1,258, all resumed from a failed replica | 152 | 5,151 |
| `power-cut` | 594 that resumed; and 3,021 that the overload kept from resuming for about 15 s | 152; 13,012 | 5,151; 13,015 |
| A swap under TLS, 23 s away, with the default 10 to 20 s of history | 1,200, all at the victim | 9,418 | 13,827, before it returned |
| The same with `--history 40s`, stopped over 15 s after the return | None | | 9,014 |
| A swap, 10 s away | None | | 9,685 when it returned |

- **24,316 and 82,714 after a failure.** The fleet's watches ask for no progress, so a quiet one resumes from its last event. A replica that is frozen or without power cannot tell it of a later revision first.
  Once that is compacted, no store can show that the key did not change. The gate is right to excuse these. It does not check that the revision was gone; the history checker's runs do.
- **100,000 under TLS.** The guess in [whose-delay](whose-delay.md) fits: an absence that outlasts the history cancels the victim's watches, and a longer history cancels none.
- **3,750 at 30,000 machines.** Not repeated at that size. A smaller run's victim can be away for over 10 s, so the same cause is likely, but not shown.
