#!/usr/bin/env python3
"""Loads a cluster over HTTP and gRPC streams, and writes every request and answer to DIR/*.jsonl.

It runs until SIGTERM or for --seconds. Then it resends whatever has no answer, and reads everything once more at every node.
"""

import argparse
import collections
import http.client
import itertools
import json
import multiprocessing
import os
import random
import signal
import threading
import time
import urllib.parse

from targets import FORMULAS
from world import *

TIMEOUT_S = 15  # longer than most freezes, so that what a node says on waking is recorded
RANGES = 128
PATIENCE_S = 180  # for the cluster to settle at the end
EPOCH = time.time() - time.monotonic()


def now():
    """Unix milliseconds, on one clock for all processes, which never steps back."""
    return (EPOCH + time.monotonic()) * 1000


class Client:
    """Speaks HTTP."""

    def __init__(self, directory, name):
        self.file = open(os.path.join(directory, name + ".jsonl"), "w")
        self.lock = threading.Lock()
        self.local = threading.local()

    def write(self, row):
        line = json.dumps(row, separators=(",", ":")) + "\n"
        with self.lock:
            self.file.write(line)
            self.file.flush()

    def call(self, op, node, method, path, body=None, timeout=TIMEOUT_S, **notes):
        """Makes one attempt, and records it unless op is None. A status of 0 means that no answer came."""
        row = dict(op=op, node=node["name"], region=node["region"], t0=now(), status=0, **notes)
        self.exchange(row, node, method, path, body, timeout)
        row["t1"] = now()
        if op:
            self.write(row)
        return row

    def exchange(self, row, node, method, path, body, timeout):
        connections = vars(self.local)
        try:
            if node["url"] not in connections:
                connections[node["url"]] = connect(node, timeout)
            connection = connections[node["url"]]
            connection.request(method, path, body if body is None or isinstance(body, str) else json.dumps(body))
            response = connection.getresponse()
            text = response.read()
            row["status"] = response.status
            if response.status != 200:
                row.update(reason=response.getheader("Twinsurge-Reason"), retry_after=response.getheader("Retry-After"))
            try:
                row["body"] = json.loads(text)
            except ValueError:
                row["body"] = {"text": text[:200].decode(errors="replace")}
        except (OSError, http.client.HTTPException):
            connections.pop(node["url"]).close()


class StreamClient(Client):
    """Puts the same requests on gRPC streams, which its threads share."""

    def __init__(self, directory, name):
        import streams  # gRPC can't be used across a fork
        super().__init__(directory, name)
        self.streams = streams.Streams(lambda node, **notes: self.write(dict(op="answer", node=node["name"], t1=now(), status=200, **notes)))

    def exchange(self, row, node, method, path, body, timeout):
        row.update(self.streams.exchange(node, path, body, timeout), streamed=True)


def connect(node, timeout):
    return http.client.HTTPConnection(urllib.parse.urlsplit(node["url"]).netloc, timeout=timeout)


def spawn(work, *args, **options):
    thread = threading.Thread(target=work, args=args, kwargs=options, daemon=True)
    thread.start()
    return thread


def members(client, nodes):
    """The nodes that one node of each region lists."""
    found = {}
    for node in random.sample(nodes, len(nodes)):
        if node["region"] not in found:
            row = client.call(None, node, "GET", "/v1/status", timeout=2)
            if row["status"] == 200 and row["body"]["nodes"]:
                region = row["body"]["region"]
                found[region] = [dict(name=n["name"], url=n["url"], region=region) for n in row["body"]["nodes"] if n["url"]]
    return [node for region in found.values() for node in region]


def pick(nodes, region=None):
    return random.choice([node for node in nodes[:] if region in (None, node["region"])])  # a copy, as follow_members reorders them


class Load:
    """Senders and operators."""

    def __init__(self, client, nodes, stop):
        self.client, self.nodes, self.stop = client, nodes, stop
        self.give_up = threading.Event()

    def insist(self, region, attempt):
        """Tries twice in the region and then anywhere, until there is an answer that a resend can't change."""
        for tries in itertools.count():
            row = attempt(pick(self.nodes, region if tries < 2 else None))
            if row["status"] not in (0, 429, 503) or self.give_up.is_set():
                return row
            time.sleep(0.02 * min(tries, 10))

    def send(self, region, source, seq, events):
        body = {"batches": [{"source": source, "first_seq": str(seq), "events": [
            dict(time_ms=t, cell=place(cell), product=product(cell), kind=KINDS[kind], actor=str(actor), fare_cents=fare) for t, cell, kind, actor, fare in events]}]}
        self.insist(region, lambda node: self.client.call("send", node, "POST", "/v1/events", body, 4, source=source, seq=seq, events=events))

    def sender(self, region):
        source, seq, sent = "%s-%x" % (region, random.getrandbits(64)), random.getrandbits(63), []
        while not self.stop.wait(0.1):
            events = [ordinary_event() for _ in range(random.randint(1, 8))]
            if random.random() < 0.1:
                events += surge()
            if random.random() < 0.2:
                events += close_pings()
            self.send(region, source, seq + len(sent), events)
            sent += events
            if random.random() < 0.15:
                # A resend with other bounds, to either region: mostly of recent events, and otherwise of any.
                first = random.randrange(max(0, len(sent) - 30) if random.random() < 0.7 else 0, len(sent))
                again = sent[first:first + random.randint(1, 30)]
                if all(event[0] > now() - 3_000_000 for event in again):
                    self.send(random.choice(REGIONS), source, seq + first, again)

    def bulk_sender(self, region, rate):
        source = "bulk-%x" % random.getrandbits(64)
        for number in itertools.count():
            began, block, fare = now(), number % len(BLOCKS), random.randint(1, 1 << 20)
            size = len(BLOCKS[block])
            event = '{"time_ms":%d,"cell":"%%s","kind":"DRIVER_AVAILABLE","actor":%d,"fare_cents":%d}' % (began, number % 1000, fare)
            body = '{"batches":[{"source":"%s","first_seq":%d,"events":[%s]}]}' % (source, number * size, ",".join(event % c for c in BLOCKS[block]))
            for to in [region] + [random.choice(REGIONS)] * (random.random() < 0.05):
                self.insist(to, lambda node: self.client.call("bulk", node, "POST", "/v1/events", body, 4, source=source, seq=number, block=block, fare=fare))
            if self.stop.wait(max(0, size / rate - (now() - began) / 1000)):
                return

    def capper(self, region):
        while not self.stop.wait(random.uniform(1, 5)):
            cap = dict(id="%016x" % (random.getrandbits(63) | 1), max=random.choice((1.0, 1.2, 1.5)), **scope())
            if random.random() < 0.3:
                cap["until_ms"] = int(now()) + 6000
            row = self.insist(region, lambda node: self.client.call("cap", node, "POST", "/v1/caps", cap, 4, cap=cap))
            if "until_ms" not in cap:
                self.stop.wait(random.uniform(2, 6))
                self.insist(row["region"], lambda node: self.client.call("lift", node, "DELETE", "/v1/caps/" + cap["id"], None, 4, id=cap["id"]))

    def policy_maker(self, region):
        while not self.stop.wait(random.uniform(2, 8)):
            node = pick(self.nodes, region)
            seen = self.client.call(None, node, "GET", "/v1/policy", timeout=4)
            if seen["status"] != 200:
                continue
            for _ in range(2):  # the second has a stale if_version
                rules = [dict(scope(), max=random.choice((1.4, 2.0, 4.0)), step=random.choice((0.2, 0.5, 1.0))),
                         dict(scope(), weights=random.choice(([1, 1, 2], [4, 0, 1])), cushion=random.choice((10, 50))),
                         dict(scope(), target=random.choice(list(FORMULAS)), max=random.choice((3.0, 5.0)))]
                random.shuffle(rules)
                for rule in rules:
                    rule.update(deadband=random.choice((0, 0, 0.2, 0.4)), smoothing=random.choice((0, 0, 0.25, 0.5, 1)))
                policy = dict(if_version=seen["body"]["version"], request_id=str(random.getrandbits(63) | 1), rules=rules)
                self.client.call("policy", node, "PUT", "/v1/policy", policy, 4, policy=policy)

    def offender(self):
        """Makes requests that must be refused."""
        while not self.stop.wait(0.3):
            node, source, t = pick(self.nodes), "bad-%x" % random.getrandbits(64), int(now())
            good = dict(time_ms=t, cell=REFUSED, kind="RIDE_REQUEST", actor=1)

            def events(*events, source=source):
                return "POST", "/v1/events", {"batches": [{"source": source, "first_seq": 1, "events": events}]}

            def policy(**rule):
                return "PUT", "/v1/policy", {"rules": [dict(rule, areas=STEERED_AREAS)]}

            without = random.choice(("time_ms", "kind", "actor"))
            reason, names, request = random.choice((
                ("too_old", "events[1]", events(good, dict(good, time_ms=t - 3_700_000))),
                ("too_new", "events[1]", events(good, dict(good, time_ms=t + 150_000))),
                ("invalid", "events[1]", events(good, {k: v for k, v in good.items() if k != without})),
                ("invalid", "events[1]", events(good, dict(good, fare=1))),
                ("invalid", "events[1]", events(good, dict(good, cell=STEERED_AREAS[0]))),
                ("invalid", "source", events(good, source="s" * 129)),
                ("invalid", "colour", ("GET", "/v1/cells/%s?colour=1" % REFUSED)),
                ("too_large", "", ("POST", "/v1/cells:read", {"cells": [REFUSED] * 1001})),
                ("invalid", "events[1]", events(good, dict(good, product="bus"))),
                ("invalid", "product", ("GET", "/v1/cells/%s/multiplier?product=bus" % REFUSED)),
                ("invalid", "product", ("POST", "/v1/caps", dict(max=1.0, product="bus"))),
                ("invalid", "max", policy(max=1.255)),
                ("invalid", "smoothing", policy(smoothing=1.5)),
                ("invalid", "target", policy(target=random.choice(("riders_60 + 1", "riders_61", "1.0" + " + riders_60" * 200)))),
                ("identity_reused", "", events(good)),
                ("identity_reused", "", events(dict(good, cell=SCRATCH, product="xl"))),
            ))
            if isinstance(self.client, StreamClient) and (request[1] not in ("/v1/events", "/v1/cells:read") or "'fare'" in str(request)):
                continue  # a stream has no way to say these
            if reason != "identity_reused" or self.client.call(None, node, *events(dict(good, cell=SCRATCH)), timeout=4)["status"] == 200:
                self.client.call("bad", node, *request, timeout=4, expect=reason, names=names)


def scope():
    return dict(areas=random.sample(STEERED_AREAS, 2), **random.choice(({}, {}, {}, dict(product="xl"), dict(product="default"))))


def ordinary_event():
    cell, kind = random.choice(BUSY_CELLS), random.randrange(4)
    late = random.choice((0,) * 12 + (random.randrange(70_000), random.randrange(1_200_000), -random.randrange(20_000)))
    actor = random.getrandbits(random.choice((9, 64))) if cell in CROWDED else random.randrange(8)
    fare = random.choice((1, 1999, 2**32 - 1)) if kind == TRIP else 0
    return [int(now()) - late, cell, kind, actor, fare]


def close_pings():
    """Two pings of one driver, at one time or a millisecond apart, on the edge of a second."""
    cell, actor, second = random.choice(BUSY_CELLS), random.randrange(12), int(now()) // 1000 * 1000 - random.randrange(3) * 1000
    return [[second - random.randrange(2), cell, random.choice((AVAILABLE, BUSY)), actor, 0] for _ in range(2)]


def surge():
    """Riders who are about to leave the longest window. They lift a price for seconds, so prices never come to rest."""
    cell, t = random.choice(BUSY_CELLS), int(now())
    return [[t - random.randrange(893_000, 897_000), cell, REQUEST, random.randrange(100, 400), 0] for _ in range(random.randint(20, 120))]


def path_of(cell, rest="", **options):
    if product(cell):
        options["product"] = product(cell)
    return "/v1/cells/%s%s?%s" % (place(cell), rest, urllib.parse.urlencode(options))


def many(cells, **options):
    if any(map(product, cells)):
        options["products"] = list(map(product, cells))
    return dict(cells=list(map(place, cells)), **options)


def read_cells(client, node, cells, **options):
    if len(cells) == 1:
        client.call("cells", node, "GET", path_of(cells[0], **options), cells=cells, **options)
    else:
        client.call("cells", node, "POST", "/v1/cells:read", many(cells, **options), cells=cells, **options)


def read_windows(client, node, stop):
    cells = itertools.cycle(random.sample(WATCHED, len(WATCHED)))
    while not stop.wait(0.1):
        read_cells(client, node, list(itertools.islice(cells, random.choice((1, 1, 6)))))


def read_with_options(client, node, stop):
    while not stop.wait(0.2):
        t = int(now())
        option = dict(window_end_ms=(t // 1000 - random.randrange(800)) * 1000) if random.random() < 0.7 else dict(min_watermark_ms=t)
        read_cells(client, node, random.sample(WATCHED, random.choice((1, 3))), **option)


def read_prices(client, node, stop, every=0.3):
    while not stop.wait(every):
        client.call("prices", node, "POST", "/v1/multipliers:read", many(WATCHED, patience_ms=500))


def read_price(client, node, stop, every=0.04, edges=None):
    """`edges` gets the reads on both sides of each change."""
    last = None
    while not stop.wait(every):
        # All nodes ask for one cell at a time, so that their answers are close together.
        cell = WATCHED[int(now() / 700) * 11 % len(WATCHED)]
        row = client.call("prices", node, "GET", path_of(cell, "/multiplier"), cell=cell)
        if row["status"] != 200:
            stop.wait(0.2)
            continue
        if edges is not None and last and last["cell"] == cell and last["body"]["published_ms"] != row["body"]["published_ms"]:
            edges += last, row
        last = row


def history(client, node, cell, start, end, **notes):
    return client.call("history", node, "GET", path_of(cell, "/multipliers", from_ms=start, to_ms=end), cell=cell, from_ms=start, to_ms=end, **notes)


def price_at(client, node, cell, at, **notes):
    return client.call("price_at", node, "GET", path_of(cell, "/multiplier", at_ms=at), cell=cell, at_ms=at, **notes)


def recall(client, node, stop, edges):
    """Asks the history about earlier reads: for their `as_of_ms`, and for the first time within them at which they can have been in force."""
    while not stop.wait(0.2):
        if edges and edges[0]["t1"] < now() - 2000:
            read = edges.popleft()
            within = min(max(int(read["body"]["published_ms"]), int(read["t0"])), int(read["t1"]) + 1)
            for rule, at in ("as_of", int(read["body"]["as_of_ms"])), ("during_read", within):
                while (row := price_at(client, node, read["cell"], at, rule=rule, read=read))["status"] != 200 or row["body"]["partial"]:
                    if stop.wait(1):
                        return


def read_history(client, node, stop):
    began = int(now())
    while not stop.wait(1):
        cell, t = random.choice(WATCHED), int(now())
        at = random.randint(random.choice((began, max(began, t - 5000))), t)
        if history(client, node, cell, max(began, at - 15_000), at)["status"] == 404:
            return
        price_at(client, node, cell, at)


def scan(client, nodes, stop, cursors):
    """Follows the history of every range, going on from its cursor at any node."""
    for number in itertools.cycle(cursors):
        if stop.wait(0.03):
            return
        turn_page(client, pick(nodes), cursors, number)


def turn_page(client, node, cursors, number):
    row = client.call("scan", node, "GET", "/v1/ranges/%d/multipliers?%s" % (number, urllib.parse.urlencode(dict(cursor=cursors[number]))), timeout=4, range=number)
    if row["status"] == 200:
        cursors[number] = row["body"]["cursor"]
    return row


def take_pulse(client, node, stop):
    while not stop.wait(1):
        row = client.call(None, node, "GET", "/v1/status", timeout=4)
        if row["status"] == 200:
            status = row.pop("body")
            own = next((n for n in status["nodes"] if n["name"] == node["name"]), {})
            checkpoints = [max((int(copy["checkpoint_ms"]) for copy in part["copies"]), default=0) for part in status["ranges"]]
            client.write(dict(row, op="pulse", verdict=status["verdict"], dormant=bool(status["shards"]) and all(shard["dormant"] for shard in status["shards"]),
                              problems=[p["what"] for p in status["problems"]], checkpoint_ms=min(checkpoints, default=0),
                              **{name: own.get(name) for name in ("cpu_seconds", "rss_bytes", "disk_free_bytes", "refused_clients")}))


def watch(client, node, stop, **options):
    watched = set(map(place, WATCHED))
    while not stop.wait(0.3):
        connection, opened = connect(node, 30), now()
        try:
            connection.request("GET", "/v1/multipliers:watch?" + urllib.parse.urlencode(options))
            for line in connection.getresponse():
                body = json.loads(line)
                if body.get("cell") in watched:
                    client.write(dict(op="stream", node=node["name"], region=node["region"], t0=opened, t1=now(), status=200, body=body, **options))
        except (OSError, ValueError, http.client.HTTPException):
            pass
        connection.close()


def run_readers(directory, node, stop):
    client = Client(directory, "read-" + node["name"])
    for zone in HOMES:
        spawn(watch, client, node, stop, zone=zone)
    for name in PRODUCTS:
        spawn(watch, client, node, stop, product=name)
    edges = collections.deque(maxlen=200)
    threads = [spawn(reader, client, node, stop, edges=edges) for reader in (read_price, recall)]
    for thread in threads + [spawn(reader, client, node, stop) for reader in (read_windows, read_with_options, read_prices, read_history, take_pulse)]:
        thread.join()
    client.lock.acquire()  # so that no stream is left with half a line written


def run_stream_readers(directory, node, stop):
    client = StreamClient(directory, "stream-" + node["name"])
    for thread in spawn(read_with_options, client, node, stop), spawn(read_price, client, node, stop, 0.1), spawn(read_prices, client, node, stop, 2):
        thread.join()
    client.lock.acquire()


def follow_members(client, nodes, stop):
    """Keeps a process's own list of nodes up to date. After two rescales it might else try only removed ones for seconds, which would pass for a pause."""
    while not stop.wait(2):
        listed = members(client, nodes)
        if {node["region"] for node in listed} == set(REGIONS):
            nodes[:] = listed


def run_stream_senders(directory, nodes, stop):
    spawn(follow_members, Client(directory, "stream-members"), nodes, stop)
    load = Load(StreamClient(directory, "stream-load"), nodes, stop)
    finish(load, [spawn(load.sender, region) for region in REGIONS * 2] + [spawn(load.offender)])
    load.client.lock.acquire()


def run_bulk(directory, nodes, stop, region, rate):
    load = Load(Client(directory, "bulk-" + region), nodes, stop)
    spawn(follow_members, load.client, nodes, stop)
    finish(load, [spawn(load.bulk_sender, region, rate / 8) for _ in range(8)])


def finish(load, threads):
    load.stop.wait()
    deadline = time.monotonic() + PATIENCE_S
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    load.give_up.set()
    for thread in threads:
        thread.join()


def read_everything(client, nodes, began, cursors):
    ended = int(now())
    end, deadline = (ended // 1000 + 1) * 1000, ended + PATIENCE_S * 1000
    time.sleep(3)

    def until_level(attempt):
        while now() < deadline:
            row = attempt()
            if row["status"] == 200 and not row["body"].get("partial") and all(int(c["watermark_ms"]) > end for c in row["body"].get("cells", ())):
                return
            if row["status"] == 404:
                return
            time.sleep(0.5)

    def read(node):
        for op, cells in [("cells", WATCHED + [REFUSED])] + [("block", block) for block in BLOCKS if node is first[node["region"]]]:
            until_level(lambda: client.call(op, node, "POST", "/v1/cells:read", many(cells, window_end_ms=end), final=True, cells=cells, window_end_ms=end))
        until_level(lambda: client.call("caps", node, "GET", "/v1/caps?all=true", final=True))
        until_level(lambda: client.call("policies", node, "GET", "/v1/policy/versions", final=True))
        if node is first[node["region"]]:
            for cell in WATCHED:
                until_level(lambda: history(client, node, cell, began, ended, final=True))
        peers = [peer for peer in nodes if peer["region"] == node["region"]]
        for number, cell in list(enumerate(WATCHED))[peers.index(node)::len(peers)]:
            for at in range(began + number * 47, ended, 2000):  # often enough to fall inside every takeover
                until_level(lambda: price_at(client, node, cell, at, final=True))
        while now() < deadline and client.call("status", node, "GET", "/v1/status").get("body", {}).get("verdict") != "healthy":
            time.sleep(1)

    first = {node["region"]: node for node in nodes}
    for thread in [spawn(read, node) for node in nodes]:
        thread.join()
    for number in cursors:
        while now() < deadline:
            row = turn_page(client, pick(nodes), cursors, number)
            if row["status"] == 200 and not row["body"]["more"] and int(row["body"]["watermark_ms"]) > end:
                break
            time.sleep(0.1)
    client.write(dict(op="run", t0=began, t1=ended, status=200, nodes=nodes, end=end))


class Stop:
    """An event that forked processes can poll without sharing a lock."""

    def __init__(self):
        self.flag = multiprocessing.RawValue("b")

    def set(self, *_):
        self.flag.value = 1

    def wait(self, seconds=float("inf")):
        deadline = time.monotonic() + seconds
        while not self.flag.value and (left := deadline - time.monotonic()) > 0:
            time.sleep(min(left, 0.2))
        return bool(self.flag.value)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir")
    parser.add_argument("urls", nargs="+", help="a node or more of each region of a new cluster; the others are found")
    parser.add_argument("--seconds", type=float, default=float("inf"))
    parser.add_argument("--rate", type=int, default=10_000, help="bulk events a second")
    args = parser.parse_args()
    os.makedirs(args.dir, exist_ok=True)
    client, stop, began = Client(args.dir, "load"), Stop(), int(now())
    signal.signal(signal.SIGTERM, stop.set)
    signal.signal(signal.SIGINT, stop.set)
    nodes = members(client, [dict(name=url, url=url, region=None) for url in args.urls])
    if {node["region"] for node in nodes} != set(REGIONS):
        parser.error("both regions must answer")

    processes = []

    def fork(work, *rest):
        processes.append(multiprocessing.get_context("fork").Process(target=work, args=(args.dir, *rest)))
        processes[-1].start()

    def read_at(node):
        fork(run_readers, node, stop)
        fork(run_stream_readers, node, stop)

    for node in nodes:
        read_at(node)
    fork(run_stream_senders, nodes, stop)
    load = Load(client, nodes, stop)
    for region in REGIONS:
        fork(run_bulk, nodes, stop, region, args.rate / 2)
    threads = [spawn(work, region) for region in REGIONS for work in [load.sender] * 4 + [load.capper, load.policy_maker]] + [spawn(load.offender)]
    cursors = dict.fromkeys(range(RANGES), "")
    threads.append(spawn(scan, client, nodes, stop, cursors))
    while not stop.wait(1) and now() - began < args.seconds * 1000:
        for node in members(client, nodes):
            if node not in nodes:
                nodes.append(node)
                read_at(node)
    stop.set()
    finish(load, threads)
    for process in processes:
        process.join()
    read_everything(client, members(client, nodes), began, cursors)


if __name__ == "__main__":
    main()
