"""The add-on +signals: signals, products and settings are changed all through a scenario, and every signal is held to a recount.

Both regions declare at once, at times one name with two keeps. A rule prices eight cells by a signal.
It doesn't suit a scenario that may lose events, sets clocks, puts policies or lasts for 15 minutes.
"""

import collections
import concurrent.futures
import itertools
import math
import random
import re
import time

from rig import HOMES, REGIONS, Stuck, child, now, twin
from windows import Parcel

KEEPS = "count", "sum", "distinct", "last"
AREAS = [child(zone, 6) for zone in list(HOMES)[1:3]]
TARGET = "1.05 + level_last_900 / 10.0 + 0.0 * (level_count_900 + level_sum_900 + level_distinct_900 + level_mean_900)"
Sent = collections.namedtuple("Sent", "time value actor signal batch")


def recount(events):
    last = max(events, key=lambda e: e[:2]).value if events else 0
    return {"count": len(events), "sum": sum(e.value for e in events), "distinct": len({e.actor for e in events}), "last": last}


def misfits(got, sure, unsure):
    """The figures that no choice among the unsure events can explain."""
    least, most = recount(sure), recount(sure + unsure)
    latest = max((e[:2] for e in sure), default=(-math.inf,))
    allowed = {keep: range(least[keep], most[keep] + 1) for keep in ("count", "distinct")}
    allowed["sum"] = range(least["sum"] + sum(min(e.value, 0) for e in unsure), least["sum"] + sum(max(e.value, 0) for e in unsure) + 1)
    allowed["last"] = {least["last"]} | {e.value for e in unsure if e[:2] > latest}
    return [(keep, value, allowed[keep]) for keep, value in got.items() if int(value) not in allowed[keep]]


def hours_of(settings):
    return int(settings["price-history"].split("h")[0])


class Signals:
    flags = ()

    def __init__(self, run):
        self.run, self.events, self.reads, self.prices = run, collections.defaultdict(list), [], []
        self.places = [child(area, 0, 0, 0, 0, n) for area in AREAS for n in range(3)]
        self.priced = [child(area, 1, n, 0, 0, 0) for area in AREAS for n in range(4)]
        self.signals, self.products = {}, [""]  # a signal has its keep, and the time when that was acknowledged
        self.changes = []  # of the price history: (hours, when asked, when acknowledged)
        self.conflicts = []  # (hours that were read, when that was asked, when the change was refused)
        self.pool, self.tally = concurrent.futures.ThreadPoolExecutor(16), collections.Counter()
        self.made_at = {}  # each publication's watermark, by cell and version

    def insist(self, method, path, body):
        for _ in range(20):
            code, answer, *_ = self.run.call(self.run.pick(), method, path, body)
            if code == 200:
                return answer
            time.sleep(0.5)
        raise Stuck(f"{method} {path}: {code} {answer}")

    def start(self):
        run = self.run
        for name in "level", "eta":
            self.insist("PUT", "/v1/signals/" + name, {"keep": KEEPS})
            self.signals[name] = set(KEEPS), now()
        self.policy_ms = int(self.insist("PUT", "/v1/policy", {"rules": [{"areas": [child(area, 1) for area in AREAS], "target": TARGET}]})["commit_ms"])
        self.first_read = now(), self.insist("GET", "/v1/settings", None)
        run.spawn(self.declare)
        for region, work in itertools.product(REGIONS, (self.send, self.read, self.change_settings)):
            run.spawn(work, region)
        for cell in self.priced:
            run.spawn(self.steer, cell)

    def going(self, seconds):
        return not self.run.ended.wait(seconds) and not hasattr(self.run, "stopped")

    # Changes.

    def change(self, region, method, path, body):
        code, answer, t0, t1 = self.run.call(self.run.pick(region), method, path, body, 5)
        self.run.expect(code in (0, 200, 429, 503) or code == 409 and (method == "PUT" or "if_version" in body), "P77", "change_refused", f"{path} {body}: {code} {answer}")
        self.tally[f"{method} {code}"] += 1
        return code, answer, t0, t1

    def put_signal(self, region, name, keep):
        known = self.signals.get(name)
        code, *_, t1 = self.change(region, "PUT", "/v1/signals/" + name, {"keep": list(keep)})
        self.run.expect(code != 409 or not known or known[0] != keep, "P77", "repeat_refused", name)
        if code == 200:
            self.run.expect(self.signals.setdefault(name, (keep, t1))[0] == keep, "P77", "two_keeps", f"{name}: {keep} and {self.signals[name]}")
            self.use_everywhere(name, "")

    def add_product(self, region, name):
        if self.change(region, "POST", "/v1/products", {"name": name})[0] == 200:
            self.products.append(name)
            self.use_everywhere("eta", name)

    def use_everywhere(self, signal, product):
        for name in list(self.run.known):
            cell = random.choice(self.places), product
            self.pool.submit(self.post, name, *self.pack([(cell, self.draw(cell)[:3] + (signal,))]))

    def declare(self):
        some = lambda: set(random.sample(KEEPS, random.randint(1, 4)))
        for n in range(30):
            if not self.going(random.uniform(2, 7)):
                return
            first, second = random.sample(REGIONS, 2)
            old = random.choice(list(self.signals))
            rival = random.choice(((self.put_signal, second, f"s{n}", some()), (self.add_product, second, f"p{n}"), (self.put_signal, second, old, random.choice((some(), self.signals[old][0])))))
            for job in [self.pool.submit(self.put_signal, first, f"s{n}", some()), self.pool.submit(*rival)]:
                job.result()
            stranger = {"time_ms": int(now()), "cell": self.places[0], "signal": "undeclared", "actor": 1}
            code = self.run.call(self.run.pick(), "POST", "/v1/events", {"batches": [{"source": "undeclared", "first_seq": n, "events": [stranger]}]}, 4)[0]
            self.run.expect(code in (0, 400, 429, 503), "P75", "undeclared_taken", str(code))

    def change_settings(self, region):
        read_at, seen = self.first_read
        for hours in itertools.count(2 + REGIONS.index(region), 2):
            if not self.going(random.uniform(6, 14)):
                return
            code, answer, t0, _ = self.run.call(self.run.pick(region), "GET", "/v1/settings", timeout=5)
            if code == 200:
                read_at, seen = t0, answer
            version = int(seen.get("version", 0))
            code, answer, t0, t1 = self.change(region, "PATCH", "/v1/settings", {"if_version": version, "settings": {"price-history": f"{hours}h", "history": f"{15 + hours % 7 * 5}m"}})
            if code == 409:
                present = re.search(r"are at (\d+)", answer["message"])
                self.run.expect(present and int(present[1]) > version, "P77", "change_refused", f"at version {version}: {answer}")
                self.conflicts.append((hours_of(seen["settings"]), read_at, t1))
            else:
                self.changes.append((hours, t0, t1 if code == 200 else math.inf))

    # Events and reads.

    def draw(self, cell):
        t = int(now())
        when = t - random.choice((0, 0, random.randrange(70_000), random.randrange(1900_000), -random.randrange(55_000), random.choice((60, 300, 900)) * 1000 - random.randrange(-2000, 20_000)))
        signal = random.choice(("eta", random.choice(list(self.signals))))
        if self.events[cell] and random.random() < 0.25:
            other = random.choice(self.events[cell][-10:])
            when, signal = other.time, other.signal
        elif random.random() < 0.2:
            when = when // 1000 * 1000 - random.randrange(2)
        return when, random.choice((0, -1, random.randrange(-999, 999), 2**31 - 1, -2**31)), random.choice((0, random.randrange(5), random.randrange(500), 2**64 - 1)), signal

    def pack(self, drawn):
        parcel, events = Parcel(), []
        for cell, fields in drawn:
            self.events[cell].append(e := Sent(*fields, parcel))
            events.append({"time_ms": e.time, "cell": cell[0], "product": cell[1], "signal": e.signal, "actor": str(e.actor), "value": e.value})
        return {"batches": [{"source": f"signals-{random.getrandbits(48):x}", "first_seq": 0, "events": events}]}, parcel

    def post(self, name, body, parcel):
        code, answer, *_ = self.run.call(name, "POST", "/v1/events", body, 3)
        self.run.expect(code in (0, 200, 429, 503), "P77", "declared_refused", f"{name}: {answer}")
        if code == 200:
            region = name.split("-")[0]
            parcel.commits = {**parcel.commits, region: min(int(answer["commit_ms"]), parcel.commits.get(region, math.inf))}
        return code == 200

    def deliver(self, region, drawn):
        packed = self.pack(drawn)
        if random.random() < 0.3:
            self.pool.submit(self.post, self.run.pick(twin(region)), *packed)
        while not self.post(self.run.pick(region), *packed) and not self.run.ended.wait(0.2):
            region = twin(region)

    def pick_cell(self):
        return random.choice(self.places), random.choice(("", random.choice(self.products)))

    def send(self, region):
        while self.going(0.6):
            self.deliver(region, [(cell, self.draw(cell)) for cell in [self.pick_cell(), self.pick_cell()] * 10])

    def steer(self, cell):
        while self.going(random.uniform(1, 7)):
            self.deliver(random.choice(REGIONS), [((cell, ""), (int(now()) - 2000, random.randrange(20), random.randrange(9), "level"))])

    def read(self, region):
        run = self.run
        while not run.ended.wait(0.4):
            self.read_at(run.pick(region), list({self.pick_cell() for _ in range(5)}), random.choice((None, None, random.randrange(70), random.randrange(880))))
            code, body, _, t1 = run.call(run.pick(region), "POST", "/v1/multipliers:read", {"cells": self.priced, "patience_ms": 400}, 4)
            self.prices += [(t1, m) for m in body["multipliers"]] if code == 200 else []

    def read_at(self, name, cells, seconds_ago=None):
        request = {"cells": [c[0] for c in cells], "products": [c[1] for c in cells]}
        if seconds_ago is not None:
            request["window_end_ms"] = (int(now()) // 1000 - seconds_ago) * 1000
        code, body, t0, t1 = self.run.call(name, "POST", "/v1/cells:read", request, 4)
        self.run.expect(code != 400, "P77", "read_refused", f"{name}: {body}")
        self.reads += [(name, t0, t1, cell, answer) for cell, answer in zip(cells, body["cells"])] if code == 200 else []

    # The judge.

    def judge(self):
        if hasattr(self.run, "histories"):  # the scenario reached its end
            self.judge_catalogs()
            self.judge_inputs()
        self.judge_conflicts()
        self.judge_reads()
        self.judge_prices()
        print(f"       judged {len(self.reads)} readings of {sum(map(len, self.events.values()))} events, {len(self.signals)} signals and {len(self.products)} products: {dict(sorted(self.tally.items()))}")

    def judge_conflicts(self):
        for seen, read_at, refused_at in self.conflicts:
            between = any(hours != seen and t0 < refused_at and t1 > read_at for hours, t0, t1 in self.changes)
            self.run.expect(between, "P77", "change_refused", f"a conflict, though no change came after the read of {seen}h")

    def judge_catalogs(self):
        run, catalogs = self.run, {}
        for name in run.known:
            run.call(name, "GET", "/healthz")
            catalogs[name] = [run.call(name, "GET", "/v1/" + part)[1].get(part) for part in ("signals", "products", "settings")]
            self.read_at(name, list(self.events))
        signals, products, settings = catalogs[name]
        run.expect(all(c == catalogs[name] for c in catalogs.values()), "P77", "catalogs_diverged", str(catalogs))
        keeps = {s["name"]: set(s["keep"]) for s in signals}
        run.expect(all(keeps.get(s) == keep for s, (keep, _) in self.signals.items()), "P77", "signal_lost", f"{keeps}, not {self.signals}")
        run.expect(set(self.products[1:]) <= {p["name"] for p in products}, "P77", "product_lost", f"{products}, not {self.products}")
        if acknowledged := [t0 for _, t0, t1 in self.changes if t1 < math.inf]:
            possible = [hours for hours, _, t1 in self.changes if t1 > max(acknowledged)]
            run.expect(hours_of(settings) in possible, "P77", "setting_lost", f"{settings['price-history']}, not one of {possible}")

    def judge_reads(self):
        for name, t0, t1, cell, c in self.reads:
            sure, unsure = collections.defaultdict(list), collections.defaultdict(list)
            covered = {p for p in {e.batch for e in self.events[cell]} if p.within(c["watermarks"])}
            for e in self.events[cell]:
                if e.batch in covered or e.batch.sent < t1:
                    (sure if e.batch in covered else unsure)[e.signal].append(e)
            self.tally["exact readings"] += not unsure
            end, wrong = int(c["window_end_ms"]), []
            for signal in {*sure, *c["signal_totals"], *(s for w in c["windows"] for s in w["signals"])}:
                keep = self.signals.get(signal, (None,))[0]
                for w in c["windows"]:
                    inside = [[e for e in some[signal] if end - w["seconds"] * 1000 <= e.time < end] for some in (sure, unsure)]
                    got = w["signals"].get(signal, dict.fromkeys(keep or (), 0))
                    wrong += [(signal, w["seconds"], *misfit) for misfit in misfits(got, *inside)] + [(signal, got, keep)] * bool(keep and set(got) != keep)
                shards = c["signal_totals"].get(signal)
                totals = {k: int(shards["totals"].get(k, 0)) if shards else 0 for k in ("count", "sum") if not keep or k in keep}
                wrong += [(signal, "totals", *misfit) for misfit in misfits(totals, sure[signal], unsure[signal])]
                for k in totals if shards else ():
                    east, west, both = (int(shards[s].get(k, 0)) for s in (*REGIONS, "both"))
                    wrong += [(signal, shards)] * (east + west - both != totals[k])
            if any(map(int, c["totals"].values())) or any(int(w["drivers"]) or int(w["riders"]) for w in c["windows"]):
                wrong.append(("counted as a kind", c["totals"]))
            if wrong:
                self.run.broken.append((t1, "P75", "signal_wrong", f"{cell} at {name}, for the end {(t1 - end) / 1000:.0f} s before, with watermarks {c['watermarks']}: {wrong}"))
            if missing := [s for s, (_, since) in self.signals.items() if since < min(t0, int(c["watermark_ms"])) and s not in c["windows"][0]["signals"]]:
                self.run.broken.append((t1, "P77", "signal_unlisted", f"{cell} at {name} lacks {missing}"))

    def judge_prices(self):
        """A price whose watermark covers every event is at its target, has stepped toward it, or could not have yet."""
        for t1, m in self.prices:
            events, mark = [e for e in self.events[m["cell"], ""] if e.batch.sent < t1], int(m["watermark_ms"])
            if mark >= self.policy_ms and all(e.batch.within(dict.fromkeys(REGIONS, mark)) for e in events):
                self.tally["prices"] += 1
                target, value, previous = 10 + recount(events)["last"], round(m["multiplier"] * 10), round(m["previous"] * 10)
                if value != target and not (previous < value < target or target < value < previous):
                    self.tally["prices that awaited their date"] += (early := self.could_not_step(m))
                    if not early:
                        self.run.broken.append((t1, "P76", "signal_price", f"the target is {target / 10}: {m}"))

    def could_not_step(self, m):
        """A publication is committed before its date, and holds for a quarter of a second. So it is still right for any inputs from before that date.

        If it was given for longer, the history must show that the next was made within that quarter, and only its commit was late.
        """
        date = int(m["published_ms"])
        made_at = self.made_at.get((m["cell"], int(m["version"]) + 1), math.inf)
        return int(m["watermark_ms"]) < date and min(int(m["as_of_ms"]), made_at) < date + 250

    def judge_inputs(self):
        for cell in self.priced:
            for m in self.insist("GET", f"/v1/cells/{cell}/multipliers", None)["publications"]:
                self.made_at[cell, int(m["version"])] = int(m["watermark_ms"])
                marks = dict.fromkeys(REGIONS, int(m["watermark_ms"]))
                sure = [e for e in self.events[cell, ""] if e.batch.within(marks)]
                unsure = [e for e in self.events[cell, ""] if not e.batch.within(marks) and e.batch.sent < int(m["published_ms"]) + 250]
                got = {keep: m["inputs"].get(f"level_{keep}_900", -1) for keep in KEEPS}
                self.tally["inputs"] += 1
                target, value, previous = 10 + got["last"], round(m["multiplier"] * 10), round(m["previous"] * 10)
                self.run.expect(previous < value <= target or target <= value < previous, "P76", "signal_step", str(m))
                if misfits(got, sure, unsure) or not math.isclose(m["inputs"]["level_mean_900"], got["sum"] / max(got["count"], 1), rel_tol=1e-6):
                    self.run.broken.append((int(m["published_ms"]), "P76", "signal_inputs", f"{misfits(got, sure, unsure)}: {m}"))
