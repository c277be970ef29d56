"""A record, arranged for the checks, and the tally of what they found."""

import collections
import glob
import json
import math
import os
import time

from recount import Event
from world import *

SKEW_MS = 250  # how far apart the promises let clocks be
SETTLE_MS = 3000  # from the end of a fault, when status was healthy, until calm is owed
EXCUSED_MS = 30_000  # from when a fault was undone until calm is owed, whatever status says

# One sight of a multiplier, which is in tenths. `via` is the op of the row that it came in.
Price = collections.namedtuple("Price", "epoch version t0 t1 via node region value previous demand supply owner owner_node published watermark partial policy cap inputs")


def rows_of(directory):
    for path in sorted(glob.glob(directory + "/*.jsonl")):
        with open(path) as file:
            yield from map(json.loads, file)


def faults_of(directory):
    if not os.path.exists(directory + "/faults.json"):
        return []
    with open(directory + "/faults.json") as file:
        return [json.loads(line) for line in file]


def clock(ms):
    return time.strftime("%T", time.gmtime(ms // 1000)) + ".%03d" % (ms % 1000)


def tenths(multiplier):
    return round(multiplier * 10)


def price_of(row, m):
    return Price(int(m["epoch"]), int(m["version"]), row["t0"], row["t1"], row["op"], row["node"], row["region"], tenths(m["multiplier"]), tenths(m["previous"]),
                 int(m["demand"]), int(m["supply"]), m["owner_region"], m["owner_node"], int(m["published_ms"]), int(m["watermark_ms"]), m["partial"],
                 int(m["policy_version"]), m["cap"], tuple(sorted((m.get("inputs") or {}).items())))


def lower(least, key, value):
    least[key] = min(least.get(key, math.inf), value)


class Tally:
    def __init__(self):
        self.judged = collections.Counter()
        self.broken = collections.defaultdict(list)
        self.worst = {}
        self.excuses = collections.Counter()

    def check(self, rule, holds, when, *evidence):
        self.judged[rule] += 1
        if not holds:
            self.broken[rule].append((when, " ".join(map(str, evidence))[:1200]))

    def excuse(self, name, applies):
        """Every excuse passes through here, under its name in docs/reference/excuses.md."""
        if applies:
            self.excuses[name] += 1
        return bool(applies)

    def measure(self, name, ms):
        self.worst[name] = max(self.worst.get(name, 0), round(ms))

    def add(self, other):
        self.judged += other.judged
        self.excuses += other.excuses
        for rule, found in other.broken.items():
            self.broken[rule] += found
        for name, ms in other.worst.items():
            self.measure(name, ms)


class Evidence:
    def __init__(self, rows, faults, witness):
        self.faults, self.witness = faults, witness
        self.tally = Tally()  # of the excuses that `owed` and `settled` grant
        self.answered = collections.defaultdict(list)  # rows by op: the same, with and without an answer of 200
        self.failed = collections.defaultdict(list)
        self.reads = collections.defaultdict(list)  # (row, answer) by cell
        self.prices = collections.defaultdict(list)  # by cell
        self.scanned = collections.defaultdict(list)  # by cell
        self.heard = {region: [] for region in REGIONS}  # (when, the region's watermark at its twin)
        for row in rows:
            (self.answered if row["status"] == 200 else self.failed)[row["op"]].append(row)
            if row["status"] == 200:
                self.sort(row)
        self.run = self.answered["run"][0]
        self.events = collections.defaultdict(list)  # by cell
        for event in self.identities("send", lambda row: row["events"]).values():
            self.events[event.cell].append(event)
        self.bulk = self.identities("bulk", lambda row: [(0, row["block"], AVAILABLE, 0, row["fare"])])

    def sort(self, row):
        op, body = row["op"], row.get("body")
        if op == "cells":
            for answer in body["cells"] if "cells" in body else [body]:
                self.reads[name_of(answer)].append((row, answer))
                self.heard[twin(row["region"])].append((row["t1"], int(answer["watermarks"][twin(row["region"])])))
        elif op in ("prices", "stream", "history", "price_at"):
            for m in body.get("multipliers", body.get("publications", [body])):
                self.prices[name_of(m)].append(price_of(row, m))
            if "multipliers" in body:
                body["listed"] = sorted(map(name_of, body.pop("multipliers") + body["refused"])) == sorted(WATCHED)
        elif op == "scan":
            for entry in body["records"]:
                self.scanned[name_of(entry["multiplier"])].append(price_of(row, entry["multiplier"]))

    def identities(self, op, events_of):
        events = {}
        for row in self.answered[op] + self.failed[op]:
            owed = row["status"] == 200 and self.owed(row)
            for seq, fields in enumerate(events_of(row), row["seq"]):
                event = events.get((row["source"], seq)) or events.setdefault((row["source"], seq), Event(*fields))
                lower(event.sent, row["region"], row["t0"])
                if owed:
                    lower(event.acked, row["region"], int(row["body"]["commit_ms"]))
                    if not int(row["body"]["duplicates"]):
                        lower(event.accepted, row["region"], int(row["body"]["commit_ms"]))
        return events

    def crossed(self, region, by):
        """The highest watermark of the region that its twin had given out by then."""
        return max((watermark for when, watermark in self.heard[region] if when <= by), default=0)

    def owed(self, ack):
        """An ack holds for ever, unless its region lost every disk before the twin had it, and every read since then that passes it declares a gap there."""
        for fault in self.faults:
            if fault["kind"] == "region_loss" and fault["region"] == ack["region"] and ack["t0"] < fault["start_ms"] + 1000:
                if "crossed" not in fault:
                    fault["crossed"] = self.crossed(fault["region"], fault["start_ms"] + 5000)
                    fault["declared"] = self.declared(fault["region"], fault["start_ms"] + 1000)
                commit = int(ack["body"]["commit_ms"])
                declared = all(any(after < commit <= through for after, through in gaps) for gaps, mark in fault["declared"].items() if commit <= mark)
                if commit > fault["crossed"] and self.tally.excuse("declared_gap", declared):
                    return False
        return True

    def declared(self, region, since):
        """Each list of the region's gaps that reads have given since then, with the highest watermark that came with it."""
        highest = {}
        for row, answer in (read for reads in self.reads.values() for read in reads):
            if row["t0"] > since:
                gaps = tuple((int(gap["after_ms"]), int(gap["through_ms"])) for gap in answer["gaps"] if gap["region"] == region)
                highest[gaps] = max(highest.get(gaps, 0), int(answer["watermarks"][region]))
        return highest

    def during(self, start, stop):
        return [f for f in self.faults if f["start_ms"] <= stop and start <= f["end_ms"] + SETTLE_MS]

    def kinds(self, start, stop):
        return {fault["kind"] for fault in self.during(start, stop)}

    def strains(self, start, stop):
        """The kinds of fault that may excuse lateness. The cluster can't prolong one by being slow to call itself healthy."""
        return {fault["kind"] for fault in self.during(start, stop) if start <= fault.get("undone_ms", math.inf) + EXCUSED_MS}

    def harmed(self, node, start, stop):
        return any(node in fault.get("nodes", ()) and start <= fault["undone_ms"] + EXCUSED_MS for fault in self.during(start, stop))

    def within(self, kind, start, stop):
        return any(f["kind"] == kind and f["start_ms"] <= start and stop <= f["end_ms"] for f in self.faults)

    def settled(self, when):
        """By when both regions must know of what one did then."""
        known = max([when] + [fault["end_ms"] for fault in self.during(when, when + 2000)])
        self.tally.excuse("cap_lingers", known > when)
        return known + 5000

    def takeovers(self, start: float, stop: float) -> list[dict]:
        """The faults in which the witness or the operator may take a region over."""
        return [f for f in self.during(start, stop) if f["kind"] in (REGION_FAULTS if self.witness else ("region_kill", "region_loss"))]

    def may_take_over(self, region, when):
        return [f for f in self.takeovers(when, when) if f["region"] == region or f["kind"] == "blackout"]
