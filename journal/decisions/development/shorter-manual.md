# A shorter manual

**Status:** current.

## The problem

The manual had about 75,000 words. A model-made review found that a newcomer had to read many sentences twice. The pages gave a rule's thresholds before they said what the rule was for, in words that the project had made up.

## Options

| Option | Outcome |
|---|---|
| Shorten each sentence | Not tried. The text was dense already, and that was the complaint |
| Move whole pages out of `docs/` | Done for the pages on the test tools and on the internals, which now lie beside their code. It lowers the count, and saves a reader nothing else |
| Say each fact once, where a reader looks for it | Chosen |

## What went, and where it stands

| Left out | Stands in |
|---|---|
| Tables of flags and their defaults | Each command's `--help`. The page on configuration keeps the bounds and caveats that the help lacks |
| The table of metrics | Each metric's description in `/metrics` |
| Tables that paired a refusal with its remedy, in recovery, promotion and migration | The messages, which name the remedy. Rows whose message does not were kept |
| How read replicas search for an upstream, and how floods and silent fleets are detected | `timing.go` in `cluster/follow`, `serve/guard` and `serve/lease`, with the reasons |
| Runs on separate machines | [The measurements](../../measurements/fleets-on-separate-machines.md) |
| Sample output that only showed success | Nowhere |

By `wc -w`, the pages on operating and scaling went from 21,300 words to 12,000, the runbooks from 5,900 to 3,500, and the reference on flags, calls and limits from 7,300 to 3,800.
The three pages on backup became one. A new page, [How it works](../../../docs/how-it-works.md), gives each problem before its mechanism.

## The internals and the guarantees

The manual still had 51,600 words. Moving ten pages on the internals to their packages took out 11,100 of those, and deleted none.

- **They are `README.md` files, and not package comments.** Go's comments have no tables, and a test checks each row of the tables of steps against the code. A package's comment gives the problem, the rules and what breaks without each. Its README follows a call through the code.
- **The guarantees went only from 7,500 words to 7,200,** against a plan of 4,500. The tables of promises alone have 4,800, and none may go. Limits that another page states became links. Moving the others to a page of their own was rejected: it saves no word, and a promise would be read without its exceptions.

## The words in messages

Logs, errors and help said "reverted", "set aside", "found", "donor", "state file" and "fit". They now say "rolled back", "quarantined", "bootstrap", "sender", "storage file" and "healthy", as the manual does.
What a program may match stays: flags, metric names, log keys, the role `founding`, and the phrases by which the runbooks are found. So does "the cut", since the command is `swapline migrate cut`.

A test that requires a line to be absent from a log would pass for ever once that line was reworded. So every string in the tests was compared with the old and the new form of each message. Four such tests turned up.

Identifiers keep the old words, and the glossary pairs them with the manual's.

## What stands in the way

- A reader needs the binary at hand to see the flags. A page generated from `--help` would fix that, at about 1,300 words.
- The guarantees, the known issues and the file formats are over a third of the manual.
- No reader who is new to the project has yet followed the rewritten pages.
