# `--archive s3://bucket/x` wrote to a local folder

**Status:** fixed.

**How it showed.** The replica made a folder named `s3:` in its working directory, and reported a healthy archive. Its operator would believe in a copy elsewhere.

**Fix.** A path that starts with a scheme and `:/` is refused: in `--archive`, `--data-dir`, `--counter-dir` and `--snapshot`, and in the arguments of `snapshot restore`, `status` and `export`.
One slash is enough, since tools that tidy paths drop the second. `./` in front still names such a folder, so what was archived there can be read. The error does not quote the URL, which may hold a password.

**Tests.** `TestAURLIsRefusedInPlaceOfAPath` failed without the fix. `TestAPathWithAColonIsNoURL`.
