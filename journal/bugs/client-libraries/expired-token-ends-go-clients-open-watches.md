# A new watch with an expired token ends the open watches of a Go client with no password

**Status:** fixed. What was left ended by [keeping the token alive](an-open-watch-keeps-its-token.md).

**Found by** a model-run test of clients and connectors.

**How it shows.** A client with `Config.Token` asks for a watch after the token has expired. Its open watch ends too.

**Cause.** The replica moves the stream, so that the client logs in again. One with no password resumes with the same token.

**Fix.** From cluster version 5, a token shows if its login was not made in Go, as at the gateway. A Go client that presents it has no password, so only its new watch is refused.

**Left:** a token that a Go program got with `Authenticate`. Its stream does not show whether its client has a password.

- Refusing only the new watch would refuse every later watch of a client that has one.
- Marking the tokens of Go's logins fails where logins share a session, or a program calls `Authenticate` itself.
- Letting the moved watches resume with the ended token would open watches after a token's end.

**Tests.** `TestAnOpenWatchKeepsItsTokenAlive`. `TestStreamsOpenNothingNewAfterTheirTokenButWatchesGoOn` has the token from the gateway.
