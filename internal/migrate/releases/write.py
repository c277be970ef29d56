#!/usr/bin/env python3
"""Has earlier releases write the data directories that test/upgrade_test.go opens.

    internal/migrate/releases/write.py [--programs DIR] [CASE...]

Each case becomes CASE.tar.zst: the directories of six nodes that were killed at one instant, and
record.json, with what was sent and what the old release answered last. A release is built from this
repository's history, unless DIR has it as twinsurge-COMMIT. It takes Linux, git, go, tar and zstd.

The nodes' clocks are set 100 days back, so a test at the real time meets data that is months old.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
CLOCK_OFFSET_S = -100 * 86400
ZONE = "832a10fffffffff"
CELLS = [f"{0x892A100D203FFFF | i // 7 << 21 | i % 7 << 18:x}" for i in range(49)]
# A surge that the policy limits, one that a cap limits, and the cells of all other events.
SURGING, CAPPED, OTHERS = CELLS[0], CELLS[1], CELLS[2:8]
KINDS = ["DRIVER_AVAILABLE", "DRIVER_BUSY", "RIDE_REQUEST", "TRIP_COMPLETED"]
FLAGS = ["--zone-home", ZONE + "=east", "--shards", "2", "--ranges", "8", "--checkpoint-every", "1s", "--price-step", "1"]
REGIONS = ("east", "west")

Json = dict[str, Any]


def until(what: str, attempt: Callable[[], Any]) -> Any:
    """Returns the first result that is true."""
    deadline, last = time.monotonic() + 120, None
    while time.monotonic() < deadline:
        try:
            if result := attempt():
                return result
        except (OSError, subprocess.CalledProcessError) as error:
            last = error
        time.sleep(0.2)
    raise TimeoutError(f"{what}: {last}")


class Cluster:
    """A cluster of an earlier release, under that release's own `cluster up`."""

    def __init__(self, program: Path, version: int, directory: Path) -> None:
        self.program = program
        self.version = version
        self.dir = directory
        self.random = random.Random(1)
        self.record: Json = {"version": version, "flags": FLAGS, "batches": []}

    def start(self) -> None:
        (self.dir / "faults").mkdir()
        for name in (f"{region}-{i}" for region in REGIONS for i in (1, 2, 3)):
            (self.dir / "faults" / f"{name}.json").write_text(json.dumps({"serial": 1, "clock_offset_ns": CLOCK_OFFSET_S * 10**9}))
        layout: Json = {"founders": 3, "faults": True, "node_flags": FLAGS}
        if self.version >= 4:
            layout |= {"unfounded": True, "cluster": self.run("init", "--new-name").strip()}
        (self.dir / "cluster.json").write_text(json.dumps(layout))
        self.run("cluster", "up", "--detach")
        if self.version >= 3:
            until("the cluster is named", lambda: len(list(self.dir.glob("data/*/cluster.*"))) == 6)

    def run(self, *args: str, stdin: str = "") -> str:
        command = [str(self.program), *args, "--dir", str(self.dir)]
        return subprocess.run(command, input=stdin, check=True, stdout=subprocess.PIPE, text=True).stdout or "done"

    def members(self) -> list[Json]:
        return list(json.loads((self.dir / "cluster.json").read_text())["members"])

    def call(self, region: str, path: str, body: Json | None = None) -> Json:
        port = next(m["first_port"] + 1 for m in self.members() if m["name"] == region + "-1")
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", data, {"Content-Type": "application/json"})
        return dict(until(path, lambda: json.load(urllib.request.urlopen(request, timeout=20))))

    def send(self, cells: list[str], kinds: list[str], count: int, *regions: str) -> None:
        now, events = now_ms(), []
        for actor in range(count):
            kind = self.random.choice(kinds)
            events.append({"time_ms": now - self.random.randrange(3000), "cell": self.random.choice(cells), "kind": kind,
                           "actor": actor, "fare_cents": self.random.randrange(5000) if kind == "TRIP_COMPLETED" else 0})
        # The seqs span two pages, and so often both logs.
        batch = {"source": f"sender-{len(self.record['batches'])}", "first_seq": (1 << 16) - count // 2, "events": events}
        for region in regions:
            self.call(region, "/v1/events", {"batches": [batch]})
        self.record["batches"].append(batch)

    def send_everywhere(self) -> None:
        for regions in (["east"], ["west"], REGIONS):
            self.send(OTHERS, KINDS, 100, *regions)

    def fill_until_trimmed(self) -> None:
        """Sends over a segment to one log, so that a snapshot and checkpoints are all that is left of its start."""
        event = {"time_ms": now_ms() - 20 * 60_000, "cell": OTHERS[0], "kind": "DRIVER_BUSY", "actor": 1}
        source, count = "." * 128, 58_000
        for first in range(0, count, 2000):
            self.call("east", "/v1/events", {"batches": [{"source": source, "first_seq": first + i, "events": [event]} for i in range(2000)]})
        self.record["filler"] = {"source": source, "event": event, "count": count}
        until("the log is trimmed", lambda: len(list(self.dir.glob("data/*/log/*/snapshot"))) == 6)
        if self.version < 4:  # later ones keep the file for reuse
            until("its first segment is gone", lambda: len(list(self.dir.glob("data/*/log/*/*.wal"))) == 12)

    def price(self, region: str, cell: str) -> Json:
        return self.call(region, f"/v1/cells/{cell}/multiplier")

    def settle(self) -> None:
        self.run("status", "--wait", "--timeout", "2m")

    def live(self) -> None:
        """What every case begins with. It leaves the zone in the west, away from its home."""
        self.send_everywhere()
        if self.version > 1:
            self.run("policy", "put", "-", stdin='{"rules": [{"max": 4}]}')
            self.run("cap", "set", "2", "--area", CAPPED, "--reason", "storm")
            lifted = self.call("west", "/v1/caps", {"max": 1.0})
            self.run("cap", "lift", lifted["id"], "--region", "west")
        self.send([SURGING], ["RIDE_REQUEST"], 1000, "east")
        self.send([CAPPED], ["RIDE_REQUEST"], 1000, "west")
        want = [4, 2] if self.version > 1 else [5, 5]
        until("the prices rise", lambda: [self.price("east", cell)["multiplier"] for cell in (SURGING, CAPPED)] == want)
        self.run("zone", "move", ZONE, "--to", "west")
        until("the zone moves", lambda: all(self.price("west", cell)["owner_region"] == "west" for cell in (SURGING, CAPPED)))

    def cut(self) -> None:
        self.run("cluster", "cut")
        self.send_everywhere()
        if self.version > 1:
            self.run("cap", "set", "3", "--area", OTHERS[0], "--reason", "in the cut", "--region", "west")

    def kill(self, *names: str) -> None:
        pids = [m["pid"] for m in self.members() if m["name"] in names]
        for sig in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                os.kill(pid, sig)

    def restart(self, *names: str) -> None:
        for name in names:
            self.run("cluster", "start", name)

    def override(self) -> None:
        """Has the east go on from a node that lacks events which the west has."""
        self.kill("east-3")
        self.send(OTHERS, KINDS, 100, "east")
        time.sleep(2)
        self.kill("east-1", "east-2")
        time.sleep(1)
        subprocess.run(["rm", "-r", "data/east-1", "data/east-2"], cwd=self.dir, check=True)
        self.restart("east-3")
        until("the override", lambda: self.run("region", "abandon", "east-1", "east-2", "--yes"))
        self.restart("east-1", "east-2")
        until("the loss shows", lambda: "region rebuild east" in self.run("status", "--region", "west"))
        time.sleep(5)

    def pack(self, archive: Path) -> None:
        time.sleep(2)
        self.record["prices"] = [self.price("west", cell) for cell in (SURGING, CAPPED)]
        if self.version > 1:
            self.record["histories"] = [self.call("west", f"/v1/cells/{cell}/multipliers") for cell in (SURGING, CAPPED)]
            self.record["caps"] = self.call("west", "/v1/caps")["caps"]
            self.record["policy"] = self.call("west", "/v1/policy")
        self.record["ports"] = {m["name"]: m["first_port"] for m in self.members()}
        self.kill(*self.record["ports"])
        self.record["stopped_ms"] = now_ms()
        (self.dir / "record.json").write_text(json.dumps(self.record))
        time.sleep(1)
        subprocess.run(["tar", "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "-I", "zstd -19 --long=27", "-cf", archive,
                        "record.json", "data"], cwd=self.dir, check=True)


def now_ms() -> int:
    return int((time.time() + CLOCK_OFFSET_S) * 1000)


def trimmed_and_cut(c: Cluster) -> None:
    c.fill_until_trimmed()
    c.send_everywhere()
    c.cut()


def restarted_in_a_cut(c: Cluster) -> None:
    trimmed_and_cut(c)
    c.kill("east-1", "east-2", "east-3")
    c.restart("east-1", "east-2", "east-3")
    c.send_everywhere()


def with_a_price_list(c: Cluster) -> None:
    """Stores what version 6 added to prices: hundredths, a floor and labels."""
    arms = [{"label": "control"}, {"label": "gentle", "max": 1.75}]
    rules = [{"areas": OTHERS[:2], "tick": 0.05, "min": 1.25, "switchback": {"every_ms": 60_000, "seed": 7, "arms": arms}},
             {"max": 3.85, "label": "usual"}]
    c.run("policy", "put", "-", "--reason", "a price list", stdin=json.dumps({"rules": rules}))
    until("the price falls", lambda: c.price("west", SURGING)["multiplier"] == 3.85)
    restarted_in_a_cut(c)


def rebuilt(c: Cluster) -> None:
    c.override()
    c.run("region", "rebuild", "east", "--timeout", "3m")
    c.send_everywhere()
    c.settle()


CASES: dict[str, tuple[str, int, Callable[[Cluster], None]]] = {
    "1-cut": ("c3c671e", 1, trimmed_and_cut),
    "2-cut": ("03d6772", 2, trimmed_and_cut),
    "3-calm": ("49e901c7", 3, Cluster.settle),
    "3-cut": ("49e901c7", 3, restarted_in_a_cut),
    "3-rebuilt": ("49e901c7", 3, rebuilt),
    "3-unfinished": ("49e901c7", 3, Cluster.override),
    "4-cut": ("263c8dce", 4, restarted_in_a_cut),
    "4-rebuilt": ("263c8dce", 4, rebuilt),
    "5-cut": ("9e3ba8e0", 5, restarted_in_a_cut),
    "5-rebuilt": ("9e3ba8e0", 5, rebuilt),
    "6-cut": ("84b0a4a8", 6, with_a_price_list),
}


def build(commit: str, programs: Path) -> Path:
    program = programs.resolve() / f"twinsurge-{commit}"
    if not program.exists():
        with tempfile.TemporaryDirectory() as source:
            tree = subprocess.run(["git", "archive", commit], cwd=HERE.parents[2], check=True, stdout=subprocess.PIPE).stdout
            subprocess.run(["tar", "x"], input=tree, cwd=source, check=True)
            subprocess.run(["go", "build", "-buildvcs=false", "-o", program, "./cmd/twinsurge"], cwd=source, check=True)
    return program


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--programs", type=Path)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as work:
        for name in args.cases or CASES:
            commit, version, story = CASES[name]
            cluster = Cluster(build(commit, args.programs or Path(work)), version, Path(tempfile.mkdtemp(dir=work)))
            try:
                cluster.start()
                cluster.live()
                story(cluster)
                cluster.pack(HERE / f"{name}.tar.zst")
            finally:
                cluster.run("cluster", "down")


if __name__ == "__main__":
    main()
