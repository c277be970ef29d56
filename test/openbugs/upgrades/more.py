import os

from kit import say

OLD = os.environ.get("EARLIER", os.path.abspath("bin/twinsurge-263c8dce"))
FLAGS = ("--ranges", "4", "--shards", "2", "--checkpoint-every", "3s")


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
