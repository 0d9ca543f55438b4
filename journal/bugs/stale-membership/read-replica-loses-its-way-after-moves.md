# A read replica lost its way after the voters had moved

**Status:** fixed.

**Found by** [the simulator](../../decisions/development/simulator.md), in 1 of its first 120 seeds. With only the faults `move-all`, `move` and `restore`, 7 of 24 seeds failed, for two causes.
In both, every address in `--follow` had been retired while the read replica ran. It then refused all reads until it was restarted with other seeds. No answer was wrong.

**Two restores in a row** (6 seeds). After the first restore the replica set its file aside, and noted the voters' addresses on its blank disk. The second came before it had fetched a file.
The search for a successor read the voters only from the file, and so found none. A blank replica then forgot its cluster, and asked nobody but its seeds for another.

It now looks for a successor among the noted voters too. It keeps its cluster until that or its seeds name another.

**Every voter updated, and none restarted** (1 seed). The file listed only the new addresses, at which nobody listened yet. Once the replica's link broke, it had no way back.
The addresses that it has lately known for members and upstreams are now its last resort. They are kept in memory only, so a restart in that state still needs a live seed.

**Result.** 32 of 32 such seeds pass. `TestStoriesThatFoundBugs` keeps seeds 3 and 10, which failed by one cause each.
