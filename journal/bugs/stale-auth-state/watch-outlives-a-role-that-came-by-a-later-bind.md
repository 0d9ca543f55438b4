# A watch outlived a role that came by a later `access bind`

**Status:** fixed.

**Found by** a model-run try at breaking [the narrower check after a change of a rule](../shared-queues/change-of-a-rule-holds-up-every-watch.md), which caused it. No release has it.

**How it showed.** A client with an open stream gained a role by a new pattern, and watched that role's keys. When the role was taken away, its reads were denied, but the watch went on.

**Cause.** The wrong guess was that a new rule, since it takes no right away, needs no check. But a check is also what lists a stream under its roles, and a stream with watchers was listed by nothing else.

**Fix.** A new watcher whose rights have a source that does not list its stream has the whole stream checked. That no longer depends on how the role came.

**Test:** `TestAWatcherEndsWithARoleThatCameAfterItsStreamOpened`.
