# The swap

How a lagging replica gets a new file, and serves meanwhile.

| Entry | About | Status |
|---|---|---|
| [swap-backend](swap-backend.md) | One view and one writer a file, so that the three classic failures cannot arise | current |
| [pulling-the-file](pulling-the-file.md) | Why the lagging replica fetches from a follower, and the leader pushes nothing | current |
| [a-swap-that-ends](a-swap-that-ends.md) | Holding the log by the size of the file, against sending it beside the file; a file that overtakes a slow applier; the pacer and the applier's share | current |
| [a-large-swap](a-large-swap.md) | Giving a staged file the old one's memory, a file of 32 GB, and looking for drift | current |
| [sending-the-difference](sending-the-difference.md) | Filling in a snapshot from the old file, and compressing within a budget | current |
| [transfer](transfer.md) | Compression, skipping free pages, and pacing | replaced in part |
| [resuming-transfers](resuming-transfers.md) | Limits that ended slow transfers, and going on after a broken link | current |
| [large-file-swap](large-file-swap.md) | Why the swap failed with a large file: compaction, not the transfer | replaced |
| [one-present](one-present.md) | Keeping a lagging replica from going back on what it has shown; health checks; one read path | current |
| [catching-up-from-the-log](catching-up-from-the-log.md) | Refilling a follower with old entries without holding up anybody else | current |
| [slowing-writers-for-a-voter](slowing-writers-for-a-voter.md) | Reading old entries in pages, and slowing writers within bounds for a member that cannot gain | current |
| [donor-in-the-zone](donor-in-the-zone.md) | Waiting a moment for a donor in the same zone | current |
| [keeping-the-log-for-an-absent-voter](keeping-the-log-for-an-absent-voter.md) | Keeping the log for an absent voter | current |
