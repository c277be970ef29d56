"""Prices against the events that they were made from."""

import math

from check_prices import first_sights, identity, stamp
from check_steering import Steering
from check_timing import CUT, PAUSE_MS
from evidence import *
from targets import *
from world import *

NEIGHBOURS_LAG_MS = 2000  # they come "about half a second" late
KNOWN_LAG_MS = 1000  # the same, but counted from when a client saw that the region had the events
UNHINDERED = CUT | {"witness_kill", "rescale", "zone_move"}  # every range keeps a holder


def read_marks(record, name, region, by):
    """The highest watermarks that a read of the cell in the region had returned by then."""
    given = [answer["watermarks"] for row, answer in record.reads[name] if row["region"] == region and row["t1"] <= by]
    return {side: max((int(marks[side]) for marks in given), default=0) for side in REGIONS}


def before_faults(record: Evidence, start: float, stop: float) -> float:
    """The latest time, up to `start`, by which all that happened was heard before the faults of this span began."""
    while (first := min((fault["start_ms"] for fault in record.during(start, stop)), default=math.inf) - 2 * NEIGHBOURS_LAG_MS) < start:
        start = first
    return start


def heard_neighbours(record: Evidence, name: str, steering: Steering, when: int) -> bool:
    """Whether the cell had been smoothed, with nothing wrong, for long enough that its owner knew their targets."""
    since = when - PAUSE_MS
    return not record.kinds(since, when + 1000) and all(rule.smoothing for rule in steering.rules_possible(name, since, when + 1000))


def mean_span(record, tally, name, cells, steering, owner, when, watermark, start, stop):
    """The least and the most that the mean of the neighbours' own targets may have been."""
    marks, start = dict.fromkeys(REGIONS, watermark - NEIGHBOURS_LAG_MS), start - NEIGHBOURS_LAG_MS
    cut, obeyed = record.kinds(when - NEIGHBOURS_LAG_MS, when) & CUT, 0
    if tally.excuse("neighbours_in_cut", cut):
        # At a heal the watermark leaps, and a neighbour's target may still be from before the leap.
        lower(marks, twin(owner), record.crossed(twin(owner), when - NEIGHBOURS_LAG_MS))
        # In a cut it stands still, but the region goes on by its own events and policies.
        obeyed = steering.obeyed(owner, when - KNOWN_LAG_MS)
    if hindered := record.kinds(start, stop) - UNHINDERED:
        # A neighbour's last target stands while its range has no holder.
        start, obeyed = int(before_faults(record, start, stop)), 0
        marks = {side: min(mark, start) for side, mark in marks.items()}
    spans = []
    for other in neighbours(name):
        cell = cells(other)
        if not tally.excuse("neighbours_in_fault", "region_loss" in record.kinds(start, stop)):
            had = read_marks(record, other, owner, when - KNOWN_LAG_MS) if cut and not hindered else marks
            must = cell.must(*(max(marks[side], had[side]) for side in REGIONS))
            possible = [own_span(rule, cell, must, cell.may(stop), start, stop) or (10, 50) for rule in steering.rules_possible(other, min(marks.values()), stop, obeyed)]
        else:
            possible = [(10, 50)]
        spans.append((min(least for least, _ in possible), max(most for _, most in possible)))
    spans += [(10, 10)] * (6 - len(spans))
    return [sum(side) / 6 for side in zip(*spans)]


def check_publications(record, tally, name, cells, steering):
    cell, made = cells(name), {}
    for p in first_sights(record.prices[name]):
        made.setdefault(identity(p), p)
    # Only a prompt stream and the history are sure to carry the watermark that a publication was made with.
    marks = {stamp(p): p.watermark for p in record.prices[name] if (p.via == "history" or p.via == "stream" and p.t1 - p.published < 1000) and p.watermark <= p.published}
    for p in made.values():
        if not p.published or not (rule := steering.rule(name, p.policy)):
            continue
        mark, start, stop = marks.get(stamp(p), 0), p.published - 1000, p.published + 1000
        must, may = cell.must(mark, mark), cell.may(p.t1)
        for kind, got in (REQUEST, p.demand), (AVAILABLE, p.supply):
            least, most = (cell.weighed(events, kind, rule.weights, start, stop) for events in (must, may))
            tally.check("inputs", min(least) <= got <= max(most), p.t1, name, KINDS[kind], least, most, p)

        inputs = dict(p.inputs)
        values = {variable: inputs.get(variable, -1) for variable in variables(rule)}
        for variable, got in values.items():
            least, most = cell.variable(variable, must, may, start, stop)
            tally.check("variables", least <= got <= most, p.t1, name, variable, "is from", least, "to", most, p)
        expected = dict(values)
        if (rule.target or rule.smoothing) and -1 not in values.values() and (own := own_target(rule, p.demand, p.supply, values)):
            expected["own_target"] = own / 10
        dropped = not p.cap and p.previous > p.value == rule.max  # that doesn't wait for the neighbours, whose targets have no part in it
        unheard = "neighbours_target" not in inputs
        if rule.smoothing and not tally.excuse("drop_lacks_neighbours", dropped and unheard and not heard_neighbours(record, name, steering, p.published)):
            got = expected["neighbours_target"] = inputs.get("neighbours_target", -1)
            least, most = mean_span(record, tally, name, cells, steering, p.owner, p.published, mark, start, stop)
            tally.check("neighbours", least - 1e-6 <= 10 * got <= most + 1e-6, p.t1, name, "the mean is from", least, "to", most, p)
        tally.check("receipt", inputs == expected, p.t1, name, "expected", expected, rule, p)


def check_rest(record, tally, name, cells, steering):
    """A price that has stood for over a second has no step left to take."""
    cell = cells(name)
    resting = {p.watermark // 1000: p for p in record.prices[name] if p.via == "prices" and not p.partial and p.watermark > p.published + 1250}
    for p in resting.values():
        start, stop = p.watermark, p.t1 + SKEW_MS
        caps, lows, highs = steering.caps_possible(name, start, stop), [], []
        for rule in steering.rules_possible(name, start, stop):
            span = own_span(rule, cell, cell.must(start, start), cell.may(p.t1), start, stop)
            if span and rule.smoothing:
                span = [smoothed(rule, own, mean) for own, mean in zip(span, mean_span(record, tally, name, cells, steering, p.owner, start, start, start, stop))]
            least, most = span or (10, rule.max)
            slack = max(0, rule.deadband - 1)
            lows.append(min([least] + caps) - slack)
            highs.append(most + slack if most > 10 else 10)
        tally.check("still_right", min(lows) <= p.value <= max(highs), p.t1, name, "the target is from", min(lows), "to", max(highs), p)
