"""Calls grpc.testing.TestService at the address given, with hand-encoded messages."""
import sys

import grpc

SERVICE = "/grpc.testing.TestService/"
ASK_FOR_1MIB = b"\x10\x80\x80\x40"  # response_size
CARRY_1MIB = b"\x1a\x84\x80\x40\x12\x80\x80\x40" + bytes(1 << 20)  # payload.body
ASK_FOR_3_BYTES = b"\x12\x02\x08\x03"  # response_parameters.size
ASK_FOR_NOT_FOUND = b"\x3a\x08\x08\x05\x12\x04" + "é %".encode()  # response_status

channel = grpc.insecure_channel(sys.argv[1], options=[("grpc.enable_http_proxy", 0)])
unary = channel.unary_unary(SERVICE + "UnaryCall")

for compression in (grpc.Compression.NoCompression, grpc.Compression.Gzip):
    reply = unary(ASK_FOR_1MIB + CARRY_1MIB, timeout=20, compression=compression)
    assert reply.endswith(bytes(1 << 20)), len(reply)

for call in [unary.future(b"\x10\x01", timeout=20) for _ in range(200)]:
    assert call.result() == b"\x0a\x03\x12\x01\x00"

_, call = unary.with_call(b"", metadata=[("x-grpc-test-echo-trailing-bin", b"\xff\x00")])
assert ("x-grpc-test-echo-trailing-bin", b"\xff\x00") in call.trailing_metadata()

replies = channel.stream_stream(SERVICE + "FullDuplexCall")(iter([ASK_FOR_3_BYTES] * 100))
assert list(replies) == [b"\x0a\x05\x12\x03\x00\x00\x00"] * 100

error = unary.future(ASK_FOR_NOT_FOUND).exception()
assert (error.code(), error.details()) == (grpc.StatusCode.NOT_FOUND, "é %"), error

print("ok")
