# Restored voters each founded a cluster of their own

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** Three voters ran with `existing` and no `--initial-cluster`, as the manual allowed. After a restore or `accept` each founded alone, and one lock was granted three times.

**Cause.** The list defaults to this replica alone, and a seed may found whatever its state says. `snapshot restore --initial-advertise-peer-urls` with no list wrote the same default into the seed.

**Fix.** A seed under `existing` waits, and asks for the list, unless its restore or its settings gave one. A restore records founders only from `--initial-cluster`.

**Not chosen.** Going by the voters in the file: a backup from the time of one voter would found three clusters again. Never founding under `existing`: the manual's restore would stop working.

**Cost.** A sole voter with `existing` needs `--initial-cluster` for its first start after a restore. A list that is given but out of date still looks like a wish to go on with fewer.

**Tests.** `TestRestoredVotersFoundOnlyWithFoundersThatSomebodyListed` failed without the fix.
