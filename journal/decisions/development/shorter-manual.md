# A shorter manual

**Status:** current.

## The problem

The manual had about 75,000 words. A model-made review found that a newcomer had to read many sentences twice. The pages gave a rule's thresholds before they said what the rule was for, in words that the project had made up.

## Options

| Option | Outcome |
|---|---|
| Shorten each sentence | Not tried. The text was dense already, and that was the complaint |
| Move whole pages out of `docs/` | Done only for the pages on the project's own test tools, which now lie beside their code. It lowers the count, and saves a reader nothing else |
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

Logs, errors and help still say "reverted", "set aside", "found" and "fit". The manual says "rolled back", "quarantined", "bootstrap" and "healthy", and the glossary pairs them.

## What stands in the way

- A reader needs the binary at hand to see the flags. A page generated from `--help` would fix that, at about 1,300 words.
- The guarantees, the file formats and the internals are still over half of the manual.
- No reader who is new to the project has yet followed the rewritten pages.
