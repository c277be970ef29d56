"""The Go client under faults. The program in goclient/ makes the calls, and checks the order of their answers."""

import collections
import json
import os
import subprocess
from time import sleep

from rig import HOT, REGIONS, Run, Stuck, child, now
from scenarios import E1, E2, EASTS, W1, scenario, zones_home

COUNTED = [child("8329a1fffffffff", 5, a, b, 0, 0, 0) for a in range(7) for b in range(7)]


def build_goclient(run: Run) -> None:
    subprocess.run(["go", "build", "-o", run.top + "/goclient", "./goclient"], cwd=os.path.dirname(os.path.abspath(__file__)), check=True)


@scenario(prepare=build_goclient, caps=True)
def go_client(run: Run) -> None:
    """The Go client through a frozen node, a dead region, added logs, a rescale, a cut and a false takeover."""
    urls = [node["url"] for node in run.known.values()]
    process = subprocess.Popen([run.top + "/goclient", ",".join(COUNTED), ",".join(HOT), *urls], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    run.undo.append(process.kill)
    sleep(5)
    with run.frozen(E1):
        sleep(7)
    run.kill(*EASTS)
    sleep(10)
    run.start(*EASTS)
    run.healthy()
    run.do("settings set --total-shards 9")
    run.do("cluster add --region east")
    run.do("cluster remove " + E2)
    run.healthy()
    run.do("cluster cut")
    run.excuse("epoch_order", "price_jump")  # for the rig's own reads, and not the client's
    run.do("region takeover --by west --yes")
    sleep(5)
    for region in REGIONS:
        with run.frozen(*run.nodes(region)):
            sleep(8)
    run.do("cluster heal")
    run.healthy()
    output, _ = process.communicate(timeout=90)
    if process.returncode:
        raise Stuck(f"goclient exits {process.returncode}")
    record = json.loads(output)
    answers = record["Answers"]
    run.say(f"{sum(record['Trips'].values())} events, {len(record['Caps'])} caps, and these answers: {answers}")
    run.broken += [(now(), *case) for case in record["Broken"] or ()]
    run.expect({"Multiplier", "Multipliers", "ReadArea", "Mirror", "Watch"} <= answers.keys(), "P62", "unexercised", str(answers))
    run.expect({"free east", "free west", "pinned east"} <= answers.keys() and "pinned west" not in answers, "P61", "failover", str(answers))
    for node in E1, W1:
        for cell in run.call(node, "POST", "/v1/cells:read", {"cells": COUNTED, "min_watermark_ms": int(now())})[1]["cells"]:
            counted = int(cell["totals"]["trip_completed"]), int(cell["totals"]["fare_cents"])
            sent = record["Trips"][cell["cell"]], record["Fares"][cell["cell"]]
            run.expect(counted == sent, "P61", "producer", f"{node} has {counted} trips and cents in {cell['cell']}, not {sent}")
        caps = collections.Counter(cap["reason"] for cap in run.call(node, "GET", "/v1/caps")[1]["caps"])
        for reason in record["Caps"]:
            run.expect(caps[reason] == 1, "P62", "cap_resent", f"{node} has the cap '{reason}' {caps[reason]} times")
    zones_home(run)
    run.finish()
