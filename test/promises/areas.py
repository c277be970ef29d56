"""The add-on +areas: area reads, streams with a snapshot and the Python client's mirrors, held to the history and the caps."""

import bisect
import collections
import contextlib
import http.client
import json
import math
import os
import random
import sys

from rig import CAPPED, HOME, HOMES, HOT, REGIONS, now, side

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
        values, watermark = [round(m["multiplier"] * 10) for m in body["multipliers"]], int(body["watermark_ms"])
        run.expect(len(set(listed)) == len(listed) and values == sorted(values, reverse=True) and all(v > above for v in values), "P70", "area_form", str(body)[:600])
        run.expect(body["partial"] or not refused and t0 - watermark < 2250, "P70", "area_partial", f"{name}, at {t0:.0f}: {dict(body, multipliers=[])}")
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
                with contextlib.closing(http.client.HTTPConnection(run.known[name]["url"][7:], timeout=12)) as connection:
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
                            self.views.append(("mirror", region, now(), m["watermark_ms"], {cell: round(m["multiplier"] * 10)}))
                            run.good["mirror " + region].append(now())

    def judge(self):
        run = self.run
        if not hasattr(run, "histories"):
            return
        history = {cell: sorted(run.histories[HOME[cell]][cell], key=lambda p: p.published) for cell in HOT}
        dates = {cell: [p.published for p in history[cell]] for cell in HOT}

        def in_force(cell, start, stop):
            first, last = bisect.bisect_left(dates[cell], start), bisect.bisect_right(dates[cell], stop)
            return [history[cell][first - 1].value if first else 10] + [p.value for p in history[cell][first:last]]

        for name, cell, t0, t1, above in self.omissions:
            if t1 < run.stopped and min(in_force(cell, t0 - 5, t1 + 5)) > above:
                run.broken.append((t1, "P70", "area_lacks", f"{name} left out {cell}, above {above}, in {t1 - t0:.0f} ms; in force: {in_force(cell, t0, t1)}", side(name)))
        caps = [(note, commit) for note in run.caps.values() for _, commit, _, _ in filter(run.kept, note["acks"])]
        for way, where, when, watermark, values in self.views:
            self.counts[way + " prices"] += len(values)
            most = min((round(note["max"] * 10) for note, commit in caps if commit <= watermark and when < note["may_end"]), default=math.inf)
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
