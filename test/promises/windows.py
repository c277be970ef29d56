"""The add-ons +windows and +plain_windows: awkward events, and every figure of present and past windows held to a recount.

Events are late, early, on the windows' edges, a window's length apart, and sent to both regions at once. One cell has a crowd.
The first has products and free drivers too. Neither suits a scenario that may lose events or sets clocks.
"""

import bisect
import collections
import math
import random

from rig import COUNTS, HOMES, KINDS, REGIONS, child, now, twin

PING_LIFE_MS = 20_000
ZONES = list(HOMES)[1:3]
Sent = collections.namedtuple("Sent", "time kind actor fare batch")


class Parcel:
    def __init__(self):
        self.sent, self.commits = now(), {}

    def within(self, watermarks):
        return any(commit <= int(watermarks[region]) for region, commit in self.commits.items())


def recount(events, end):
    """The events are in order of time, and at one time available is before busy."""
    def sums(some):
        kinds = collections.Counter(e.kind for e in some)
        return [kinds[k] for k in range(4)] + [sum(e.fare for e in some)]

    def last(ms):
        return events[bisect.bisect_left(events, (end - ms,)):bisect.bisect_left(events, (end,))]

    figures = sums(events)
    for some in map(last, (60_000, 300_000, 900_000)):
        figures += sums(some) + [len({e.actor for e in some if e.kind == kind}) for kind in (0, 2)]
    return figures, list({e.actor: e.kind for e in last(PING_LIFE_MS) if e.kind < 2}.values()).count(0)


def listed(counts):
    return [int(counts[name]) for name in (*COUNTS, "fare_cents")]


class PlainWindows:
    flags, products = (), ("",)

    def __init__(self, run):
        self.run, self.events, self.reads = run, collections.defaultdict(list), []
        places = [child(zone, 5, 0, 0, 0, n // 7, n % 7) for zone in ZONES for n in range(12 // len(self.products))]
        self.cells = [(place, product) for place in places for product in self.products]
        self.crowd = child(ZONES[0], 5, 1, 0, 0, 0, 0), self.products[-1]

    def start(self):
        for n, region in enumerate(REGIONS * 2):
            self.run.spawn(self.send, region, self.cells[n::4], n >= 2)
        self.run.spawn(self.send, REGIONS[0], [self.crowd], True)
        for region in REGIONS:
            self.run.spawn(self.read, region)

    def draw(self, cell):
        t, earlier = int(now()), self.events[cell]
        people = 200_000 if cell == self.crowd else (3, 40, 3000)[self.cells.index(cell) % 3]
        number = random.randrange(people)
        actor, kind = random.choice((number, number, 2**32 - 2 + number, 2**64 - 1 - number, number << 32)), random.choice((0, 0, 0, 1, 2, 2, 3))
        time = t - random.choice((0, 0, random.randrange(3000), random.randrange(70_000), random.randrange(1900_000), random.randrange(3000_000), -random.randrange(55_000),
                                  random.choice((60, 300, 900)) * 1000 - random.randrange(-2000, 20_000)))
        if earlier and random.random() < 0.45:
            other = random.choice(random.choice((earlier, earlier[-20:]) if len(earlier) < 5000 else (earlier,)))
            shifted = other.time + random.choice((-1, 1)) * random.choice((0, 0, 1, 20, 30, 59, 60, 61, 62, 120, 299, 300, 301, 899, 900, 901)) * 1000
            actor, kind = other.actor, other.kind if other.kind > 1 else random.choice((0, 0, 1))
            time = shifted if t - 3000_000 < shifted < t + 55_000 else time
        if random.random() < 0.2:
            time = time // 1000 * 1000 - random.randrange(2)
        return time, kind, actor, random.choice((0, 1, random.randrange(10_000), 2**32 - 1)) if kind == 3 else 0

    def send(self, region, cells, echo):
        run, source, seq = self.run, f"windows-{random.getrandbits(48):x}", 0
        while not run.ended.wait(0.5) and not hasattr(run, "stopped"):
            if cells == [self.crowd]:
                chosen = cells * (4000 if seq < 60_000 else 60)
            else:  # each cell falls silent now and then, and has a burst now and then
                awake = [cell for i, cell in enumerate(cells) if (now() // 25_000 + i) % 3]
                chosen = random.choices(awake, k=8) + [random.choice(awake)] * (300 * (random.random() < 0.01))
            parcel, events = Parcel(), []
            for cell in chosen:
                self.events[cell].append(e := Sent(*self.draw(cell), parcel))
                events.append({"time_ms": e.time, "cell": cell[0], "product": cell[1], "kind": KINDS[e.kind], "actor": str(e.actor), "fare_cents": e.fare})
            body = {"batches": [{"source": source, "first_seq": seq, "events": events}]}
            seq += len(events)
            if echo:
                run.pool.submit(self.post, twin(region), body, parcel)
            to = region
            while not self.post(to, body, parcel) and not run.ended.wait(0.2):
                to = twin(to)

    def post(self, region, body, parcel):
        code, answer, *_ = self.run.call(self.run.pick(region), "POST", "/v1/events", body, 3)
        self.run.expect(code in (0, 200, 429, 503), "P21", "resend_refused", str(answer))
        if code == 200:
            parcel.commits[region] = min(int(answer["commit_ms"]), parcel.commits.get(region, math.inf))
        return code == 200

    def read(self, region):
        run = self.run
        while not run.ended.wait(0.3):
            cells = random.sample(self.cells, 8) + [self.crowd] * (random.random() < 0.15)
            request = {"cells": [c[0] for c in cells], "products": [c[1] for c in cells]}
            if random.random() < 0.5:
                request["window_end_ms"] = (int(now()) // 1000 - random.choice((random.randrange(5), random.randrange(70), random.randrange(890), 890))) * 1000
            code, body, _, t1 = run.call(name := run.pick(region), "POST", "/v1/cells:read", request, 4)
            run.expect(code != 400, "P16", "window_refused", str(body))
            if code == 200:
                self.reads += [(name, t1, cell, answer) for cell, answer in zip(cells, body["cells"])]

    def judge(self):
        run, exact = self.run, 0
        events = {cell: sorted(some, key=lambda e: e[:2]) for cell, some in self.events.items()}
        parcels = {cell: {e.batch for e in some} for cell, some in events.items()}
        for name, t1, cell, c in self.reads:
            end, all_of = int(c["window_end_ms"]), events.get(cell, [])
            must, may = {p for p in parcels.get(cell, ()) if p.within(c["watermarks"])}, {p for p in parcels.get(cell, ()) if p.sent < t1}
            least, free = recount([e for e in all_of if e.batch in must], end)
            most = least if may <= must else recount([e for e in all_of if e.batch in may], end)[0]
            got = listed(c["totals"]) + [n for w in c["windows"] for n in listed(w["counts"]) + [int(w["drivers"]), int(w["riders"])]]
            wrong = [(f"figure {i}", g, a, b) for i, (g, a, b) in enumerate(zip(got, least, most)) if not a <= g <= b]
            if may <= must:
                exact += 1
                if self.flags and int(c["free_drivers"]) != free:
                    wrong.append(("free_drivers", c["free_drivers"], free))
            if [e + w - b for e, w, b in zip(*(listed(c["shards"][s]) for s in (*REGIONS, "both")))] != got[:5]:
                wrong.append(("shards", c["shards"]))
            if wrong:
                run.broken.append((t1, "P16", "window_wrong", f"{cell} at {name}, for the end {(t1 - end) / 1000:.0f} s before: {wrong}"))
        echoes = sum(int(c["shards"]["both"]["ride_request"]) for c in {cell: c for _, _, cell, c in self.reads}.values())
        print(f"       judged {len(self.reads)} readings of {sum(map(len, events.values()))} awkward events, {exact} exactly; {echoes} requests were echoed")


class Windows(PlainWindows):
    flags, products = ("--products", "pool,xl", "--ping-life", f"{PING_LIFE_MS}ms"), ("", "xl")
