"""The promises about time, which a machine that is short of CPU can break by itself."""

import bisect
import collections
import itertools
import math

from check_prices import first_sights, identity, stamp
from evidence import *
from world import *

RESCALE, CUT, ONE_NODE = {"rescale"}, {"cut", "one_way_cut", "flapping_cut", "severed"}, {"kill", "freeze", "wipe", "rollback", "flip", "power_loss", "other_settings"}
HARMLESS = RESCALE | {"witness_kill", "zone_move"}
CROWDING = {"greedy"}
CONNECTED = HARMLESS | CROWDING | ONE_NODE  # every log has a majority, and the link is up
PAUSE_MS = 5000
RECOVER_MS = 90_000
CHECKPOINT_EVERY_MS = 15_000


def check_gaps(record, tally, what, where, times, node_limit=PAUSE_MS, span=(0, math.inf), excused=None):
    start, stop = max(span[0], record.run["t0"] + 3000), min(span[1], record.run["t1"] - 500)
    times = [start] + sorted(t for t in times if start < t < stop) + [stop]
    check_waits(record, tally, what, where, zip(times, times[1:]), node_limit, excused)


def check_waits(record, tally, what, where, waits, node_limit, excused):
    """`excused` gives the part of a wait that was spent on a node which had been stopped."""
    for a, b in waits:
        kinds, gap = record.strains(a, b), b - a
        if kinds <= HARMLESS | CUT | CROWDING:
            tally.check("paused", gap <= PAUSE_MS, a, "no", what, where, "for", round(gap), "ms")
        elif kinds <= ONE_NODE:
            spent = excused(a, b) if excused else 0
            if tally.excuse("stopped_node", spent):
                gap -= spent
            tally.check("failover", gap <= node_limit, a, "no", what, where, "for", round(gap), "ms")
        else:
            tally.excuse("pause_in_fault", gap > min(PAUSE_MS, node_limit))
            continue
        tally.measure("gap in %s, %s" % (what, "rescale" if kinds & RESCALE else "cut" if kinds & CUT else "a node down" if kinds & ONE_NODE else "greed" if kinds & CROWDING else "calm"), gap)


def owed(record, tally, node, start, stop, despite):
    """Whether a node had to be on time then."""
    return not (tally.excuse("late_in_fault", record.strains(start, stop) - despite) or tally.excuse("stopped_node", record.harmed(node, start, stop)))


def check_senders(record, tally):
    """Times each source in its own region, so that one log can't stall behind the others' acks."""
    attempts = collections.defaultdict(list)
    for row in record.answered["send"] + record.failed["send"] + record.answered["bulk"] + record.failed["bulk"]:
        attempts[row["source"]].append(row)
    for source, rows in attempts.items():
        rows.sort(key=lambda row: row["t0"])
        region = rows[0]["region"]
        astray = [row for row in rows if row["status"] != 200 and record.harmed(row["node"], row["t0"], row["t1"])]
        check_waits(record, tally, "acks", (source, region), waits_for_acks([row for row in rows if row["region"] == region]), PAUSE_MS,
                    lambda a, b: sum(row["t1"] - row["t0"] for row in astray if a <= row["t0"] < b))


def waits_for_acks(attempts):
    began = None
    for row in attempts:
        began = began or row["t0"]
        if row["status"] == 200 or row is attempts[-1]:
            yield began, row["t1"]
            began = None


def check_served(record, tally):
    """Times each node by itself. In calm none may refuse a request, or leave it unanswered."""
    staying = {node["name"] for node in record.run["nodes"]}
    for op in "cells", "prices":
        times = collections.defaultdict(list)
        for row in record.answered[op]:
            times[row["node"]].append(row["t1"])
        for node, answered in times.items():
            check_gaps(record, tally, "answers", (op, node), answered, span=(min(answered), math.inf if node in staying else max(answered)),
                       excused=lambda a, b: b - a if record.harmed(node, a, b) else 0)
    for op, rows in record.failed.items():
        for row in rows:
            hung = not row["status"] and row["t1"] - row["t0"] > 1000  # a connection from before a restart fails at once
            if op != "greed" and (hung or row["status"] in (429, 503)) and row["node"] in staying and row["t0"] > record.run["t0"] + 3000:
                tally.check("served", tally.excuse("refusal_in_fault", record.strains(row["t0"], row["t1"]) - {"witness_kill"}), row["t1"], op, row["node"], row["status"], row.get("body"))


def check_delivered(record, tally, name):
    """Each node's stream gives every publication, or a later one, within 5 s."""
    made, lines, first_asked = {}, collections.defaultdict(list), {}
    for p in first_sights(record.prices[name]):
        made.setdefault(identity(p), p)
    for p in sorted(record.prices[name], key=lambda p: p.t1):
        if p.via == "stream":
            lines[p.node].append(p)
        elif p.via == "prices":
            first_asked.setdefault(p.node, p.t1)
    for node in (node["name"] for node in record.run["nodes"]):
        times, highest = [p.t1 for p in lines[node]], list(itertools.accumulate(map(stamp, lines[node]), max, initial=(0, 0)))
        for p in made.values():
            due = p.published + PAUSE_MS
            if first_asked.get(node, math.inf) + 1000 < p.published and due < record.run["t1"] and owed(record, tally, node, p.published, due, CONNECTED):
                tally.check("delivered", highest[bisect.bisect(times, due)] >= stamp(p), due, name, "the stream at", node, "lacks", p)


def check_service(record, tally):
    for region in REGIONS:
        check_gaps(record, tally, "acks", region, [row["t1"] for row in record.answered["send"] if row["region"] == region], node_limit=math.inf)
    check_senders(record, tally)
    check_served(record, tally)
    for row in record.answered["cells"]:
        if "min_watermark_ms" in row and owed(record, tally, row["node"], row["t0"], row["t1"], CONNECTED | CUT):
            tally.check("waited", row["t1"] - row["t0"] <= 2000 + 2 * SKEW_MS, row["t1"], row["node"], "took", round(row["t1"] - row["t0"]), "ms")
    for fault in record.faults:
        if "undone_ms" in fault:
            took = fault["end_ms"] - fault["undone_ms"]
            tally.check("recovered", took <= RECOVER_MS, fault["undone_ms"], "healthy after", round(took), "ms")
            tally.measure("recovery", took)
    for row in record.answered["history"] + record.answered["price_at"]:
        if owed(record, tally, row["node"], row["t0"], row["t1"], CONNECTED):
            tally.check("fresh", not row["body"]["partial"], row["t1"], "the history of", row["cell"], "at", row["node"], "was partial")
    check_drains(record, tally)
    check_checkpoints(record, tally)


def check_drains(record, tally):
    """A cut of up to 30 s is drained within 60."""
    for fault in record.faults:
        healed = fault["end_ms"]
        if fault["kind"] == "severed" and healed - fault["start_ms"] <= 30_000:
            for region in REGIONS:
                level = [row["t1"] for name in PLAIN for row, answer in record.reads[name] if row["region"] == region and row["t0"] > healed and not answer["partial"]]
                took = min(level, default=math.inf) - healed
                tally.check("drained", took <= 60_000, healed, region, "after", took, "ms")
                tally.measure("drain", min(took, record.run["t1"] - healed))


def check_checkpoints(record, tally):
    """Every range has a checkpoint of the last 15 s, if no node was harmed in them."""
    for row in record.answered["pulse"]:
        since = row["t0"] - CHECKPOINT_EVERY_MS - SKEW_MS
        if since > record.run["t0"] and not tally.excuse("checkpoint_in_fault", record.strains(since, row["t1"]) - (HARMLESS | CUT)):
            tally.check("checkpointed", row["checkpoint_ms"] >= since, row["t1"], row["node"], "lists a range with none for", round(row["t0"] - row["checkpoint_ms"]), "ms")
            tally.measure("age of a checkpoint", row["t0"] - row["checkpoint_ms"])


def check_cell_timing(record, tally, name):
    prices = [p for p in record.prices[name] if p.via == "prices"]
    reads = [(row, answer) for row, answer in record.reads[name] if not row.get("final")]
    check_gaps(record, tally, "multipliers", name, [p.t1 for p in prices], node_limit=3000 + 300)  # and the time between two polls
    for region in REGIONS:
        check_gaps(record, tally, "reads", (name, region), [row["t1"] for row, _ in reads if row["region"] == region])
    answers = [(p.t0, p.t1, p.watermark, p.partial, "multiplier", p.node) for p in prices]
    answers += [(row["t0"], row["t1"], int(answer["watermark_ms"]), answer["partial"], "read", row["node"]) for row, answer in reads]
    for t0, t1, watermark, partial, what, node in answers:
        if owed(record, tally, node, t0, t1, CONNECTED):
            tally.check("fresh", not partial, t1, "a", what, "of", name, "at", node, "was", round(t1 - watermark), "ms behind")
            tally.measure("age of a watermark, " + ("calm or rescale" if record.strains(t0, t1) <= HARMLESS else "a node down or greed"), t0 - watermark)
    check_delivered(record, tally, name)
    sights = first_sights(prices)
    for before, p in zip(sights, sights[1:]):
        if before.epoch != p.epoch:
            tally.check("moved", before.owner == p.owner or tally.excuse("zone_changes_region", "zone_move" in record.kinds(before.t1, p.t1) or record.takeovers(before.t1, p.t1)), p.t1, name, before, p)
    for fault in record.faults:
        if fault["kind"] == "silent":
            took = min((p.t1 for p in prices if p.t0 > fault["start_ms"] and p.owner != fault["region"]), default=record.run["t1"]) - fault["start_ms"]
            tally.check("takeover_in_time", took <= 10_000, fault["start_ms"], name, "after", round(took), "ms")
            tally.measure("takeover by the witness", took)
    if prices:
        last = max(prices, key=lambda p: p.t1)
        tally.check("home", last.owner == HOMES[zone_of(name)], last.t1, name, last)
