#!/usr/bin/env python3
"""Tries to make a cluster wrong in silence, in ways that would spoil the record of drive.py. Each trial has a small cluster of its own under DIR."""

import argparse
import itertools
import json
import os
import shutil
import subprocess
import sys
import time

from drive import HERE, Driver
from record import Client, now
from world import *

CELL = PLAIN[0]


class Trial(Driver):
    def __init__(self, binary, directory, *flags):
        super().__init__(binary, directory, witness=False)
        os.makedirs(directory)
        self.client, self.seqs = Client(directory, "trial"), itertools.count()
        self.run("cluster", "up", "--detach", "--", *flags)
        self.mend()

    def get(self, node, path):
        return self.client.call("get", node, "GET", path, timeout=3)

    def send(self, node, source, actor=1):
        batch = dict(source=source, first_seq=0, events=[dict(time_ms=int(now()), cell=CELL, kind="RIDE_REQUEST", actor=actor)])
        for _ in range(50):
            if self.client.call("send", node, "POST", "/v1/events", dict(batches=[batch]))["status"] == 200:
                return
            time.sleep(0.2)
        raise RuntimeError(node["name"] + " takes no events")

    def fill(self, node, count):
        for _ in range(count):
            self.send(node, "s%d" % next(self.seqs))

    def count(self, node):
        """What the node gives as the whole count, or None if it doesn't claim to have that."""
        row = self.get(node, "/v1/cells/%s?min_watermark_ms=%d" % (CELL, now()))
        return int(row["body"]["totals"]["ride_request"]) if row["status"] == 200 and not row["body"]["partial"] else None

    def counts(self):
        return {self.count(node) for node in self.nodes()}

    def statuses(self):
        return [row["body"] for row in (self.get(node, "/v1/status") for node in self.nodes()) if row["status"] == 200]


def other_settings(trial):
    """A node whose flags contradict its cluster doesn't run, on its own disk or an empty one."""
    node = trial.one(EAST)
    with open("/proc/%d/cmdline" % node["pid"]) as file:
        command = file.read().split("\0")[:-1]
    with open(trial.directory + "/cluster/cluster.json") as file:
        command += ["--cluster", json.load(file)["cluster"]]
    ran = []
    with trial.dead([node]):
        for empty, flag in itertools.product((False, True), ("--price-max=3", "--price-step=0.1", "--resolution=8", "--max-ahead=2m", "--ping-life=9s")):
            if empty:
                shutil.rmtree(node["data_dir"], ignore_errors=True)
            try:
                if "other settings" not in subprocess.run(command + [flag], text=True, capture_output=True, timeout=20).stderr:
                    ran.append((flag, empty, "gave no reason"))
            except subprocess.TimeoutExpired:
                ran.append((flag, empty))
    trial.mend()
    return ran, []


def garble(trial, folder):
    trial.fill(trial.one(EAST), 20)
    time.sleep(35)  # two checkpoints, so that the logs may be trimmed
    nodes, claims = trial.nodes(), set()
    with trial.dead(nodes):
        for node in nodes:
            for parent, _, names in os.walk(os.path.join(node["data_dir"], folder)):
                for name in names:
                    with open(os.path.join(parent, name), "r+b") as file:
                        file.write(os.urandom(min(os.path.getsize(file.name), 1 << 20)))
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        claims |= trial.counts()
        time.sleep(0.5)
    return claims - {None, 20}, set()


def unreadable_logs(trial):
    """With every copy garbled, no node gives a lower count as whole."""
    return garble(trial, "log")


def unreadable_checkpoints(trial):
    return garble(trial, "checkpoints")


def unreadable_disks(trial):
    return garble(trial, "")


def override(trial):
    """East loses events that west has. It isn't called healthy while they differ, and a rebuild brings them back."""
    nodes = a, b, c = trial.nodes(EAST)
    trial.fill(a, 10)
    with trial.frozen(nodes):
        for node in a, b:
            shutil.copytree(node["data_dir"], node["data_dir"] + ".old")
    time.sleep(3)
    trial.fill(a, 10)
    time.sleep(3)
    for node in nodes:
        trial.run("cluster", "kill", node["name"])
        shutil.rmtree(node["data_dir"])
    for node in a, b:
        os.rename(node["data_dir"] + ".old", node["data_dir"])
        trial.run("cluster", "start", node["name"])
    time.sleep(10)
    trial.run("region", "abandon", c["name"], "--yes")
    trial.run("cluster", "start", c["name"])
    for _ in range(5):  # a log that lacks what its twin has seen must refuse, and its senders use the twin
        source = "s%d" % next(trial.seqs)
        batch = dict(source=source, first_seq=0, events=[dict(time_ms=int(now()), cell=CELL, kind="RIDE_REQUEST", actor=1)])
        if trial.client.call("send", a, "POST", "/v1/events", dict(batches=[batch]))["status"] == 200:
            raise RuntimeError("east takes events before its rebuild")
        trial.send(trial.one(WEST), source)
    healthy_but_different = asked = False
    for _ in range(20):
        statuses = trial.statuses()
        healthy_but_different |= any(s["verdict"] == "healthy" for s in statuses) and len(trial.counts() - {None}) > 1
        asked |= any("rebuild" in problem["next_step"] for s in statuses for problem in s["problems"])
        time.sleep(1)
    if asked:
        trial.run("region", "rebuild", EAST)
    trial.mend()
    return (healthy_but_different, trial.counts()), (False, {25})


def clash(trial):
    """Each region accepts its own version of an identity. Both count, and status says so."""
    with trial.severed():
        for actor, region in enumerate(REGIONS):
            trial.send(trial.one(region), "clash", actor)
    for _ in range(60):
        if None not in trial.counts():
            break
        time.sleep(1)
    time.sleep(2)
    reported = {s["region"] for s in trial.statuses() if any(int(shard["identity_clashes"]) for shard in s["shards"])}
    return (trial.counts(), reported), ({2}, set(REGIONS))


def long_cut(trial):
    """A cut outlasts the age limit. An event that both regions took still counts once."""
    body = dict(batches=[dict(source="both", first_seq=0, events=[dict(time_ms=int(now()), cell=CELL, kind="RIDE_REQUEST", actor=1)])])
    with trial.severed():
        acks = [trial.client.call("send", trial.one(region), "POST", "/v1/events", body)["status"] for region in REGIONS]
        trial.fill(trial.one(WEST), 3)
        time.sleep(60)
    time.sleep(3)
    trial.mend()
    return (acks, trial.counts()), ([200, 200], {4})


TRIALS = {other_settings: (), unreadable_logs: (), unreadable_checkpoints: (), unreadable_disks: (), override: (), clash: (), long_cut: ("--max-age", "10s")}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir")
    parser.add_argument("trials", nargs="*", help="in place of all: " + " ".join(trial.__name__ for trial in TRIALS))
    parser.add_argument("--bin", default=HERE + "/../../bin/twinsurge")
    args = parser.parse_args()
    failed = False
    for work, flags in TRIALS.items():
        if args.trials and work.__name__ not in args.trials:
            continue
        trial = Trial(args.bin, os.path.join(args.dir, work.__name__), *flags)
        try:
            got, expected = work(trial)
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            got, expected = error, "an end"
        finally:
            trial.run("cluster", "down")
        print(work.__name__, "held" if got == expected else "FAILED: %s, in place of %s" % (got, expected), flush=True)
        failed |= got != expected
    sys.exit(failed)


if __name__ == "__main__":
    main()
