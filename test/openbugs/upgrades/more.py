import os
import time

from kit import SetUp, say

OLD = os.environ.get("EARLIER", os.path.abspath("bin/twinsurge-263c8dce"))
FLAGS = ("--ranges", "4", "--shards", "2", "--checkpoint-every", "3s")


def grow(c, n):
    c.cli("settings", "set", "--total-shards", str(n))
    end = time.time() + 90
    for node in "east-1", "west-1":
        while any("%dshards" % n not in (tag := r["spread_tag"]) for r in c.must(node, "GET", "/v1/routes")["regions"][:1]):
            if time.time() > end:
                raise SetUp("no growth: " + c.problems(node))
            time.sleep(0.5)
    c.healthy()
    return tag


def upgrade(c, new):
    c.healthy()
    c.binary = new
    c.stop(*c.east)
    c.start(*c.east)
    c.must("east-1", "GET", "/v1/status")
    c.cli("region", "resume", "east", "--latest-disks", "--yes", addr=c.east)
    c.stop(*c.west)
    c.start(*c.west)
    c.must("west-1", "GET", "/v1/status")
    c.healthy()
    say("upgraded")
