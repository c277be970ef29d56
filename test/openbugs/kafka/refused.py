"""A topic and its mirror, whose identity has a time that version 4 ($OLD) spells otherwise, and a cluster whose link can be cut."""

import json
import os
import time

from broker import Kafka
from kit import BINARY, CELL, Cluster, Process, Proxy, need, now, save, verdict, wait

OLD = os.path.abspath(os.environ.get("OLD", "bin/twinsurge-263c8dce"))
kafka, links = Kafka(), []
kafka.create("east", "east.dead", "west", "west.dead")
cluster = Cluster("--ranges", "4", wan=lambda port: links.append(Proxy(port)) or links[-1].address).ready()
PLAIN = "time: {from: at, format: rfc3339}\ncell: cell\nkind: {always: RIDE_REQUEST}\nactor: {from: rider}\n"
mapping = save("m.yaml", PLAIN + "identity: {name: rides, id: [rider, at]}\n")
records = [json.dumps({"at": time.strftime("%FT%T.000+00:00", time.gmtime()), "cell": CELL, "rider": n}).encode() for n in range(40)]


def source(program, region):
    """Each region reads the topic of its name."""
    flags = ["--brokers", kafka.address, "--addr", cluster.url(region + "-1"), "--region", region, "--mapping", mapping]
    return Process(program, "kafka", "source", region, *flags)


def read(region):
    started = source(BINARY, region)
    need(wait(lambda: "msg=reading" in started.output(), 50), f"the {region}'s topic is not read")


def refused(old):
    need(wait(old.poll, 25) and "upgrade this Kafka source" in old.output(), "version 4 was not refused")


def upgrade_in_a_cut():
    time.sleep(2)
    for link in links:
        link.cut = True
        link.drop()
    time.sleep(6)
    read("west")
    time.sleep(3)
    for topic in "east", "west":
        kafka.write(topic, records[20:])
    time.sleep(6)
    for link in links:
        link.cut = False
    healed = now()
    need(wait(lambda: min(map(int, cluster.get("/v1/cells/" + CELL)["watermarks"].values())) > healed, 60), "the regions did not merge")
    verdict((counted := cluster.total()) == 40, f"40 records count as {counted}")
