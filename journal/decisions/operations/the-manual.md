# A manual for a newcomer

**Status:** current. [A shorter manual](../development/shorter-manual.md) has since cut the pages, and numbers the releases.

## The problem

A model that played a new user could not understand the pages on failures. The prose was short but cryptic: "it" and "one" stood for nouns,
private words such as "found" for the field's, and exceptions came before rules. One page of 509 lines mixed installing with every recovery.
Known issues filled most of the README, and over 400 test names hid the promises in `docs/guarantees.md`.

## What was chosen

| Question | Choice | What lost, and why |
|---|---|---|
| Where do recoveries go? | One [runbook](../../../docs/operate/runbooks/README.md) each, found by the message that the operator sees | Sections of one page. A reader had to know the cause to find the section |
| Where do test names go? | A comment at each test names its promises, and [an index](../../../internal/lab/promise-tests.md) is generated | A list kept by hand. Whoever edits a test does not see there that it holds a promise |
| Does the index give packages? | No, only names | With paths, every move of a test would make the index stale |
| The logs say "found" and "founder" | The manual says "bootstrap", and the [glossary](../../../docs/glossary.md) gives both | Renaming the messages, which operators' scripts and the tests match |
| Releases | Named by commit or cluster version | "The third release" means nothing to a new reader |

The manual got longer, since naming a subject and giving a reason take words. "How likely" in the known issues is a model's judgement, and no measurement.

## What was run

The commands ran on real processes, with three voters on one machine, and without TLS, authentication or systemd. Deleting a voter's counter stood for a reboot.
The output in the pages is from those runs, with the data directory's path changed, and lines left out at `...` or where `etcdctl` logs.

- Getting started, with `dev` and `demo`.
- A lost disk at the same address, and a replacement at a new one.
- A majority that waits, ended by `swapline resume` and by an empty third voter.
- A lost majority: with empty replacements, a read replica, other names and addresses, one machine, and directories that were all copied.
- A restore, reading a kept disk, a full store, and wiped voters with a surviving read replica.

Each worked as written. The runbooks for a fork, a dispute and an overload were reworded from the earlier text, and not run by hand.

The runbooks gained three things that the old page did not spell out: a voter that runs on an empty disk without a leader shows as `unreachable`, a replacement under another name needs
`--give-up` for the old name, and reading a copied disk takes a restore and a `serve` on spare ports.
