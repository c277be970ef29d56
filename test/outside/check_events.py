"""Acks, refusals, windows and watermarks."""

import bisect
import collections
import functools
import math

from evidence import *
from recount import COUNTS
from world import *

STATUS = dict(invalid=400, too_old=400, too_new=400, identity_reused=409, conflict=409, too_large=413, overloaded=429, disk_full=429, unavailable=503, not_owner=503)
MEMORY = 4 << 30  # of a node with one core


def figures(counts):
    return [int(counts[name]) for name in COUNTS]


def check_partial(tally, t0, t1, watermark, partial, *evidence):
    holds = t1 - watermark >= 2000 - SKEW_MS if partial else t0 - watermark < 2000 + SKEW_MS
    tally.check("partial", holds and watermark <= t1 + SKEW_MS, t1, *evidence)


def check_windows(record, tally, name, cell):
    for row, answer in record.reads[name]:
        t0, t1, end = row["t0"], row["t1"], int(answer["window_end_ms"])
        marks, watermark = {region: int(answer["watermarks"][region]) for region in REGIONS}, int(answer["watermark_ms"])
        where = (name, "at", row["node"], "asked", clock(t0), "end", end, "watermarks", marks)

        def between(what, least, got, most):
            tally.check("lost", all(g >= n for g, n in zip(got, least)), t1, *where, what, got, "but at least", least)
            tally.check("invented", all(g <= n for g, n in zip(got, most)), t1, *where, what, got, "but at most", most)

        def recount(events):
            return cell.counts(events) + [cell.distinct(events, AVAILABLE), cell.distinct(events, REQUEST)]

        must, may = cell.must(marks[EAST], marks[WEST]), cell.may(t1)
        for window in answer["windows"]:
            span = cell.window(end, window["seconds"])
            between(window["seconds"], recount(must & span), figures(window["counts"]) + [int(window["drivers"]), int(window["riders"])], recount(may & span))
        least, most = cell.free(must, may, end), cell.free(may, must, end)
        tally.check("free_drivers", least <= int(answer.get("free_drivers", -1)) <= most, t1, *where, answer.get("free_drivers"), "but from", least, "to", most)
        totals, (east, west, both) = figures(answer["totals"]), (figures(answer["shards"][origin]) for origin in (EAST, WEST, "both"))
        between("totals", cell.counts(must), totals, cell.counts(may))
        taken, sent = [cell.accepted[r](marks[r]) for r in REGIONS], [cell.sent[r](t1) for r in REGIONS]
        between("east", cell.counts(taken[0]), east, cell.counts(sent[0]))
        between("west", cell.counts(taken[1]), west, cell.counts(sent[1]))
        between("both", cell.counts(taken[0] & taken[1]), both, cell.counts(sent[0] & sent[1]))
        tally.check("shard_sum", totals == [e + w - b for e, w, b in zip(east, west, both)], t1, *where, totals, east, west, both)

        right_end = end == row["window_end_ms"] if "window_end_ms" in row else end % 1000 == 0 and t0 - SKEW_MS < end <= t1 + 1000 + SKEW_MS
        tally.check("window_end", right_end and tuple(w["seconds"] for w in answer["windows"]) == WINDOWS, t1, *where)
        tally.check("watermark", watermark == min(marks.values()), t1, *where, watermark)
        check_partial(tally, t0, t1, watermark, answer["partial"], *where, "partial", answer["partial"])
        if "min_watermark_ms" in row:
            tally.check("min_watermark", watermark >= row["min_watermark_ms"] or t1 - t0 >= 1900, t1, *where, "wanted", row["min_watermark_ms"])


def check_acks(record, tally):
    known = {}
    for row in sorted(record.answered["send"] + record.answered["bulk"], key=lambda row: row["t1"]):
        size, each = (len(row["events"]), 1) if row["op"] == "send" else (1, len(BLOCKS[row["block"]]))
        keys = [(row["region"], row["source"], row["seq"] + i) for i in range(size)]
        accepted, duplicates = int(row["body"]["accepted"]), int(row["body"]["duplicates"])
        resent = each * sum(known.get(key, row["t0"]) < row["t0"] for key in keys)
        tally.check("ack", accepted + duplicates == size * each and duplicates >= resent, row["t1"], row["node"], keys[0], "size", size * each, "resent", resent, row["body"])
        if record.owed(row):
            for key in keys:
                known.setdefault(key, row["t1"])


def check_dormancy(record, tally):
    """Between two of a node's statuses in which every log is dormant, it acknowledges nothing and its reads are partial."""
    pulses, served = collections.defaultdict(list), collections.defaultdict(list)
    for row in record.answered["pulse"]:
        pulses[row["node"]].append(row)
    whole = [row for row in record.answered["cells"] if not all(answer["partial"] for answer in row["body"].get("cells", [row["body"]]))]
    for row in sorted(whole + [row for op in ("send", "bulk", "cap", "lift", "policy") for row in record.answered[op]], key=lambda row: row["t0"]):
        served[row["node"]].append(row)
    for node, rows in pulses.items():
        for a, b, c in zip(rows, rows[1:], rows[2:]):  # status trails the logs, so c vouches for the time of b
            if a["dormant"] and b["dormant"] and c["dormant"] and c["t0"] - a["t1"] < 4000:
                first, last = (bisect.bisect(served[node], t, key=lambda row: row["t0"]) for t in (a["t1"], b["t0"]))
                wrong = [row["op"] for row in served[node][first:last] if row["t1"] <= b["t0"]]
                tally.check("dormant", not wrong, a["t1"], node, "served", wrong)


def may_lack_cap(record: Evidence, lift: dict) -> bool:
    """Whether only the other region had acknowledged the cap, which may have yet to cross the link."""
    acks = [row for row in record.answered["cap"] if row["cap"]["id"] == lift["id"] and row["t1"] <= lift["t0"]]
    return all(row["region"] != lift["region"] and lift["t0"] < record.settled(row["t1"]) for row in acks)


def check_refusals(record, tally):
    for row in record.answered["bad"] + record.failed["bad"]:
        if row["status"] not in (0, 429, 503):
            tally.check("refusal", row.get("reason") == row["expect"] and row["names"] in row["body"].get("message", ""), row["t1"], row)
    for op, rows in record.failed.items():
        for row in rows:
            if row["status"] and (op, row["status"]) != ("history", 404):
                whole = row["body"].get("message") and (row["status"] != 429 or row["retry_after"])
                tally.check("error_form", STATUS.get(row["reason"]) == row["status"] and whole, row["t1"], op, row["node"], row["status"], row["reason"], row["body"])
                lawful = row["status"] in (429, 503) or op == "bad" or (op, row["reason"]) == ("policy", "conflict") or tally.excuse("lift_refused", (op, row["reason"]) == ("lift", "invalid") and may_lack_cap(record, row))
                ran_out = (op, row["reason"]) == ("cap", "invalid") and "until_ms" in row["body"].get("message", "") and row["cap"].get("until_ms", math.inf) <= row["t1"] + SKEW_MS
                tally.check("good_request", lawful or ran_out, row["t1"], op, row["node"], row["body"])
    for row in record.answered["cells"]:
        got = [name_of(answer) for answer in row["body"].get("cells", [row["body"]])]
        tally.check("good_request", got == row["cells"], row["t1"], "asked for", row["cells"], "and got", got)
    for row in record.answered["prices"] + record.answered["price_at"]:
        right = name_of(row["body"]) == row["cell"] if "cell" in row else row["body"]["listed"]
        tally.check("right_cell", right, row["t1"], row["node"], row.get("cell"), row["body"])
    for row in record.answered["stream"]:
        right = row["body"]["product"] == row.get("product", "") and holds(row.get("zone", row["body"]["cell"]), row["body"]["cell"])
        tally.check("right_cell", right, row["t1"], row)


def check_streams(record, tally):
    """A stream answers each request once, under its id."""
    answered = set()
    for row in record.answered["answer"]:
        key = row["stream"], row["id"]
        tally.check("answered_once", key not in answered and row["got"] in (row["expected"], "refusal") and row["expected"], row["t1"], row)
        answered.add(key)
    for rows in record.failed.values():
        for row in rows:
            if row.get("timed_out") and not tally.excuse("refusal_in_fault", record.during(row["t0"], row["t1"])):
                tally.check("stream_answers", False, row["t1"], row["op"], "at", row["node"], "was never answered")
    tally.judged["stream_answers"] += len(answered)


def check_greed(record, tally):
    """While another client asks too much, it is refused and this one is not, and no node runs out."""
    for fault in record.faults:
        if fault["kind"] != "greedy":
            continue

        def meanwhile(rows):
            return [row for row in rows if "t0" in row and fault["start_ms"] <= row["t0"] <= fault["end_ms"]]

        for op in "send", "bulk", "cells", "prices", "cap", "history":
            for row in meanwhile(record.answered[op] + record.failed[op]):
                tally.check("fair", row["status"] != 429, row["t1"], op, row["node"], row["status"] == 429 and row["body"])
        tally.check("greed_refused", any(row["status"] == 429 for row in meanwhile(record.failed["greed"])), fault["start_ms"], "nothing was refused")
        before = {}
        for row in meanwhile(record.answered["pulse"]):
            if row["cpu_seconds"]:
                restarted = row["cpu_seconds"] < before.get(row["node"], 0)
                tally.check("bounded", not restarted and int(row["rss_bytes"]) < MEMORY and int(row["disk_free_bytes"]) > 0, row["t1"], row)
                before[row["node"]] = row["cpu_seconds"]


def sums(fares):
    """Has bit n set if some of the fares add up to n. Each bulk batch has a random one, so that a lost batch can't hide behind a doubled one."""
    return functools.reduce(lambda bits, fare: bits | bits << fare, fares, 1)


def check_end(record, tally):
    """Every node answers at the end, and all alike."""
    end, finals, reached = record.run["end"], collections.defaultdict(dict), collections.Counter()
    for row in record.answered["cells"] + record.answered["block"]:
        if row.get("final") and all(int(answer["watermark_ms"]) > end for answer in row["body"]["cells"]):
            for answer in row["body"]["cells"]:
                finals[name_of(answer)][row["node"]] = [answer[part] for part in ("windows", "totals", "shards", "free_drivers")]
    for name, answers in finals.items():
        reached.update(answers.keys())
        first = next(iter(answers.values()))
        tally.check("diverged", all(answer == first for answer in answers.values()), end, name, answers)
    verdicts = {row["node"]: row["body"] for row in record.answered["status"]}
    for node in record.run["nodes"]:
        status = verdicts.get(node["name"], {})
        tally.check("stuck", reached[node["name"]] and status.get("verdict") == "healthy", end, node["name"], "ended as", status.get("verdict"), status.get("problems"))
    tally.check("stuck", {node["region"] for node in record.run["nodes"]} == set(REGIONS), end, "a region lists no nodes")
    for number, block in enumerate(BLOCKS):
        batches = [batch for batch in record.bulk.values() if batch.cell == number]
        owed, fares = [batch.fare for batch in batches if batch.acked], sums([batch.fare for batch in batches if not batch.acked])
        for name in block:
            tally.check("stuck", len(finals[name]) == 2, end, name, "wasn't read in both regions")
            for node, (_, totals, *_) in finals[name].items():
                got, surplus = int(totals["driver_available"]), int(totals["fare_cents"]) - sum(owed)
                right = len(owed) <= got <= len(batches) and surplus >= 0 and fares >> surplus & 1
                tally.check("bulk", right, end, name, node, got, "of", len(batches), "with", surplus, "cents more than was acknowledged")
