"""The add-on +experiments: a switchback and a schedule, whose policy either region replaces every few seconds.

Each label names its policy, so a read can be held to the arm that this policy has at the read's as_of_ms.
"""

import collections
import hashlib
import itertools
import random

from price_lists import FLOORED, SILENT, ZONES, put_policy
from rig import EAST, REGIONS, child, now, rule_between, tenths

SLOT_MS, CONCERT_MS = 3000, 4300
LIMITS = {"low": 1.35, "high": 3.0, "free": 5.0, "concert": 1.5, "plain": 5.0}
UNPUBLISHED = [child(zone, 6, 5, 5, 5, 5, 5) for zone in ZONES]
ARMS = "low", "high", "free"


def rules(number, start):
    arms = [{"label": f"{number} {arm}", "max": LIMITS[arm]} for arm in ARMS]
    floors = [dict(arm, min=min(arm["max"], 1.35 + n / 4)) for n, arm in enumerate(arms)]
    return [{"areas": list(FLOORED), "switchback": {"every_ms": SLOT_MS, "seed": number, "arms": floors}},
            {"areas": ZONES[::2], "tick": 0.05, "switchback": {"every_ms": SLOT_MS, "seed": number, "arms": arms}},
            {"from_ms": start, "until_ms": start + CONCERT_MS, "max": LIMITS["concert"], "label": f"{number} concert"},
            {"label": f"{number} plain"}]


def arm_at(seed, time):
    return ARMS[int.from_bytes(hashlib.sha256(f"{seed}:{time // SLOT_MS}".encode()).digest()[:8], "big") % len(ARMS)]


class Experiments:
    flags = ()

    def __init__(self, run):
        self.run, self.starts, self.reads = run, {}, []
        self.counts = collections.Counter()

    def start(self):
        self.starts[0] = int(now()) + 4000
        put_policy(self.run, EAST, rules(0, self.starts[0]))
        self.since = now() + 3000
        self.run.maxima = [tenths(limit) for limit in LIMITS.values()]
        self.run.observers.append(self.observe)
        self.run.spawn(self.replace_policies)
        self.run.spawn(self.recall)
        for region in REGIONS:
            self.run.spawn(self.read_silent_cells, region)

    def replace_policies(self):
        for number in itertools.count(1):
            if self.run.ended.wait(random.uniform(6, 12)):
                return
            self.starts[number] = int(now()) + random.randrange(-1000, 3000)
            self.run.call(self.run.pick(), "PUT", "/v1/policy", {"rules": rules(number, self.starts[number])}, 4)

    def read_silent_cells(self, region):
        run = self.run
        while not run.ended.wait(0.2):
            code, body, t0, t1 = run.call(name := run.pick(region), "POST", "/v1/multipliers:read", {"cells": [*list(SILENT)[::7], *UNPUBLISHED], "patience_ms": 400})
            for m in body["multipliers"] if code == 200 else ():
                run.saw(m, name, t0, t1, "silent")

    def observe(self, m, p):
        if p.via not in ("read", "silent") or p.t0 < self.since or p.partial and not m["label"]:
            return
        run, text = self.run, lambda: f"{m['cell']} {self.run.show(p)}, label '{m['label']}', as of {(p.as_of - self.run.began) / 1000:.3f}"
        if not m["label"]:
            run.broken.append((p.t1, "P33", "no_label", text()))
            return
        number, arm = m["label"].split()
        start = self.starts[int(number)]
        due = arm_at(number, p.as_of) if arm in ARMS else "concert" if start <= p.as_of < start + CONCERT_MS else "plain"
        self.counts[arm] += 1
        for holds, rule in (arm == due, "wrong_arm"), (m["multiplier"] <= LIMITS[arm], "above_arm"), (p.partial or p.as_of > p.t0 - 2250, "old_arm"):
            if not holds:
                run.broken.append((p.t1, "P33", rule, text()))
        self.reads.append((m["cell"], m["label"], p))

    def recall(self):
        """Asks for earlier reads by their as_of_ms, those just after a boundary or a new policy above all."""
        run, labels, done, queue = self.run, {}, 0, []
        while not run.ended.wait(0.03):
            for cell, label, p in self.reads[done:]:
                done += 1
                if before := labels.get(cell):
                    queue += [(cell, label, p), before] * (before[1] != label)
                labels[cell] = cell, label, p
            if not queue:
                continue
            cell, label, p = queue.pop(random.randrange(len(queue)))
            code, m, t0, t1 = run.call(name := run.pick(), "GET", f"/v1/cells/{cell}/multiplier?at_ms={p.as_of}", timeout=3)
            if code != 200 or m["partial"]:
                queue.append((cell, label, p))
                continue
            self.counts["recalled"] += 1
            then = run.saw(m, name, t0, t1, "at_ms")
            if (m["label"], then.value) != (label, p.value):
                text = f"{cell} {run.show(p)} had '{label}' as of {(p.as_of - run.began) / 1000:.3f}; but {run.show(then)} has '{m['label']}'"
                run.broken.append((p.t1, "P69", rule_between("as_of", p, then), text, p.owner))

    def judge(self):
        self.run.expect(self.counts.keys() >= {*LIMITS, "recalled"}, "P33", "unexercised", str(self.counts))
        print(f"       judged labels: {dict(self.counts)}")
