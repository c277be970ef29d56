"""Offers 2,000 single reads a second on 16 connections with grpcio, and prints what load.go does."""

import argparse
import queue
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path

import grpc

RATE, CONNECTIONS, WARM_UP, MEASURED = 2000, 16, 0.5, 2.0
CELL = b"882a107289fffff"
REQUEST = b"\x0a\x0f" + CELL
FIRST_ID = 1 << 7  # so that every id takes two bytes

parser = argparse.ArgumentParser()
parser.add_argument("-via", choices=["unary", "stream"])
parser.add_argument("-tls", action="store_true")
parser.add_argument("-pid")
args = parser.parse_args()
dues = sorted(random.uniform(0, WARM_UP + MEASURED) for _ in range(int(RATE * (WARM_UP + MEASURED))))
answers: queue.SimpleQueue[tuple[int, float, bytes]] = queue.SimpleQueue()


def server_cpu() -> float:
    return sum(int(f.read_text().split()[0]) for f in Path(f"/proc/{args.pid}/task").glob("*/schedstat")) / 1e9


def dial() -> grpc.Channel:
    address, options = "127.0.0.1:8400", [("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0)]
    if args.tls:
        channel = grpc.secure_channel(address, grpc.ssl_channel_credentials(Path("cert.pem").read_bytes()), options)
    else:
        channel = grpc.insecure_channel(address, options)
    grpc.channel_ready_future(channel).result(5)
    return channel


def unary(channel: grpc.Channel) -> Callable[[int], None]:
    methods = [channel.unary_unary("/twinsurge.v1.Surge/" + name) for name in ("GetCell", "GetMultiplier")]
    return lambda i: methods[i % 2].future(REQUEST, timeout=30).add_done_callback(
        lambda f: answers.put((i, time.monotonic(), f.result())))


def stream(channel: grpc.Channel) -> Callable[[int], None]:
    out: queue.SimpleQueue[bytes] = queue.SimpleQueue()

    def receive() -> None:
        for b in channel.stream_stream("/twinsurge.v1.Surge/ReadStream")(iter(out.get, None)):
            answers.put(((b[1] & 127 | b[2] << 7) - FIRST_ID, time.monotonic(), b))

    threading.Thread(target=receive, daemon=True).start()
    return lambda i: out.put(bytes([8, i & 127 | 128, (i + FIRST_ID) >> 7, (0x12, 0x22)[i % 2], len(REQUEST)]) + REQUEST)


channels = [dial() for _ in range(CONNECTIONS)]
callers = [(unary if args.via == "unary" else stream)(channel) for channel in channels]
start, cpu, warm = time.monotonic(), 0.0, 0.0
for index, due in enumerate(dues):
    if (wait := start + due - time.monotonic()) > 0:
        time.sleep(wait)
    if due >= WARM_UP and not warm:
        cpu, warm = server_cpu(), time.monotonic()
    random.choice(callers)(index)
got = [answers.get(timeout=10) for _ in dues]
cpu = server_cpu() - cpu
assert all(CELL in answer for _, _, answer in got)
took = sorted(at - start - dues[i] for i, at, _ in got if dues[i] >= WARM_UP)
print(f"{cpu * 1e6 / sum(at >= warm for _, at, _ in got):.1f} {took[len(took) * 99 // 100] * 1e3:.1f}", flush=True)
