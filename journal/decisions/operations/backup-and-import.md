# Backups, and importing from etcd

**Status:** current.

`etcdctl snapshot save` checks only that the stream is a multiple of 512 bytes plus a SHA-256. That left two choices.

- **Export etcd's layout**, so that `etcdutl` can read it. The server would build a second file of full size for each
  backup. Not built.
- **Send our own file.** It is the image that a snapshot transfer sends, with the same verification and the same bounded
  pin, and a restore is the same staging as an install. Chosen. The price is that a backup cannot be restored into etcd.

## Import

etcd's history is in revision order, like our records, so it is appended as it is read. The index is in key order. Writing
it alongside would be a stream of uniformly random writes, the slowest thing that the file does, so the importer keeps the
index in memory and writes it once, sorted. That is the one place where memory grows with the number of keys; it is
offline, and etcd needs more for the same data.

Each member restores for itself, and founding compares their hashes, so an import must be deterministic. The token secret
is therefore derived from the snapshot's SHA-256, which covers salted password hashes, and not drawn.

With 600,000 keys of 1 KB (one run, four cores of a busy shared machine):

| | From etcd 3.7.4 (827 MB) | From Swapline (709 MB) |
|---|---|---|
| `etcdctl snapshot save` | 2.0 s | 1.4 s |
| `snapshot status` | 1.6 s | 0.7 s |
| `snapshot restore` | 4.5 s | 2.7 s |

Real etcd 3.5.21, 3.6.4 and 3.7.4 were given one history and gave identical answers about it. Those answers and the three
snapshots are in `internal/storage/backup/testdata`. Two cases came from reading etcd and not from a run, and are tested on edited
files: a compaction that was scheduled and not finished, and the empty record with which `etcdutl` marks a raised revision.
