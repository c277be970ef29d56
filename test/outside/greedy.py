#!/usr/bin/env python3
"""Asks too much of some nodes in several ways at once, heeds no Retry-After, and adds its answers to a record.

It must come from another address than record.py, or the two are one client.
"""

import argparse
import contextlib
import http.client
import json
import random
import socket
import threading
import time
import urllib.parse

import record
from record import Client, now, spawn
from world import *

HOARDED = 24  # bodies of nearly 16 MiB for each node, which is more than its memory for requests


def flood(client, node, stop, batches):
    while not stop.is_set():
        body = '{"batches":[%s]}' % batches.replace("SOURCE", "%x" % random.getrandbits(64))
        if not client.call("greed", node, "POST", "/v1/events", body)["status"]:
            stop.wait(0.1)


def read_the_past(client, node, stop):
    while not stop.is_set():
        body = dict(cells=list(CROWDED) * 250, window_end_ms=(int(now()) // 1000 - random.randrange(100, 800)) * 1000)
        row = client.call(None, node, "POST", "/v1/cells:read", body)
        if row["status"] != 200:
            client.write(dict(row, op="greed"))
            stop.wait(0.02)


def hoard(node, stop, source):
    """Sends most of a large body, and never the rest."""
    url = urllib.parse.urlsplit(node["url"])
    while not stop.wait(0.2):
        with contextlib.suppress(OSError), socket.create_connection((url.hostname, url.port), 10, source) as connection:
            connection.sendall(b"POST /v1/events HTTP/1.1\r\nHost: %s\r\nContent-Length: 16000000\r\n\r\n" % url.netloc.encode() + b" " * 15_000_000)
            connection.recv(1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir")
    parser.add_argument("urls", nargs="+")
    parser.add_argument("--from", dest="address", default="", help="the address to connect from")
    parser.add_argument("--seconds", type=float, default=25)
    args = parser.parse_args()
    source, stop = (args.address, 0), threading.Event()
    record.connect = lambda node, timeout: http.client.HTTPConnection(urllib.parse.urlsplit(node["url"]).netloc, timeout=timeout, source_address=source)
    client = Client(args.dir, "greedy-%d" % now())

    def ping():
        cell = child(random.choice(list(HOMES)), 4, *random.choices(range(7), k=5))
        return dict(time_ms=int(now()), cell=cell, kind="DRIVER_AVAILABLE", actor=random.getrandbits(64))

    huge = json.dumps(dict(source="SOURCE", first_seq=1, events=[ping() for _ in range(50_000)]))
    tiny = ",".join(json.dumps(dict(source="SOURCE-%d" % i, first_seq=1, events=[ping()])) for i in range(5000))
    for node in (dict(name=url, url=url, region=None) for url in args.urls):
        for _ in range(4):
            spawn(flood, client, node, stop, huge)
            spawn(flood, client, node, stop, tiny)
            spawn(read_the_past, client, node, stop)
    time.sleep(args.seconds / 2)  # hoarding leaves it no memory to flood with
    for url in args.urls * HOARDED:
        spawn(hoard, dict(url=url), stop, source)
    time.sleep(args.seconds / 2)
    stop.set()
    client.lock.acquire()


if __name__ == "__main__":
    main()
