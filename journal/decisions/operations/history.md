# Who changed what: replay the archive, and read the state

**Status:** current.

In a trial, a user overwrote one key and deleted 112, and nothing showed who. The log of calls has only deletions of 1,000 keys or more.
[docs/operate/seeing.md](../../../docs/operate/seeing.md#who-changed-what) has the result.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Store the caller with each version of a key | A new format and more bytes for every write, and a compaction still removes it |
| Log each write at its replica | Five logs to merge, a cost on the hot path, and no record of a write whose reply was lost |
| Decode the archive's commands | Needs no base, and would be quick. But a command does not say what it did: which branch ran, which keys a range had, or whether it was refused. A command that carries a difference has no value at all |
| Replay on a base with the ordinary applier | Needs a copy of the store on a disk, and applies every entry whatever the prefix |

## How changes get their callers

Entries are applied in runs, and each result says which revision its entry reached. After a run, its changes are read from the state, as a watch would read them.

- A run ends before a compaction, which would remove old values that have not been read yet.
- A command that may change users is a run by itself. It is listed only if the auth revision moved, so refusals and repeats drop out with no rule of their own.
- A job's steps have no caller, so their changes go to the command that began it. If that was before the base, the line says so.
- While authentication is off nobody checks a token, so the name in one is not shown. Anybody could have written it.

## Measured

A generated archive of 10.0 GB had 321 files and 16.0 million puts of 575 random bytes, over 250,000 keys and by 1,000 users, with a compaction every 500,000 revisions.
The archive and the scratch directory were in memory. The command had two cores of a busy machine, and listed one machine's prefix. A second archive had a quarter of that. One run each:

| | 10.0 GB | 2.5 GB |
|---|---|---|
| Time | 120 s | 16 s |
| CPU | 159 s | 28 s |
| Largest resident size | 791 MiB | 722 MiB |
| Largest scratch directory, sampled every 5 s | 1.2 GB | not sampled |

That is 84 and 160 MB a second. The machine was busier during the first.

Memory is four files of 32 MiB with their decoded entries, the backend's overlay and cache, and the collector's slack. None of those follows the archive's length.
Only the list of names does. The scratch directory follows the store and its uncompacted history.

## What stands in the way

A day at 250,000 machines is far more than 10 GB, and every entry of it must be applied. `--since` starts from the nearest base, which bounds a search by the store's size.
A search over days would need an index of keys for each file, written by the archiver.
