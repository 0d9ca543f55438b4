# Leads on which cluster a disk joins

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

Those that showed have their own files. These are the rest.

| Lead | Outcome |
|---|---|
| A blank clone is matched by its claim alone | Not shown by itself: the test of [clones](../bugs/inferred-identity/cloned-blank-disks-share-an-id.md) fails earlier on the released code. The match is mended, and the test covers a clone that heals |
| Revisions repeat after a clock that was far ahead | Shown on the function that picks the revision, with no real clock changed. [Open](../bugs/forked-history/revisions-repeat-after-quick-second-restore.md) |
| A read replica finds no voter while all are updated and none is restarted, and its seeds are retired | Not tried. By reading, it ends when the first voter restarts at its new address |
