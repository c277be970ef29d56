#!/usr/bin/env python3
"""Shows that every rule can fail: it falsifies a good record in one way at a time, and expects that rule to object.

The record needs a cut, a killed node, a dormant region, a zone move, a takeover by the witness and a greedy client:

    drive.py DIR --witness --faults cut,kill,zone_move,region_kill,dormancy,greedy
    doctor.py DIR/record [RULE...]
"""

import copy
import math
import sys

from evidence import *
from verdict import SAFETY, TIMING, judge
from world import *

PLAIN_CELL = PLAIN[1]
CASES = []


def breaks(rule):
    def register(falsify):
        CASES.append((rule, falsify))
    return register


def add(fields, name, amount):
    fields[name] = round(fields[name] + amount, 1) if isinstance(fields[name], (int, float)) else str(int(fields[name]) + amount)


class Forgery:
    """A record that shares its rows with the good one until they are changed. It collects the cells worth judging again."""

    def __init__(self, rows, faults):
        self.rows, self.faults, self.cells = list(rows), copy.deepcopy(faults), {PLAIN_CELL}

    def all(self, op, where=lambda row: True, status=200):
        found = [i for i, row in enumerate(self.rows) if row["op"] == op and row["status"] == status and where(row)]
        for i in found:
            self.rows[i] = copy.deepcopy(self.rows[i])
        return [self.rows[i] for i in found]

    def one(self, op, where=lambda row: True, status=200):
        found = [i for i, row in enumerate(self.rows) if row["op"] == op and row["status"] == status and where(row)]
        i = found[len(found) // 2]
        self.rows[i] = copy.deepcopy(self.rows[i])
        return self.rows[i]

    def fault(self, kind):
        return next(fault for fault in self.faults if fault["kind"] == kind)

    def calm(self, row):
        return row["t1"] < min(fault["start_ms"] for fault in self.faults)

    def read(self, where=lambda row: True):
        return self.one("cells", lambda row: row["cells"] == [PLAIN_CELL] and where(row))["body"]

    def final(self, op="cells", cell=PLAIN_CELL):
        row = self.one(op, lambda row: row.get("final") and cell in row["cells"])
        self.cells.add(cell if op == "cells" else PLAIN_CELL)
        return row["body"]["cells"][row["cells"].index(cell)]

    def price(self, where=lambda row, m: True, cells=(PLAIN_CELL,)):
        def matching(row):
            return [m for m in row["body"].get("multipliers", ()) if name_of(m) in cells and where(row, m)]
        m = matching(self.one("prices", matching))[0]
        self.cells.add(name_of(m))
        return m

    def sights(self, where):
        """Every sight of some multipliers, so that a change to them all is consistent in itself."""
        def matching(row):
            body = row["body"]
            return [m for m in body.get("multipliers", body.get("publications", [body])) if name_of(m) in self.cells and where(m)]
        return [m for op in ("prices", "stream", "history", "price_at") for row in self.all(op, matching) for m in matching(row)]

    def publication(self, where=lambda m: True):
        chosen = self.one("stream", lambda row: name_of(row["body"]) in PLAIN and self.calm(row) and int(row["body"]["version"]) > 1 and where(row["body"]))["body"]
        self.cells = {name_of(chosen)}
        return self.sights(lambda m: m["published_ms"] == chosen["published_ms"])

    def inputs(self, name):
        self.cells = set(STEERED)
        return [m["inputs"] for m in self.sights(lambda m: name in m["inputs"])]

    def rules(self, where):
        self.cells = set(STEERED)
        return [rule for row in self.all("policy") for rule in row["policy"]["rules"] if where(rule)]

    def in_greed(self, op):
        return self.one(op, lambda row: 2000 < row["t0"] - self.fault("greedy")["start_ms"] < 20_000)

    def silence(self, op, start, ms, where=lambda row: True):
        self.rows = [row for row in self.rows if not (row["op"] == op and start < row["t1"] < start + ms and where(row))]

    def refuse(self, op, start, ms, where):
        for row in self.all(op, lambda row: start < row["t1"] < start + ms and where(row)):
            row.update(status=503, reason="unavailable", body=dict(message="no"))

    def staying(self):
        return {node["name"] for node in self.one("run")["nodes"]}

    def like(self, op, field):
        """Picks out the rows of one source or node, which stays to the end and is not the one that is killed."""
        sound = self.staying() - set(self.fault("kill")["nodes"])
        value = self.one(op, lambda row: self.calm(row) and row["node"] in sound)[field]
        return lambda row: row[field] == value

    def after_the_start(self, op):
        began, staying = self.one("run")["t0"], self.staying()
        return self.one(op, lambda row: self.calm(row) and row["t0"] > began + 3000 and row["node"] in staying)

    def fresh_price_in(self, kind):
        fault = self.fault(kind)
        return self.price(lambda row, m: fault["start_ms"] < row["t0"] < fault["undone_ms"] and row["node"] not in fault["nodes"] and not m["partial"])

    def bulk_fares(self, block):
        return sorted(row["fare"] for row in self.all("bulk", lambda row: row["block"] == block))

    def history(self):
        return self.one("history", lambda row: row.get("final") and row["cell"] == PLAIN_CELL)["body"]["publications"]


def each(multipliers, name, amount):
    for m in multipliers:
        add(m, name, amount)


breaks("lost")(lambda f: add(f.final()["totals"], "ride_request", -1))
breaks("lost")(lambda f: add(f.final()["windows"][2], "riders", -1))
breaks("lost")(lambda f: add(f.final()["windows"][0]["counts"], "fare_cents", -1))
breaks("lost")(lambda f: f.read(lambda row: row["body"]["partial"]).update(watermarks=dict(east="9999999999999", west="9999999999999")))
breaks("invented")(lambda f: add(f.final()["totals"], "driver_busy", 1))
breaks("invented")(lambda f: add(f.final()["windows"][1], "drivers", 1))
breaks("invented")(lambda f: add(f.final(cell=REFUSED)["totals"], "ride_request", 1))
breaks("bulk")(lambda f: add(f.final("block", BLOCKS[3][5])["totals"], "driver_available", 1))
breaks("bulk")(lambda f: add(f.final("block", BLOCKS[3][5])["totals"], "driver_available", -1))
breaks("bulk")(lambda f: add(f.final("block", BLOCKS[3][5])["totals"], "fare_cents", f.bulk_fares(3)[0] - f.bulk_fares(3)[-1]))  # one doubled, one lost
breaks("shard_sum")(lambda f: add(f.read()["shards"]["both"], "driver_busy", 1))
breaks("window_end")(lambda f: add(f.read(), "window_end_ms", -5000))
breaks("watermark")(lambda f: add(f.read(), "watermark_ms", 1))
breaks("partial")(lambda f: f.read(lambda row: row["t0"] - int(row["body"]["watermark_ms"]) > 2500).update(partial=False))
breaks("partial")(lambda f: f.price(lambda row, m: row["t1"] - int(m["watermark_ms"]) < 1500).update(partial=True))
breaks("min_watermark")(lambda f: add(f.one("cells", lambda row: "min_watermark_ms" in row and PLAIN_CELL in row["cells"] and row["t1"] - row["t0"] < 1500), "min_watermark_ms", 5000))
breaks("ack")(lambda f: add(f.one("send")["body"], "accepted", 1))
breaks("refusal")(lambda f: f.one("bad", status=400).update(status=200, reason=None))
breaks("error_form")(lambda f: f.one("prices", status=503).update(reason=None))
breaks("good_request")(lambda f: f.one("prices", status=503).update(status=400, reason="invalid"))
breaks("diverged")(lambda f: add(f.final()["shards"]["east"], "driver_busy", 1))
breaks("stuck")(lambda f: [row["body"].update(verdict="degraded") for row in f.all("status")])
breaks("two_owners")(lambda f: f.price().update(owner_node="another"))
breaks("two_values")(lambda f: add(f.price(), "multiplier", 0.1))
breaks("went_back")(lambda f: add(f.price(), "epoch", -1))
breaks("stream_order")(lambda f: f.rows.append(f.one("stream", lambda row: name_of(row["body"]) == PLAIN_CELL)))
breaks("across_cut")(lambda f: f.price(lambda row, m: 3000 < row["t0"] - f.fault("severed")["start_ms"] < 9000).update(owner_region=WEST))
breaks("previous")(lambda f: each(f.publication(), "previous", 0.1))
breaks("step")(lambda f: each(f.publication(lambda m: m["multiplier"] > m["previous"]), "supply", 5000))
breaks("rate")(lambda f: each(f.publication(lambda m: m["multiplier"] > m["previous"]), "multiplier", 0.5))
breaks("inputs")(lambda f: each(f.publication(), "demand", 500))
breaks("inputs")(lambda f: each(f.publication(), "supply", -60))
breaks("named")(lambda f: each(f.publication(), "policy_version", 12345))
breaks("still_right")(lambda f: f.cells.update(PLAIN) or each(f.sights(lambda m: True), "multiplier", 0.3))
breaks("cap")(lambda f: f.price(lambda row, m: m["cap"] and not m["partial"], STEERED) and each(f.sights(lambda m: m["cap"]), "multiplier", 0.1))
breaks("cap_in_time")(lambda f: f.cells.update(STEERED) or each(f.sights(lambda m: True), "multiplier", 0.6))
breaks("max_in_time")(lambda f: f.price(lambda row, m: m["policy_version"] != "0", STEERED).update(multiplier=5.1, watermark_ms="0"))
breaks("policy")(lambda f: f.price(lambda row, m: m["policy_version"] != "0", STEERED).update(multiplier=5.1))
breaks("policy_conflict")(lambda f: f.rows.append(dict(f.one("policy"))))
breaks("steering_same")(lambda f: f.one("caps")["body"]["caps"].pop())
breaks("steering_kept")(lambda f: [cap.update(lifted_ms="0") for row in f.all("caps") for cap in row["body"]["caps"]])
breaks("steering_kept")(lambda f: [row["body"]["policies"].pop(0) for row in f.all("policies")])
breaks("history_order")(lambda f: f.history().reverse())
breaks("history_whole")(lambda f: f.history().pop(1))
breaks("history_same")(lambda f: add(f.history()[1], "epoch", 1))
breaks("history_same")(lambda f: add(f.one("price_at", lambda row: row.get("final") and row["cell"] == PLAIN_CELL and int(row["body"]["published_ms"]))["body"], "epoch", 1))
breaks("history_at")(lambda f: f.cells.update(PLAIN) or [add(row, "at_ms", 3000) for row in f.all("price_at")])
breaks("history_scan")(lambda f: [row["body"].update(records=row["body"]["records"][1:]) for row in f.all("scan")])
breaks("free_drivers")(lambda f: add(f.final(), "free_drivers", 1))
breaks("free_drivers")(lambda f: add(f.final(), "free_drivers", -1))
breaks("invented")(lambda f: add(f.final(cell=PLAIN_CELL + "/pool")["totals"], "ride_request", 1))
breaks("right_cell")(lambda f: f.price().update(product="xl"))
breaks("right_cell")(lambda f: f.one("stream", lambda row: row.get("product") == "xl").update(product="pool"))
breaks("named")(lambda f: f.cells.update(STEERED) or [row["cap"].update(product="pool") for row in f.all("cap")])
breaks("receipt")(lambda f: each(f.inputs("own_target"), "own_target", 0.1))
breaks("receipt")(lambda f: [inputs.pop("neighbours_target") for inputs in f.inputs("neighbours_target")])
breaks("receipt")(lambda f: f.cells.update(STEERED) or [m["inputs"].pop("neighbours_target", 0) for m in f.sights(lambda m: m["cap"] and m["multiplier"] < m["previous"])])
breaks("variables")(lambda f: each(f.inputs("free_drivers"), "free_drivers", 1))
breaks("variables")(lambda f: each(f.inputs("requests_60"), "requests_60", -3))
breaks("neighbours")(lambda f: each(f.inputs("neighbours_target"), "neighbours_target", 0.2))
breaks("step")(lambda f: [rule.update(smoothing=1) for rule in f.rules(lambda rule: rule["smoothing"])])
breaks("deadband")(lambda f: each(f.rules(lambda rule: rule["deadband"]), "deadband", 0.1))
breaks("still_right")(lambda f: [rule.update(deadband=0) for rule in f.rules(lambda rule: rule["deadband"])])
breaks("answered_once")(lambda f: f.rows.append(f.one("answer")))
breaks("answered_once")(lambda f: f.one("answer", lambda row: row["got"] == "cell").update(got="multiplier"))
breaks("stream_answers")(lambda f: f.one("send", lambda row: row.get("streamed") and f.calm(row)).update(status=0, timed_out=True))
breaks("fair")(lambda f: f.in_greed("send").update(status=429, reason="overloaded", retry_after="1"))
breaks("greed_refused")(lambda f: [row.update(status=200) for row in f.all("greed", status=429)])
breaks("bounded")(lambda f: f.in_greed("pulse").update(cpu_seconds=0.1))
breaks("bounded")(lambda f: f.in_greed("pulse").update(rss_bytes=5 << 30))
breaks("fresh")(lambda f: f.price(lambda row, m: f.calm(row)).update(partial=True))
breaks("fresh")(lambda f: f.one("history", f.calm)["body"].update(partial=True))
breaks("fresh")(lambda f: f.fresh_price_in("zone_move").update(partial=True))
breaks("fresh")(lambda f: f.fresh_price_in("kill").update(partial=True))
breaks("fresh")(lambda f: f.fresh_price_in("greedy").update(partial=True))
breaks("fresh")(lambda f: f.fault("severed").update(undone_ms=0) or f.fault("cut").update(undone_ms=0))  # as if status were slow to end it
breaks("recovered")(lambda f: f.fault("kill").update(undone_ms=f.fault("kill")["end_ms"] - 90_100))
breaks("served")(lambda f: f.after_the_start("send").update(status=503, reason="unavailable", body=dict(message="no")))
breaks("served")(lambda f: f.after_the_start("cells").update(status=429, reason="overloaded", retry_after="1", body=dict(message="no")))
breaks("waited")(lambda f: add(f.one("cells", lambda row: "min_watermark_ms" in row and f.calm(row)), "t1", 2600))
breaks("delivered")(lambda f: f.cells.update(PLAIN) or f.silence("stream", 0, math.inf, f.like("cells", "node")))
breaks("paused")(lambda f: f.refuse("send", f.fault("cut")["start_ms"], 5600, f.like("send", "source")))
breaks("paused")(lambda f: f.silence("cells", f.fault("cut")["start_ms"], 5100, f.like("cells", "node")))
breaks("paused")(lambda f: f.silence("send", f.fault("cut")["start_ms"], 5100))
breaks("paused")(lambda f: f.silence("cells", f.fault("cut")["start_ms"], 5100))
breaks("failover")(lambda f: f.silence("prices", f.fault("kill")["start_ms"], 3400))
breaks("failover")(lambda f: f.refuse("send", f.fault("kill")["start_ms"], 6000, f.like("send", "source")))
breaks("failover")(lambda f: f.silence("cells", f.fault("kill")["start_ms"], 5100, f.like("cells", "node")))
breaks("takeover_in_time")(lambda f: f.cells.update(PLAIN) or f.silence("prices", f.fault("silent")["start_ms"], 10_100))
breaks("drained")(lambda f: f.silence("cells", f.fault("severed")["end_ms"], 60_100))
breaks("checkpointed")(lambda f: each(f.all("pulse"), "checkpoint_ms", -15_000))
breaks("moved")(lambda f: f.cells.update(PLAIN) or f.fault("region_kill").update(kind="cut"))
breaks("home")(lambda f: [m.update(owner_region=WEST) for m in f.sights(lambda m: True)])


@breaks("ack")
def accepted_again(f):
    row = dict(f.one("send", lambda row: row["body"]["duplicates"] == "0"))
    f.rows.append(dict(row, t0=row["t1"] + 1, t1=row["t1"] + 2))


@breaks("takeover_price")
def survivor_starts_afresh(f):
    f.cells.update(PLAIN)
    dead = f.fault("silent")["region"]
    for m in f.sights(lambda m: HOMES[zone_of(m["cell"])] == dead != m["owner_region"]):
        m.update(multiplier=1.0, published_ms="0")


@breaks("takeover_price")
def survivor_goes_on_from_another_price(f):
    f.cells.update(PLAIN)
    dead = f.fault("silent")["region"]
    for m in f.sights(lambda m: HOMES[zone_of(m["cell"])] == dead != m["owner_region"] and int(m["published_ms"])):
        m.update(previous=4.9, published_ms=str(int(m["published_ms"]) + 1))


@breaks("history_at")
def past_price_is_early_in_a_takeover(f):
    f.cells.update(PLAIN)
    fault = f.fault("silent")
    each(f.all("price_at", lambda row: fault["start_ms"] + 5000 < row["at_ms"] < fault["end_ms"] - 3000), "at_ms", 3000)


for recalled in "as_of", "during_read":
    @breaks(recalled)
    def history_contradicts_a_read(f, rule=recalled):
        row = f.one("price_at", lambda row: row.get("rule") == rule and f.calm(row) and not row["body"]["partial"])
        f.cells.add(row["cell"])
        add(row["read"]["body"], "published_ms", 250)


@breaks("dormant")
def dormant_region_acknowledges(f):
    for row in f.all("pulse", f.calm):
        row["dormant"] = True


def main():
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    rows, faults = list(rows_of(sys.argv[1])), faults_of(sys.argv[1])

    def objections(forgery):
        # Evidence takes the multipliers out of a row's body, so it gets copies.
        rows = (dict(row, body=dict(row["body"])) if row["op"] == "prices" and "body" in row else row for row in forgery.rows)
        return judge(Evidence(rows, forgery.faults, witness=True), forgery.cells)

    good = Forgery(rows, faults)
    good.cells = {*WATCHED, REFUSED}
    before = objections(good)
    if before.broken:
        print("the record isn't good to begin with, so only new objections count:", ", ".join(before.broken))
    unproved = set(SAFETY + TIMING) - {rule for rule, _ in CASES}
    for rule, falsify in CASES:
        if sys.argv[2:] and rule not in sys.argv[2:]:
            continue
        caught = False
        if before.judged[rule]:
            forgery = Forgery(rows, faults)
            falsify(forgery)
            caught = {when for when, _ in objections(forgery).broken[rule]} - {when for when, _ in before.broken[rule]}
        print("%s, line %d: %s" % (rule, falsify.__code__.co_firstlineno, "caught" if caught else "MISSED" if before.judged[rule] else "NOT IN THE RECORD"), flush=True)
        if not caught:
            unproved.add(rule)
    sys.exit("not shown to fail: " + ", ".join(sorted(unproved)) if unproved else 0)


if __name__ == "__main__":
    main()
