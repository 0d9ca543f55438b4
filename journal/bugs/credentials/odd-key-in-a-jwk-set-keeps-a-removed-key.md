# One key of an unknown type in a JWK set kept a removed key valid

**Status:** fixed.

**Found by** a model-run test of access on release 6. The issuer's new set had an X25519 key for encryption. JWTs of the removed key still wrote, and those of the new key were refused.

**Cause.** The list was decoded at once, so one entry failed the reload, which only the log told.

**Fix.** Each key is decoded by itself, and one that cannot be used is left out with a warning. `key_ops` counts as `use` does. A file that has nothing better than a secret or weak key is still a mistake.
Any failed reload, of keys, certificates or revocations, now shows in `swapline_credential_reload_failed` and the alert `ReloadFailed`.

**Also fixed:** `bearer` in lower case, and a header that begins with white space, were refused. The algorithm name `Ed25519` still is, since the library lacks it.

**Tests:** `TestAKeyIsRemovedWhateverElseTheFileHas`, `TestAFailedReloadOfKeysShowsUntilTheFileIsMended`, `TestAFailedReloadShowsUntilTheFileIsMended`, `TestTheWordBearerHasAnyLetterCase`.
