# The API

The gRPC server, the gateway, authentication and matching etcd.

| Entry | About | Status |
|---|---|---|
| [gateway](gateway.md) | JSON calls with no socket and no identity; locks in the server; profiles of clients | current |
| [grpc-front-end](grpc-front-end.md) | Tuned grpc-go against a small server of our own | current |
| [peers-and-clients](peers-and-clients.md) | Keeping a client's certificate, and other local users, off the peer port | current |
| [auth-tokens](auth-tokens.md) | Tokens as replicated sessions, their clock, and permissions that need nothing rebuilt after a swap | current |
| [matching-etcd](matching-etcd.md) | Which of etcd's oddities are copied, and which are not | current |
| [one-door](one-door.md) | One row for each method | current |
| [outside-names](outside-names.md) | Names from URIs and JWTs, and one role for a fleet | current |
| [own-client](own-client.md) | A client and a proxy of our own | current |
| [one-loop-in-the-client](one-loop-in-the-client.md) | One loop in the client, and its patience on a congested network | current |
