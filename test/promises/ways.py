"""Add-ons for the ways in: +plain (bursts of single reads), +edges (every client calls through an edge) and +listings (an area's windows)."""

import collections
import contextlib
import http.client
import json
import random
import socket
import subprocess
import time

from rig import HOME, HOMES, HOT, REGIONS, Stuck, figures, now, own_cell, side


def record_cell(run, name, t0, t1, c):
    marks = {region: int(c["watermarks"][region]) for region in REGIONS}
    run.reads.append((name, t0, t1, c["cell"], int(c["window_end_ms"]), marks, c["partial"], figures(c)))
    run.note_gaps(name, t1, [c])


class Plain:
    """Single reads come on many connections at once, so that the port answers them in batches."""

    flags = ()
    connections = 12

    def __init__(self, run):
        self.run, self.counts = run, collections.Counter()

    def start(self):
        for region in REGIONS:
            self.run.spawn(self.read, region)

    def read(self, region):
        run = self.run
        while not run.ended.wait(0.2):
            name = run.pick(region)
            read_url = run.known[name].get("read_url")
            address = read_url[7:] if read_url and not run.edges and random.random() < 0.5 else run.address(name)
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.ExitStack() as stack:
                pool = [stack.enter_context(contextlib.closing(http.client.HTTPConnection(address, timeout=5))) for _ in range(self.connections)]
                for _ in range(150):
                    if run.ended.wait(0.04):
                        return
                    self.burst(name, pool)

    def burst(self, name, pool):
        run, asked = self.run, []
        for connection in pool:
            asked.append((connection, cell := random.choice(HOT), suffix := random.choice(("", "/multiplier", "/multiplier")), now()))
            connection.request("GET", "/v1/cells/" + cell + suffix)
        for connection, cell, suffix, t0 in asked:
            response = connection.getresponse()
            body, t1 = json.load(response), now()
            self.counts[response.status] += 1
            if response.status != 200:
                run.expect(response.status in (429, 503), "P25", "single_refused", f"{name}: {response.status} {body}")
            elif not run.expect(body["cell"] == cell and ("multiplier" in body) == bool(suffix), "P25", "another_answer", f"{name} gives {body} for {cell}{suffix}"):
                continue
            elif suffix:
                run.saw(body, name, t0, t1, "read")
            else:
                record_cell(run, name, t0, t1, body)

    def judge(self):
        print(f"       single reads, by status: {dict(self.counts)}")


def free_address():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


class Edges:
    """Each region has one edge. What the report says of a node is then what its region's edge gave."""

    flags = ()

    def __init__(self, run):
        self.run, self.processes = run, {}

    def start(self):
        run = self.run
        for region in REGIONS:
            address, urls = free_address(), ",".join(run.known[name]["url"] for name in run.nodes(region))
            with open(f"{run.dir}/logs/edge-{region}.log", "w") as log:
                process = subprocess.Popen([run.binary, "edge", "--addr", urls, "--region", region, "--listen", address], stderr=log)
            self.processes[region] = process
            run.undo.append(process.kill)
            self.await_ready(address)
            run.edges[region] = "http://" + address

    def await_ready(self, address):
        for _ in range(200):
            with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(address, timeout=5)) as connection:
                connection.request("GET", "/readyz")
                if connection.getresponse().status == 200:
                    return
            time.sleep(0.1)
        raise Stuck(f"the edge at {address} is never ready")

    def judge(self):
        for region, process in self.processes.items():
            self.run.expect(process.poll() is None, "P49", "crashed", f"the edge of {region} has exited")


class Listings:
    """Reads the windows of the four zones. Each batch has a cell of its own, so a listing must have every batch under its watermark, once."""

    flags = ()

    def __init__(self, run):
        self.run, self.listings = run, 0

    def start(self):
        for region in REGIONS:
            self.run.spawn(self.read, region)

    def read(self, region):
        while not self.run.ended.wait(3):
            self.read_pages(region)

    def read_pages(self, region):
        run, listed, watermark, more = self.run, [], float("inf"), ""
        if random.random() < 0.5:
            more = f"&window_end_ms={(int(now()) // 1000 - random.randrange(20)) * 1000}"
        while True:
            code, page, t0, t1 = run.call(name := run.pick(region), "GET", "/v1/cells?" + "&".join("area=" + zone for zone in HOMES) + more, timeout=8)
            run.expect(code in (0, 200, 429, 503), "P70", "listing_refused", f"{name}: {code} {page if code != 200 else ''}")
            if code != 200:
                return
            end, watermark = int(page["window_end_ms"]), min(watermark, int(page["watermark_ms"]))
            run.expect(page["partial"] or t0 - int(page["watermark_ms"]) < 2250, "P9", "old_called_whole", f"a listing at {name}")
            for c in page["cells"]:
                listed.append(c["cell"])
                if c["cell"] in HOME:
                    record_cell(run, name, t0, t1, c)
            if not page["next"]:
                break
            more = f"&window_end_ms={end}&after={page['next']}"
        self.listings += 1
        found = set(listed)
        run.expect(len(found) == len(listed), "P70", "listed_twice", f"at {name}")
        for b in run.batches[:]:
            due = b.events[0][0] < end and any(ack[1] <= watermark and run.kept(ack) for ack in b.acks)
            if due != (own_cell(b.number) in found) and (due or b.events[0][0] >= end):
                run.broken.append((t1, "P7", "listing_wrong", f"{name} {'lacks' if due else 'lists'} batch {b.number}", side(name)))

    def judge(self):
        print(f"       judged {self.listings} listings")
