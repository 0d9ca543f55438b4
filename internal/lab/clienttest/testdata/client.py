"""Exercises python3-etcd3 once for each line of input, until the line "end"."""
import sys

import etcd3

etcd = etcd3.client(sys.argv[1], int(sys.argv[2]), timeout=20, grpc_options=[("grpc.enable_http_proxy", 0)])
start = etcd.put("start", "").header.revision
events, cancel = etcd.watch_prefix("round/", start_revision=start)
lease = etcd.lease(60)
etcd.put("alive", "yes", lease=lease)

rounds = []
for name in iter(input, "end"):
    key = "round/" + name
    etcd.put(key, name)
    assert etcd.get(key)[0] == name.encode()
    assert etcd.replace(key, name, "replaced")
    assert not etcd.replace(key, name, "twice")
    assert [value for value, _ in etcd.get_prefix("round/")] == [b"replaced"]
    assert etcd.delete(key)
    assert lease.refresh()[0].TTL == 60 and lease.keys == [b"alive"]
    with etcd.lock("door") as lock:
        assert lock.is_acquired()
    assert len(list(etcd.members)) == 5
    assert etcd.status().leader is not None
    rounds.append(name)
    print("passed round", name)

for name in rounds:
    assert [next(events).value for _ in range(3)] == [name.encode(), b"replaced", b""]
cancel()
print("saw every event")
