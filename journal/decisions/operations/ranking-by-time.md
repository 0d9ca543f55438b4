# Ranking clients by the time of their ranges

**Status:** current.

One user's sorted lists took the 99th percentile of reads from 1.6 to 27 ms, and `top` ranked the victim first, since it made the most calls.

| Option | Verdict |
|---|---|
| The time of all calls | Not built. It still puts the victim first: 5,000 reads a second that wait 3 ms are 15 s, and four listers can spend at most 4 s |
| Processor time for each call | Not built. Go has no such clock for a goroutine, and counting keys would touch every scan |
| The time of calls over a range | Chosen. Only those have unbounded work, and it costs nothing while nobody runs `top` |

It includes waiting, so a victim who makes very many small lists can still come first.

## Sync times

`status` works them out from the histogram that is kept anyway, and with `--for` from two surveys. A sliding window in the server would have put a second observation on each sync, or a timer in an idle replica.
