"""A file that version 4 sends to the west between the upgrade's steps 3 and 4, and that this version is then given too."""

import json
import time

from kit import EAST_ZONE, Cluster, nth_cell, say
from more import FLAGS, OLD

COUNT = 100
BASE = "time: {from: at, format: rfc3339}\ncell: cell\nkind: {from: type, values: {r: RIDE_REQUEST, t: TRIP_COMPLETED}}\nactor: {from: n}\n"


def records(cell):
    at = time.strftime("%Y-%m-%dT%H:%M:%S+00:00", time.gmtime())
    return [json.dumps(dict(at=at, cell=cell, type="r", fare=5, n=n)) for n in range(COUNT)]


def send_twice(binary, control, more):
    with Cluster(OLD, *FLAGS) as c:
        cell = nth_cell(EAST_ZONE, 1)
        with open(c.dir + "/m.yaml", "w") as mapping, open(c.dir + "/f.ndjson", "w") as file:
            mapping.write(BASE + more)
            print(*records(cell), sep="\n", file=file)
        command = ["send", c.dir + "/f.ndjson", "--mapping", c.dir + "/m.yaml"]
        c.binary = binary
        c.stop(*c.east)
        say("version 4:", c.cli(*command, binary=OLD).text)
        c.start(*c.east)
        c.must("east-1", "GET", "/v1/status")
        c.cli("region", "resume", "east", "--latest-disks", "--yes", addr=c.east)
        say("again:", c.cli(*command, addr=c.east, check=False, binary=OLD if control else binary).text)
        c.stop(*c.west)
        c.start(*c.west)
        c.must("west-1", "GET", "/v1/status")
        c.healthy()
        counts = [int(c.must(n, "GET", "/v1/cells/" + cell)["totals"]["ride_request"]) for n in ("east-1", "west-1")]
        say(counts, c.problems("east-1"))
        if counts != [COUNT, COUNT]:
            return "the regions count %s of %d records" % (counts, COUNT)
