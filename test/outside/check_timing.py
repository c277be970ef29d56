"""The promises about time, which a machine that is short of CPU can break by itself."""

import math

from check_prices import first_sights
from evidence import *
from world import *

RESCALE, CUT, ONE_NODE = {"rescale"}, {"cut", "one_way_cut", "flapping_cut", "severed"}, {"kill", "freeze", "wipe", "rollback", "flip", "power_loss", "other_settings"}
HARMLESS = RESCALE | {"witness_kill"}
CROWDING = {"greedy"}  # the others go on, though perhaps less fresh
CHECKPOINT_EVERY_MS = 15_000


def check_gaps(record, tally, what, where, times, node_limit=None):
    start, stop = record.run["t0"] + 3000, record.run["t1"] - 500
    times = [start] + sorted(t for t in times if start < t < stop) + [stop]
    for a, b in zip(times, times[1:]):
        kinds = record.kinds(a, b)
        if kinds <= HARMLESS | CUT | CROWDING:
            tally.check("paused", b - a <= 5000, a, "no", what, where, "for", round(b - a), "ms")
        elif node_limit and kinds <= ONE_NODE:
            tally.check("failover", b - a <= node_limit, a, "no", what, where, "for", round(b - a), "ms")
        else:
            continue
        tally.measure("gap in %s, %s" % (what, "rescale" if kinds & RESCALE else "cut" if kinds & CUT else "a node down" if kinds & ONE_NODE else "greed" if kinds & CROWDING else "calm"), b - a)


def check_service(record, tally):
    for region in REGIONS:
        check_gaps(record, tally, "acks", region, [row["t1"] for row in record.answered["send"] if row["region"] == region])
    for row in record.answered["history"] + record.answered["price_at"]:
        if record.kinds(row["t0"], row["t1"]) <= HARMLESS:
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
        if since > record.run["t0"] and record.kinds(since, row["t1"]) <= HARMLESS | CUT | {"zone_move"}:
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
        if record.kinds(t0, t1) <= HARMLESS:
            tally.check("fresh", not partial, t1, "a", what, "of", name, "at", node, "was", round(t1 - watermark), "ms behind")
            tally.measure("age of a watermark, calm or rescale", t0 - watermark)
    sights = first_sights(prices)
    for before, p in zip(sights, sights[1:]):
        if before.epoch != p.epoch:
            tally.check("moved", before.owner == p.owner or record.kinds(before.t1, p.t1) & (REGION_FAULTS | {"zone_move"}), p.t1, name, before, p)
    for fault in record.faults:
        if fault["kind"] == "silent":
            took = min((p.t1 for p in prices if p.t0 > fault["start_ms"] and p.owner != fault["region"]), default=record.run["t1"]) - fault["start_ms"]
            tally.check("takeover_in_time", took <= 10_000, fault["start_ms"], name, "after", round(took), "ms")
            tally.measure("takeover by the witness", took)
    if prices:
        last = max(prices, key=lambda p: p.t1)
        tally.check("home", last.owner == HOMES[zone_of(name)], last.t1, name, last)
