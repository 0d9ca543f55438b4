# TLS versions and suites with no effect passed the check

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** `serve --check` took suites or a version with no `https` URL, suites beside TLS 1.3 alone, and suites of TLS 1.3.

**Cause.** `checkTLS` had no rule for them.

**Fix.** It refuses each, and names the fix.

**Cost.** A file copied from etcd's sample must lose its `cipher-suites` if it uses no TLS.

**Tests.** The finder's `TestVersionsAndSuitesWithNoEffectAreRefused`.
