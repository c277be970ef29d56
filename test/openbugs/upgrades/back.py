"""What the scripts about take-back share."""
import glob
import json
import os
import time

from kit import WEST_ZONE, Cluster, nth_cell, say
from more import keep, turn_up

CELL = nth_cell(WEST_ZONE, 5)

def total(c, query=""):
    return [c.get(n, "/v1/cells/" + CELL + query)[1].get("totals", {}).get("driver_busy") for n in ("east-1", "west-1")]

def put(c, count, tag="", name="s", **more):
    for n in range(count):
        c.send(("east-1", "west-1")[n % 2], [dict(cell=CELL, kind="DRIVER_BUSY", **more)], "%s%d%s" % (name, n, tag))

def files(c, node):
    return sorted(glob.glob(c.data(node) + "/log/*/*.astray"))

def take(c, *nodes, seconds=40):
    d = c.cli("region", "take-back", *nodes, "--yes", "--timeout", "%ds" % seconds, check=False)
    time.sleep(3)
    say("take-back", *nodes, "exits", d.returncode, d.stdout.strip()[-200:], d.stderr.strip().splitlines()[-1:] if d.returncode else "")
    return d.returncode

def later_disk_returns(c, node="west-3", between=lambda: None):
    """Restores the backup, and then starts one node on its disk from just before."""
    time.sleep(2)
    c.kill(*c.east, *c.west)
    keep(c, [node])
    c.restore()
    between()
    turn_up(c, [node])
    time.sleep(15)

class Clocked(Cluster):
    def start(self, *names, **more):
        for n in names:
            super().start(n, more=["--faults", "%s/%s.json" % (self.dir, n)], **more)

    def clocks(self, names, seconds):
        for n in names:
            path = "%s/%s.json" % (self.dir, n)
            with open(path + ".new", "w") as file:
                json.dump(dict(serial=time.time_ns() // 1000, clock_offset_ns=int(seconds * 1e9)), file)
            os.rename(path + ".new", path)
