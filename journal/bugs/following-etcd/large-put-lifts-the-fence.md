# A put of over 64 MiB lifted the fence of etcd 3.5

**Status:** fixed.

**Found by** a model-run test of [an earlier fix](space-alarm-lifts-the-fence-of-etcd-35.md).

**How it showed.** etcd allowed requests of 100 MB. After the cut, a put of 69 MB raised its space alarm, which took the fence's place, and it acknowledged a deletion.

**Cause.** 64 MiB of room was taken for more than any request, but that limit is a setting.

**Fix.** The cut sends each member of etcd 3.5 a request for its status, padded to 4 MiB, then 16 and so on up to 256. It goes on only if one that is smaller than the room is refused for its size.

**Option that lost.** Swapline's own `--max-request-bytes` cannot stand in, since it ends at 10 MiB. No call or metric of etcd's tells the limit.

**Cost.** With etcd's default, one refused request for each member and check. An etcd 3.5 that allows 256 MiB cannot be cut over from, unless its quota is off.

**Test.** `TestAnEtcd35ThatTakesRequestsAsLargeAsItsRoomIsNotFenced`.
