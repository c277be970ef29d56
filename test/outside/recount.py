"""Recounts one cell, for any read of it.

A set of events is an integer with a bit for each, which makes a recount a few operations on integers and not a loop over events.
"""

import bisect
import dataclasses
import itertools
import math

from world import *

COUNTS = ("driver_available", "driver_busy", "ride_request", "trip_completed", "fare_cents")


@dataclasses.dataclass(slots=True)
class Event:
    time: int
    cell: str
    kind: int
    actor: int
    fare: int
    # Each by region: when it was first sent, and the least commit_ms of any ack, and of one that had no duplicates.
    sent: dict = dataclasses.field(default_factory=dict)
    acked: dict = dataclasses.field(default_factory=dict)
    accepted: dict = dataclasses.field(default_factory=dict)


def ends(start, stop):
    return range(math.floor(start / 1000) * 1000, math.ceil(stop / 1000) * 1000 + 1, 1000)


class UpTo:
    """Gives the set of the events whose key is at most some value."""

    STRIDE = 16

    def __init__(self, bits, key):
        pairs = sorted((key(event), bit) for bit, event in bits if key(event) is not None)
        self.keys, self.bits = [pair[0] for pair in pairs], [pair[1] for pair in pairs]
        strides = (sum(1 << bit for bit in self.bits[i:i + self.STRIDE]) for i in range(0, len(pairs), self.STRIDE))
        self.sets = list(itertools.accumulate(strides, initial=0))

    def __call__(self, value):
        count = bisect.bisect_right(self.keys, value)
        return self.sets[count // self.STRIDE] + sum(1 << bit for bit in self.bits[count - count % self.STRIDE:count])


class Cell:
    def __init__(self, events):
        # One actor's events are adjacent, with a spare bit above them. Adding ones to them carries into it if any is set.
        bits, free = [], 0
        self.kinds, self.spare, self.fares = [0] * 4, [0] * 4, {}
        for (kind, _), group in itertools.groupby(sorted(events, key=lambda e: (e.kind, e.actor)), lambda e: (e.kind, e.actor)):
            for event in group:
                bits.append((free, event))
                self.kinds[kind] |= 1 << free
                if event.fare:
                    self.fares[event.fare] = self.fares.get(event.fare, 0) | 1 << free
                free += 1
            self.spare[kind] |= 1 << free
            free += 1
        self.happened = UpTo(bits, lambda e: e.time)
        self.sent = {r: UpTo(bits, lambda e: e.sent.get(r)) for r in REGIONS}
        self.acked = {r: UpTo(bits, lambda e: e.acked.get(r)) for r in REGIONS}
        self.accepted = {r: UpTo(bits, lambda e: e.accepted.get(r)) for r in REGIONS}
        self.windows = {}
        self.pings = sorted((e.time, e.kind, e.actor, bit) for bit, e in bits if e.kind in (AVAILABLE, BUSY))

    def must(self, east_watermark, west_watermark):
        return self.acked[EAST](east_watermark) | self.acked[WEST](west_watermark)

    def may(self, answered):
        return self.sent[EAST](answered) | self.sent[WEST](answered)

    def window(self, end, seconds):
        if (end, seconds) not in self.windows:
            self.windows[end, seconds] = self.happened(end - 1) ^ self.happened(end - seconds * 1000 - 1)
        return self.windows[end, seconds]

    def counts(self, events):
        return [(events & kind).bit_count() for kind in self.kinds] + [sum(fare * (events & bits).bit_count() for fare, bits in self.fares.items())]

    def distinct(self, events, kind):
        return ((events & self.kinds[kind]) + self.kinds[kind] & self.spare[kind]).bit_count()

    def free(self, available, busy, end):
        """The free drivers, by the available pings of one set and the busy pings of another."""
        latest = {}
        for _, kind, actor, bit in self.pings[bisect.bisect_left(self.pings, (end - PING_LIFE_MS,)):bisect.bisect_left(self.pings, (end,))]:
            if (busy if kind == BUSY else available) >> bit & 1:
                latest[actor] = kind  # at one time, BUSY sorts last
        return sum(kind == AVAILABLE for kind in latest.values())

    def variable(self, name, must, may, start, stop):
        """The least and the most that a formula may have read from start to stop."""
        what, _, seconds = name.partition("_")

        def count(events, others, end):
            if what == "free":
                return self.free(events, others, end)
            events &= self.window(end, int(seconds))
            kind = dict(riders=REQUEST, drivers=AVAILABLE, requests=REQUEST, trips=TRIP)[what]
            return self.distinct(events, kind) if what in ("riders", "drivers") else (events & self.kinds[kind]).bit_count()

        return min(count(must, may, end) for end in ends(start, stop)), max(count(may, must, end) for end in ends(start, stop))

    def weighed(self, events, kind, weights, start, stop):
        """Demand or supply, for each whole second from start to stop at which the windows may have ended."""
        return [sum(weight * self.distinct(events & self.window(end, seconds), kind) for weight, seconds in zip(weights, WINDOWS)) for end in ends(start, stop)]
