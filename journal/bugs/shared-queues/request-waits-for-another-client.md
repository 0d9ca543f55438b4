# A request was left unread until another client sent something

**Status:** fixed.

**Found by** a model-run study of two loads that had hung.

**How it showed.** On one core at about 1,200 reads a second, one read in 5,000 had no answer until another connection sent a request. The second and third releases have it.

**Cause.** The muted poller found no input, unmuted its sockets and slept. Input between the look and the unmuting relied on `EPOLL_CTL_MOD` for its wake-up.
Linux gives none while the inner set is still on the outer one's ready list. Edge triggering was the first guess, and was wrong.

**Fix.** `gate.collectOrListen` looks again after unmuting. The other caller of `unmute` already looks before it waits.

**Cost.** One system call each time that pacing ends.

**Test.** `TestInputThatArrivesAsTheMutingEndsWakesTheGate` drives the gate alone, with a muting of 20 µs. Without the fix it lost byte 5,214, within half a second. A whole server needs about a minute to show it.
