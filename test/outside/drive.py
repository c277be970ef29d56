#!/usr/bin/env python3
"""Starts a cluster on this machine, records it while causing faults, and gives the verdict.

DIR gets cluster/ and record/. It exits as verdict.py does.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time

from world import *

HERE = os.path.dirname(os.path.abspath(__file__))
ANY_CLUSTER = """kill freeze wipe rollback flip zone_move cut one_way_cut flapping_cut rescale region_kill region_freeze stale_majority blackout region_loss
    power_cut dormancy cut_and_kill move_and_kill move_and_cut rescale_and_kill greedy""".split()
WITH_WITNESS = "isolate witness_kill".split()


def flip_bits(data_dir):
    paths = [os.path.join(folder, name) for folder, _, names in os.walk(data_dir) for name in names if folder != data_dir]
    for path in random.sample([p for p in paths if os.path.getsize(p)], 6):
        with open(path, "r+b") as file:
            at = random.randrange(min(os.path.getsize(path), 1 << 18))
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 16]), at)


class Driver:
    """Each method that ANY_CLUSTER or WITH_WITNESS names causes one fault in a region, and undoes it."""

    def __init__(self, binary, directory, witness):
        self.binary, self.directory, self.witness = binary, directory, witness
        self.harmed = set()  # the names of the nodes that the present fault has stopped

    def run(self, *args):
        done = subprocess.run([self.binary, *args], env=dict(os.environ, TWINSURGE_DIR=self.directory + "/cluster"), text=True, capture_output=True, timeout=400)
        if done.returncode:
            raise RuntimeError("twinsurge %s: %s%s" % (" ".join(args), done.stdout, done.stderr))
        return done.stdout

    def nodes(self, region=None):
        return [n for n in json.loads(self.run("cluster", "status", "--json"))["nodes"] if region in (None, n["region"])]

    @contextlib.contextmanager
    def noted(self, kind, region, **details):
        fault = dict(kind=kind, region=region, start_ms=time.time() * 1000, **details)
        try:
            yield fault
        finally:
            with open(self.directory + "/record/faults.json", "a") as file:
                print(json.dumps(dict(fault, end_ms=time.time() * 1000)), file=file)

    def mend(self):
        self.run("status", "--wait", "--timeout", "3m")

    @contextlib.contextmanager
    def dead(self, nodes):
        for node in nodes:
            self.harmed.add(node["name"])
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.5)
        yield
        for node in nodes:
            self.run("cluster", "start", node["name"])

    @contextlib.contextmanager
    def frozen(self, nodes):
        for node in nodes:
            self.harmed.add(node["name"])
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)

    @contextlib.contextmanager
    def severed(self, *flags):
        self.run("cluster", "cut", *flags)
        yield
        self.run("cluster", "heal")

    def copy(self, node):
        with self.frozen([node]):
            subprocess.run(["cp", "-a", node["data_dir"], self.directory + "/old"], stderr=subprocess.DEVNULL)

    def put_back(self, node):
        shutil.rmtree(node["data_dir"])
        os.rename(self.directory + "/old", node["data_dir"])

    def one(self, region):
        return random.choice(self.nodes(region))

    def kill(self, region):
        with self.dead([self.one(region)]):
            time.sleep(random.uniform(2, 7))

    def freeze(self, region):
        with self.frozen([self.one(region)]):
            time.sleep(random.uniform(2, 8))

    def wipe(self, region):
        node = self.one(region)
        with self.dead([node]):
            shutil.rmtree(node["data_dir"])

    def rollback(self, region):
        node = self.one(region)
        self.copy(node)
        time.sleep(8)
        with self.dead([node]):
            self.put_back(node)

    def flip(self, region):
        node = self.one(region)
        with self.dead([node]):
            flip_bits(node["data_dir"])

    def stale_majority(self, region):
        """Only a and b acknowledge. Then c and an old copy of b are a majority that knows nothing of that."""
        a, b, c = random.sample(self.nodes(region), 3)
        self.copy(b)
        with self.dead([c]):
            time.sleep(5)
            for node in a, b:
                self.run("cluster", "kill", node["name"])
            self.put_back(b)
        self.run("cluster", "start", b["name"])
        time.sleep(8)
        self.run("cluster", "start", a["name"])

    def zone_move(self, region):
        zone = random.choice([zone for zone in HOMES if HOMES[zone] == region])
        for to in twin(region), region:
            self.run("zone", "move", zone, "--to", to)
            time.sleep(3)

    def cut(self, region, *flags):
        with self.severed(*flags), self.noted("severed", region):
            time.sleep(12)

    def one_way_cut(self, region):
        self.cut(region, "--from", region)

    def cut_and_kill(self, region):
        with self.severed(), self.noted("severed", region):
            time.sleep(3)
            self.kill(region)
            self.freeze(twin(region))

    def rescale(self, region):
        old = self.one(region)
        self.run("cluster", "add", "--region", region)
        self.run("cluster", "remove", old["name"])

    def flapping_cut(self, _):
        for _ in range(6):
            with self.severed():
                time.sleep(random.uniform(0.2, 3))
            time.sleep(random.uniform(0, 1))

    @contextlib.contextmanager
    def meanwhile(self, work, *args):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            done = pool.submit(work, *args)
            time.sleep(random.uniform(0.1, 0.8))
            yield
            done.result()

    def move_and_kill(self, region):
        with self.noted("zone_move", region), self.meanwhile(self.zone_move, region):
            with self.dead([self.one(side) for side in REGIONS]):
                time.sleep(4)

    def move_and_cut(self, region):
        with self.noted("zone_move", region), self.meanwhile(self.zone_move, region):
            self.flapping_cut(region)

    def rescale_and_kill(self, region):
        old = self.one(region)
        self.run("cluster", "add", "--region", region)
        with self.meanwhile(self.run, "cluster", "remove", old["name"]), contextlib.suppress(ProcessLookupError):
            os.kill(old["pid"], signal.SIGKILL)

    def greedy(self, region):
        subprocess.run([sys.executable, HERE + "/greedy.py", self.directory + "/record", "--from", "127.0.0.2", *[node["url"] for node in self.nodes(region)]], check=True)

    def take_over(self, region):
        with self.noted("silent" if self.witness else "dead", region):
            time.sleep(3)
            if not self.witness:
                self.run("region", "takeover", "--by", twin(region), "--yes")
            time.sleep(10)

    def region_kill(self, region):
        with self.dead(self.nodes(region)):
            self.take_over(region)

    def region_freeze(self, region):
        with self.frozen(self.nodes(region)):
            if self.witness:
                self.take_over(region)
            else:
                time.sleep(8)

    def power_cut(self, region):
        """The machines' memory goes too, and with it the marks that would prove their disks."""
        with open(self.directory + "/cluster/cluster.json") as file:
            cluster = json.load(file)["cluster"]
        with self.dead(nodes := self.nodes(region)):
            for node in nodes:
                os.remove("/dev/shm/twinsurge.%s.%s.marks" % (cluster, node["name"]))
            time.sleep(2)

    def blackout(self, _):
        self.power_cut(None)

    def dormancy(self, region):
        with self.severed():
            time.sleep(3)
            self.power_cut(region)
            time.sleep(12)

    def region_loss(self, region):
        nodes = self.nodes(region)
        with self.dead(nodes):
            self.take_over(region)
            for node in nodes:
                shutil.rmtree(node["data_dir"])
        time.sleep(5)
        self.run("region", "rebuild", region)

    def isolate(self, region):
        with self.severed("--isolate", region):
            self.take_over(region)

    def witness_kill(self, _):
        with self.dead([json.loads(self.run("cluster", "status", "--json"))["witness"]]):
            time.sleep(8)

    def cause(self, kind, region):
        self.harmed.clear()
        with self.noted(kind, region) as fault:
            getattr(self, kind)(region)
            fault.update(undone_ms=time.time() * 1000, nodes=sorted(self.harmed))
            self.mend()
            if kind in ("region_kill", "region_loss") and not self.witness:
                with self.noted("zone_move", region):
                    self.run("zone", "move", region, "--to", region)
            elif self.witness and kind in REGION_FAULTS:
                time.sleep(10)  # zones go home after 9 s in touch
                self.mend()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir")
    parser.add_argument("--bin", default=HERE + "/../../bin/twinsurge")
    parser.add_argument("--witness", action="store_true")
    parser.add_argument("--passive", action="store_true", help="make the standbys passive, as a larger load would")
    parser.add_argument("--faults", help="a list with commas, in place of all in a random order: " + " ".join(ANY_CLUSTER + WITH_WITNESS))
    parser.add_argument("--seed", type=int, default=random.getrandbits(31), help="of the order of the faults, and their regions")
    parser.add_argument("--rate", default="10000", help="bulk events a second")
    args = parser.parse_args()
    random.seed(args.seed)
    kinds = ANY_CLUSTER + WITH_WITNESS * args.witness
    kinds = args.faults.split(",") if args.faults else random.sample(kinds, len(kinds))
    driver, record = Driver(args.bin, args.dir, args.witness), args.dir + "/record"
    os.makedirs(record)
    print("seed", args.seed, flush=True)
    driver.run("cluster", "up", "--detach", *["--witness"] * args.witness, "--", *NODE_FLAGS, *["--passive-standby-from", "0"] * args.passive)
    stuck = False
    try:
        driver.mend()
        recorder = subprocess.Popen([sys.executable, HERE + "/record.py", record, "--rate", args.rate, *[node["url"] for node in driver.nodes()]])
        try:
            for kind, region in [(kind, random.choice(REGIONS)) for kind in kinds]:
                time.sleep(7)
                print(time.strftime("%T"), kind, region, flush=True)
                driver.cause(kind, region)
            time.sleep(7)
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            print("STUCK:", error, flush=True)
            stuck = True
        finally:
            recorder.terminate()
            recorder.wait()
    finally:
        driver.run("cluster", "down")
    sys.exit(subprocess.run([sys.executable, HERE + "/verdict.py", record, *["--witness"] * args.witness]).returncode or stuck)


if __name__ == "__main__":
    main()
