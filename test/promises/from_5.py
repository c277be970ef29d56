"""The upgrade from 9e3ba8e0, whose program $OLD names. If $OLD_GOCLIENT names goclient/ as built there, that runs throughout."""

import json
import os
import subprocess
from time import sleep

from go_client import COUNTED
from price_lists import FINE_RULES, put_policy
from rig import EAST, HOMES, HOT, REGIONS, SERVED, WEST, child, now
from scenarios import (
    E1,
    EASTS,
    W1,
    WESTS,
    earlier_release,
    install,
    scenario,
    terminate,
)

ZONES = list(HOMES)
RULES = [{"areas": ZONES[:1], "max": 3.3, "step": 0.4, "smoothing": 0.5, "deadband": 0.2}, {"areas": ZONES[2:3], "target": "1.0 + riders_900 / 37.0"}]
FILE_CELL, FILE_EVENTS = child(ZONES[3], 4, 4, 4, 4, 4, 4), 3000


def stored(run, name, until):
    """What must keep its values: the policy, and the hot cells' publications and windows up to a time."""
    def get(path):
        code, body, *_ = run.call(name, "GET", path)
        run.expect(code == 200, "P103", "unreadable", f"{name} {path}: {code} {body}")
        return body

    lasting = "multiplier", "previous", "demand", "supply", "epoch", "version", "published_ms", "policy_version", "cap", "inputs"
    history = {cell: [[m.get(field) for field in lasting] for m in get(f"/v1/cells/{cell}/multipliers?to_ms={until}").get("publications", ())] for cell in HOT}
    policy = get("/v1/policy")
    cap = get("/v1/caps?id=00000000000000aa").get("caps")
    return {"history": history, "rules": [{k: v for k, v in rule.items() if k in given} for rule, given in zip(policy["rules"], RULES)], "version": policy["version"], "cap": cap}


def half_send_a_file(run):
    """A replay is paced, so it can be stopped half way. Returns the command that finishes it."""
    path, start = run.top + "/trips.ndjson", subprocess.check_output(["date", "-u", "-d", "+2 seconds", "+%FT%TZ"], text=True).strip()
    with open(path, "w") as file:
        for n in range(FILE_EVENTS):
            print(json.dumps({"time_ms": 1700000000000 + n * 4, "cell": FILE_CELL, "kind": "TRIP_COMPLETED", "actor": n, "fare_cents": n}), file=file)
    command = f"send {path} --replay --start {start}"
    run.do(command, check=False, timeout=8)
    return command


def trips(run, name, cell):
    totals = run.call(name, "GET", f"/v1/cells/{cell}?min_watermark_ms={int(now())}")[1]["totals"]
    return int(totals["trip_completed"]), int(totals["fare_cents"])


def start_old_client(run):
    if program := os.environ.get("OLD_GOCLIENT"):
        process = subprocess.Popen([program, ",".join(COUNTED), ",".join(HOT), *(node["url"] for node in run.known.values())], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        run.undo.append(process.kill)
        return process


def judge_old_client(run, process):
    record = json.loads(process.communicate(timeout=90)[0])
    run.say(f"the old Go client sent {sum(record['Trips'].values())} events, and had {record['Answers']}")
    run.broken += [(now(), *case) for case in record["Broken"] or ()]
    for name in E1, W1:
        wrong = [cell for cell in COUNTED if trips(run, name, cell) != (record["Trips"][cell], record["Fares"][cell])]
        run.expect(not wrong, "P61", "producer", f"{name} miscounts {wrong}")


@scenario(caps=True, prepare=earlier_release)
def upgrade_from_5(run, trouble=None):
    """docs/guides/upgrading.md from 9e3ba8e0, with a policy, a cap and a file that is half sent. With :cut, all in a cut."""
    client = start_old_client(run)
    run.maxima = 27, 33  # the cap and the max below
    put_policy(run, WEST, RULES)
    run.call(E1, "POST", "/v1/caps", {"id": "00000000000000aa", "max": 2.7, "areas": ZONES[1:2], "reason": "storm"})
    finish_file = half_send_a_file(run)
    run.expect(0 < (part := trips(run, E1, FILE_CELL)[0]) < FILE_EVENTS, "P63", "unexercised", f"{part} of the file's events were sent")
    until = int(now())
    sleep(4)
    before = stored(run, E1, until)
    with open(run.dir + "/cluster.json") as file:
        cluster = json.load(file)["cluster"]
    if trouble == "cut":
        run.do("cluster cut")
    for region, names, other in (EAST, EASTS, WEST), (WEST, WESTS, EAST):
        with run.owe("P52", "acks " + other, "reads " + other, "prices " + other):
            terminate(run, names)
            install(run, cluster, still_old=WEST if region == EAST else "none")
            run.start(*names)
            if region == EAST or trouble == "cut":
                run.do(f"region resume {region} --latest-disks --yes --timeout 60s")
            sleep(5)
        if region == EAST:
            with run.owe("P52", *SERVED):
                sleep(16)  # every range saves a checkpoint
                run.say("status: " + run.problems())
                code, body, *_ = run.call(E1, "PUT", "/v1/policy", {"rules": FINE_RULES})
                run.expect(code == 400, "P103", "hundredths_too_soon", f"{code} {body}")
    if trouble == "cut":
        run.do("cluster heal")
    run.healthy()
    for name in E1, W1:
        after = stored(run, name, until)
        run.expect(after == before, "P103", "changed", f"{name}: {[(what, str(before[what])[:400], str(after[what])[:400]) for what in before if before[what] != after[what]]}")
    run.do(finish_file)
    for name in E1, W1:
        run.expect((got := trips(run, name, FILE_CELL)) == (FILE_EVENTS, sum(range(FILE_EVENTS))), "P63", "file_miscounted", f"{name}: {got}")
    if client:
        judge_old_client(run, client)
    put_policy(run, EAST, [{"tick": 0.01}])
    for region in REGIONS:
        run.resend(region)
    run.finish()
