"""Multipliers: their owners, their order, their steps and their history."""

import bisect
import collections
import itertools

from check_events import check_partial
from evidence import *
from targets import target_of
from world import *


def stamp(price):
    return price.epoch, price.version


def identity(price):
    """What stays the same when a new owner gives a publication again."""
    return price.published, price.value, price.previous, price.demand, price.supply, price.inputs


def same(a, b):
    return identity(a) == identity(b) if a.published or b.published else a.value == b.value


def check_order(record, tally, name):
    owners, values, streams = {}, {}, {}
    for p in record.prices[name]:
        if p.via != "price_at" or p.published:
            first = owners.setdefault(p.epoch, p)
            tally.check("two_owners", (first.owner, first.owner_node) == (p.owner, p.owner_node), p.t1, name, first, p)
            first = values.setdefault(stamp(p), p)
            tally.check("two_values", identity(first) == identity(p) if p.published or first.published else p.value == 10, p.t1, name, first, p)
        if p.via == "stream":
            before = streams.get((p.node, p.t0))
            tally.check("stream_order", not before or stamp(before) < stamp(p), p.t1, name, before, p)
            streams[p.node, p.t0] = p
    reads = sorted((p for p in record.prices[name] if p.via == "prices"), key=lambda p: p.t1)
    returned, highest = [p.t1 for p in reads], list(itertools.accumulate(reads, lambda a, b: max(a, b, key=stamp)))
    for p in reads:
        if earlier := bisect.bisect_left(returned, p.t0):
            tally.check("went_back", stamp(p) >= stamp(highest[earlier - 1]), p.t1, name, highest[earlier - 1], "and then", p)
        check_partial(tally, p.t0, p.t1, p.watermark, p.partial, name, p)
        if record.within("severed", p.t0 - 1000, p.t1):
            tally.check("across_cut", p.owner == p.region, p.t1, name, p)


def first_sights(prices):
    """The earliest sight of each (epoch, version), in their order."""
    ordered = sorted((p for p in prices if p.via != "price_at" or p.published), key=lambda p: (stamp(p), p.t1))
    return [next(sights) for _, sights in itertools.groupby(ordered, stamp)]


def check_steps(record, tally, name, steering):
    sights = first_sights(record.prices[name])
    listed = {int(m["published_ms"]) for row in record.answered["history"] if row.get("final") and row["cell"] == name for m in row["body"]["publications"]}
    recent = []  # the publications of the last second, each with how far it moved by steps and the step of its rule
    for i, p in enumerate(sights):
        before = sights[i - 1] if i else None
        if before and before.owner != p.owner and (faults := record.may_take_over(before.owner, p.t1) or record.may_take_over(before.owner, p.published)):
            tally.excuse("price_jump", True)
            # A takeover may miss publications, though none that its region had when it took over. One that an earlier takeover overruled is no longer the last.
            crossed = record.crossed(before.owner, faults[0]["start_ms"])
            last = max((j for j in range(i) if sights[j].t1 + SKEW_MS <= crossed), default=None)
            starts = [p._replace(published=0, value=10)] + sights[:i] if last is None else sights[last:i]
            again = not p.published or any(same(p, q) for q in sights[:i])
            goes_on = any(same(p, q) if again else p.previous == q.value and p.published > q.published for q in starts)
            tally.check("takeover_price", goes_on and p.published >= starts[0].published, p.t1, name, "the twin had", starts[0], "but gave", p)
            before, recent = None, []
        if before and (identity(before) == identity(p) or not before.published and not p.published):
            continue
        if before:
            adjacent = p.version == before.version + 1 or {before.published, p.published} <= listed
            follows = p.published > before.published and (not adjacent or p.previous == before.value)
            tally.check("previous", follows, p.t1, name, before, "and then", p)
        if not p.published:
            continue
        rule = steering.rule(name, p.policy)
        tally.check("named", rule and (not p.cap or steering.cap_covers(p.cap, name)), p.t1, name, p)
        if not rule:
            continue
        ceiling = min([rule.max] + steering.caps_possible(name, p.published, p.t1))
        aim = target_of(rule, p) or min(p.previous, rule.max)  # one that fails leaves the price as it is
        goal = min(aim, steering.caps[p.cap].max) if p.cap in steering.caps else aim
        forced = p.value < p.previous and tally.excuse("fall_under_caps", p.previous > ceiling)
        if rule.deadband and not forced:
            tally.check("deadband", aim == 10 or abs(aim - p.previous) >= rule.deadband, p.t1, name, "target", aim, rule, p)
        toward = p.previous < p.value <= goal or goal <= p.value < p.previous or forced and ceiling <= p.value
        tally.check("step", toward and (not forced or p.value >= min(ceiling, p.previous - rule.step)), p.t1, name, "target", goal, rule, p)
        recent = [r for r in recent if p.published - r[0].published < 1000] + [(p, 0 if forced else abs(p.value - p.previous), rule.step)]
        tally.check("rate", len(recent) <= 4 and sum(r[1] for r in recent) <= max(r[2] for r in recent), p.t1, name, [(r[0].published, r[0].previous, r[0].value) for r in recent], rule, p)


def check_history(record, tally, name):
    made = {}
    for p in first_sights(record.prices[name]):
        if p.published:
            made.setdefault(identity(p), p)
    losses = [f for f in record.faults if f["kind"] == "region_loss"]
    kept = [p for p in made.values() if not tally.excuse("lost_publication", any(f["region"] == p.owner and f["start_ms"] - 3000 < p.published < f["start_ms"] + 1000 for f in losses))]
    scanned = set(map(identity, record.scanned[name]))
    for p in kept:
        if p.published < record.run["t1"]:
            tally.check("history_scan", identity(p) in scanned, p.published, name, "the scan lacks", p)
    finals = {}
    for row in record.answered["history"]:
        if row["cell"] == name:
            listed = [price_of(row, m) for m in row["body"]["publications"]]
            reaffirmed = [int(m.get("reaffirmed_ms", 0)) for m in row["body"]["publications"]]
            times = [t or p.published for t, p in zip(reaffirmed, listed)]
            inside = all(row["from_ms"] <= t <= row["to_ms"] for t in times)
            explained = all(p.published <= t and tally.excuse("reaffirmed", record.takeovers(t - 5000, t)) for t, p in zip(reaffirmed, listed) if t)
            tally.check("history_order", inside and explained and times == sorted(times), row["t1"], name, row["node"], times)
            if not row["body"]["partial"]:
                have = {identity(p) for t, p in zip(reaffirmed, listed) if not t}
                missing = [p for p in kept if row["from_ms"] <= p.published <= row["to_ms"] and p.t1 < row["t0"] and identity(p) not in have]
                tally.check("history_whole", not missing, row["t1"], name, row["node"], "asked", clock(row["t0"]), "lacks", len(missing), missing[:1])
                if row.get("final"):
                    finals[row["region"]] = [(stamp(p), identity(p)) for p in listed]
    if record.answered["history"]:
        tally.check("history_same", len(finals) == 2 and finals[EAST] == finals[WEST], record.run["end"], name, list(finals), set(finals.get(EAST, ())) ^ set(finals.get(WEST, ())))
    for row in record.answered["price_at"]:
        if row["cell"] == name and not row["body"]["partial"]:
            p = price_of(row, row["body"])
            newer = [q for q in kept if q.published <= row["at_ms"] and q.t1 < row["t0"] and stamp(q) > stamp(p) and identity(q) != identity(p)]
            if not tally.excuse("overruled", any(record.may_take_over(region, row["at_ms"]) for region in REGIONS)):
                tally.check("history_at", p.published <= row["at_ms"] and not newer, row["t1"], name, "at", row["at_ms"], p, "but", newer[-1:])
    check_in_force(record, tally, name, set(made) - set(map(identity, kept)))
    check_recalled(record, tally, name)


def check_recalled(record, tally, name):
    """`at_ms` gives a read's publication at its `as_of_ms`, and at some time within it, unless a takeover overruled it."""
    for row in record.answered["price_at"]:
        if row["cell"] == name and "read" in row and not row["body"]["partial"]:
            read, then = price_of(row["read"], row["read"]["body"]), price_of(row, row["body"])
            lost = any(f["kind"] == "region_loss" and f["region"] == read.owner and f["start_ms"] - 3000 < read.published < f["start_ms"] + 1000 for f in record.faults)
            overruled = then.owner != read.owner and any(record.may_take_over(region, read.t1) for region in REGIONS)
            if not tally.excuse("lost_publication", lost) and not tally.excuse("overruled", overruled):
                tally.check(row["rule"], same(read, then), read.t1, name, read, "but at", row["at_ms"], then)


def check_in_force(record, tally, name, lost):
    """Holds past prices to what clients were given at the time, in a takeover too, and to each other in the end."""
    sights = first_sights(record.prices[name])
    stamps, repeats = list(map(stamp, sights)), collections.defaultdict(list)
    for p in sights:
        repeats[identity(p) if p.published else None].append(p)
    reads = sorted((p for p in record.prices[name] if p.via == "prices" and identity(p) not in lost), key=lambda p: p.t1)
    returned, highest = [p.t1 for p in reads], list(itertools.accumulate(reads, lambda a, b: max(a, b, key=stamp)))
    asked = dict.fromkeys(stamps, 0)
    for p in reads:
        asked[stamp(p)] = max(asked[stamp(p)], p.t0)
    outlasted = dict(zip(stamps, itertools.accumulate(asked.values(), max, initial=0)))  # the last time that a lower one was given
    finals = collections.defaultdict(dict)
    for row in record.answered["price_at"]:
        if row["cell"] == name and not row["body"]["partial"]:
            p, at = price_of(row, row["body"]), row["at_ms"]
            if earlier := bisect.bisect(returned, at - SKEW_MS):
                given, copies = highest[earlier - 1], repeats[identity(p) if p.published else None]
                newer = p.published and stamp(copies[0]) > stamp(given)
                restated = any(stamp(q) > stamp(given) and outlasted[stamp(q)] <= at + SKEW_MS for q in copies)
                tally.check("history_at", p.published <= at and (same(p, given) or newer or restated), row["t1"], name, "at", at, p, "but clients had", given)
            if row.get("final"):
                finals[at][row["region"]] = p
    for at, both in finals.items():
        east, west = both.get(EAST), both.get(WEST)
        tally.check("history_same", east and west and same(east, west) and (not east.published or stamp(east) == stamp(west)), at, name, "at", at, east, west)
