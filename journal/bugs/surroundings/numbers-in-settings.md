# `01000` was read as 512, and a token TTL of zero as an hour

**Status:** fixed.

**Found by** a model-made review of the settings.

**How it showed.** `election-timeout: 01000` set 512 ms. `auth-token-ttl: 0` passed the check, which printed 0 while the replica used 3,600.

**Cause.** The flag parser takes a leading zero for octal. The default for zero was applied after the check.

**Fix.** Whole numbers are decimal in every command. The check prints the TTL that is used.

**Not chosen.** Refusing a TTL of zero, which would stop set-ups that work.

**Cost.** `0x` and `_` in numbers, which the manual never offered, are refused.

**Tests.** `TestALeadingZeroMakesNoOctalNumber` and `TestATokenTTLOfZeroIsReportedAsTheDefaultThatItMeans` failed without the fix.

A model-run test of the fix tried 29 odd values in flags and files. `torture --ballast-value`, the one number of 16 bits, was still read as octal. That is fixed, and `TestShortNumbersAreDecimalToo` failed before.
