// Package rpc is a small gRPC server for many mostly idle connections.
//
// It serves the handlers that protoc generates, and passes plain HTTP on the
// same port to an http.Handler. One poller reads every socket; a reply is
// written by the goroutine that has it. Two opt-in forms save the rest:
// [Server.Inline] answers a call without a goroutine of its own, and
// [Stream.Park] keeps a stream open without one.
//
// Invariants:
//
//  1. An idle connection holds no goroutine and no buffer.
//  2. conn.mu guards a connection, its streams and its descriptor. Nothing
//     waits for the network, and no handler runs, while it is held.
//  3. Only the poller reads from a connection, in one turn at a time.
//  4. A stream queues at most one unsent message, or part of one. Every queued
//     byte, in or out, is charged to its connection's account with the memory budget.
//  5. A call counts against the limits until its handler is done, even if the
//     client has reset it.
//  6. A handler's context is cancelled only once nothing more can be sent, so
//     a client never sees a Canceled that it did not cause. (Clients resend on
//     that code, and the call may have had its effect.)
package rpc
