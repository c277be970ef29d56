"""The add-on +areas: area reads, streams with a snapshot and the Python client's mirrors, held to the history and the caps."""

import bisect
import collections
import contextlib
import http.client
import itertools
import json
import math
import os
import random
import sys

from rig import CAPPED, HOME, HOMES, HOT, REGIONS, now, side, tenths

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../clients/python"))

QUERY = "&".join("area=" + zone for zone in HOMES)
ZONE = {cell: f"{int(cell, 16) & ~(15 << 52) | 3 << 52 | (1 << 36) - 1:x}" for cell in HOT}


class Areas:
    flags = ()

    def __init__(self, run):
        self.run = run
        self.omissions = []  # (node, cell, t0, t1, above)
        self.views = []  # (way, where, time, watermark, {cell: tenths})
        self.counts = collections.Counter()

    def start(self):
        for region in REGIONS:
            for work in self.read, self.read, self.follow, self.follow, self.mirror:
                self.run.spawn(work, region)

    def read(self, region):
        while not self.run.ended.wait(0.25):
            self.read_at(self.run.pick(region), random.choice((10, 10, 14, 30)))

    def read_at(self, name, above=10):
        run = self.run
        code, body, t0, t1 = run.call(name, "GET", f"/v1/multipliers?{QUERY}&above={above / 10:.1f}", timeout=5)
        if code != 200:
            return
        self.counts["area reads"] += 1
        listed, refused = [m["cell"] for m in body["multipliers"]], {r.get("cell") or r.get("zone") for r in body["refused"]}
        values, watermark = [tenths(m["multiplier"]) for m in body["multipliers"]], int(body["watermark_ms"])
        run.expect(len(set(listed)) == len(listed) and values == sorted(values, reverse=True) and all(v > above for v in values), "P70", "area_form", str(body)[:600])
        text = f"{name}, at {t0:.0f}: {dict(body, multipliers=[])}"
        run.expect(body["partial"] or not refused, "P70", "area_partial", text)
        run.expect(body["partial"] or t0 + min(self.errors(side(name), t0, t1)) - watermark < 2250, "P70", "area_partial", text)
        for m in body["multipliers"]:
            if m["cell"] in HOME:
                run.saw(m, name, t0, t1, "read")
        self.omissions += [(name, cell, t0, t1, above) for cell in HOT if cell not in listed and ZONE[cell] not in refused]
        if not body["partial"]:
            run.good["areas " + side(name)].append(t1)

    def follow(self, region):
        run = self.run
        while not run.ended.wait(0.3):
            with contextlib.suppress(OSError, ValueError, KeyError, http.client.HTTPException):
                name = run.pick(region)
                with contextlib.closing(http.client.HTTPConnection(run.address(name), timeout=12)) as connection:
                    connection.request("GET", "/v1/multipliers:watch?snapshot=true&" + QUERY)
                    if (response := connection.getresponse()).status == 200:
                        self.take(name, response)

    def take(self, name, lines):
        run, opened, latest, done, highest = self.run, now(), {}, False, 0
        until = opened + random.choice((3000, 20_000, math.inf))
        for line in map(json.loads, lines):
            if line.get("cell") in HOME:
                before, price = latest.get(line["cell"]), run.saw(line, name, opened, now(), "stream")
                follows = price[2:5] == before[2:5] or price.previous == before.value and price.version == before.version + 1 if before else not done or 10 in (price.previous, price.value)
                run.expect(follows, "P71", "stream_gap", "{} {}; then {}".format(line["cell"], before and run.show(before), run.show(price)))
                latest[line["cell"]] = price
            elif line.get("snapshot_done"):
                done = True
                self.counts["snapshots"] += 1
            elif done and "cell" not in line and int(line.get("watermark_ms", 0)) > highest:
                highest = int(line["watermark_ms"])
                self.views.append(("stream", name, now(), highest, {cell: latest[cell].value if cell in latest else 10 for cell in HOT}))
            if now() > until or run.ended.is_set():
                return

    def mirror(self, region):
        from twinsurge import Client, Error

        run, highest = self.run, {}
        with Client([node["url"] for node in run.known.values()], region=region, timeout=5) as client, client.mirror(list(HOMES)) as mirror:
            while not run.ended.wait(0.1):
                for look in [mirror] * 8 + [client] * (random.random() < 0.2):
                    with contextlib.suppress(Error):
                        t0, m = now(), look.multiplier(cell := random.choice(HOT))
                        stamp = int(m["epoch"]), int(m["version"])
                        run.expect(stamp >= highest.get(cell, stamp), "P72", "mirror_went_back", f"{region} {m} after {highest.get(cell)}")
                        highest[cell] = max(stamp, highest.get(cell, stamp))
                        if look is mirror:
                            run.expect(t0 - m["watermark_ms"] < 2000, "P72", "mirror_stale", f"{region} at {t0:.0f}: {m}")
                            self.views.append(("mirror", region, now(), m["watermark_ms"], {cell: tenths(m["multiplier"])}))
                            run.good["mirror " + region].append(now())

    def errors(self, region, t0, t1):
        """Zero, and each offset that the scenario had given a clock of the region during a read, or within that offset of it."""
        found = [0]
        for name, changes in list(self.run.offsets.items()):
            for (since, ms), (until, _) in zip(changes, changes[1:] + [(math.inf, 0)]):
                if side(name) == region and since <= t1 and t0 <= until + abs(ms):
                    found.append(ms)
        return found

    def judge_omissions(self, cell, history):
        """A cell that is left out was at or below the limit during the read: by the dates, less their clocks' errors, and by the order of reads."""
        run = self.run
        dates, values = [p.published for p in history], [10] + [p.value for p in history]  # values[n] is in force after n publications
        reads = [p for p in run.prices[cell] if p.via == "read"]
        by_end, by_start = sorted(reads, key=lambda p: p.t1), sorted(reads, key=lambda p: p.t0)
        latest = [0, *itertools.accumulate((p.published for p in by_end), max)]
        earliest = [math.inf, *itertools.accumulate((p.published for p in reversed(by_start)), min)][::-1]
        places = {region: [0] + [n for n, p in enumerate(history, 1) if p.owner == region] for region in REGIONS}

        def dated_by(region, time):
            """The place in values of the region's last publication that is dated by a time."""
            return places[region][bisect.bisect_right(places[region], bisect.bisect_right(dates, time)) - 1]

        for name, _, t0, t1, above in (o for o in self.omissions if o[1] == cell and o[3] < run.stopped):
            surely = max(dated_by(region, t0 - 5 + min(self.errors(region, t0, t1))) for region in REGIONS)
            perhaps = max(dated_by(region, t1 + 5 + max(self.errors(region, t0, t1))) for region in REGIONS)
            before = latest[bisect.bisect_left(by_end, t0, key=lambda p: p.t1)]
            after = earliest[bisect.bisect_right(by_start, t1, key=lambda p: p.t0)]
            spans = {"area_lacks": values[surely:perhaps + 1]}
            if before <= after <= run.stopped:  # else went_back has the blame, or the history ends too soon
                spans["area_order"] = values[bisect.bisect_right(dates, before):bisect.bisect_right(dates, after) + 1]
            for rule, in_force in spans.items():
                if min(in_force) > above:
                    run.broken.append((t1, "P70", rule, f"{name} left out {cell}, above {above}, in {t1 - t0:.0f} ms; in force: {in_force}", side(name)))

    def judge(self):
        run = self.run
        if not hasattr(run, "histories"):
            return
        history = {cell: sorted(run.histories[HOME[cell]][cell], key=lambda p: p.published) for cell in HOT}
        dates = {cell: [p.published for p in history[cell]] for cell in HOT}

        def in_force(cell, start, stop):
            first, last = bisect.bisect_left(dates[cell], start), bisect.bisect_right(dates[cell], stop)
            return [history[cell][first - 1].value if first else 10] + [p.value for p in history[cell][first:last]]

        for cell in HOT:
            self.judge_omissions(cell, history[cell])
        caps = [(note, commit) for note in run.caps.values() for _, commit, _, _ in filter(run.kept, note["acks"])]
        for way, where, when, watermark, values in self.views:
            self.counts[way + " prices"] += len(values)
            most = min((tenths(note["max"]) for note, commit in caps if commit <= watermark and when < note["may_end"]), default=math.inf)
            for cell, value in values.items():
                text = f"{way} at {where} has {cell} at {value}, {when - watermark:.0f} ms after its watermark"
                if when < run.stopped and value not in in_force(cell, watermark - 5, when + 5):
                    run.broken.append((when, "P71", "view_wrong", f"{text}; in force: {in_force(cell, watermark, when)}", side(where)))
                if cell in CAPPED and value > most:
                    run.broken.append((when, "P30", "view_cap", text, side(where)))
        for service in (f"{what} {region}" for what in ("areas", "mirror") for region in REGIONS):
            run.expect(not run.gaps(service, run.stopped - 4000, run.stopped, 3900), "P49", "paused", f"no {service} at the end")
            if found := run.gaps(service, run.began + 1000, run.stopped, 3000):
                print("       no {}: {}".format(service, ", ".join(f"{(a - run.began) / 1000:.0f}-{(b - run.began) / 1000:.0f}" for a, b in found)))
        print(f"       judged {', '.join((f'{n} {what}' for what, n in self.counts.items()))}, {len(self.omissions)} omissions")
