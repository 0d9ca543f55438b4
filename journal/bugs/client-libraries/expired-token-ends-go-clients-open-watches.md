# A new watch with an expired token ends the open watches of a Go client with no password

**Status:** open.

**Found by** a model-run test of clients and connectors.

**How it shows.** A client with `Config.Token` asks for a watch after the token has expired. Its open watch ends too.

**Cause.** The replica moves the stream, so that the client logs in again. One with no password resumes with the same token.

**Ways that were weighed.** None has been built. A stream does not show whether its client has a password.

- Refusing only the new watch would refuse every later watch of a client that has one.
- Marking the tokens of Go's logins fails where logins share a session, or a program calls `Authenticate` itself.

**Test.** `TestNewWatchWithAnExpiredTokenLeavesAGoClientsOpenWatchesAlone` is expected to fail.
