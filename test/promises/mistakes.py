"""Orders, disks and connectors that the cluster must refuse, and the documented ways to go on."""

import itertools
import json
import threading
from time import sleep

from rig import EAST, REGIONS, WEST, Run, child, now
from scenarios import (
    E1,
    E2,
    E3,
    EASTS,
    W1,
    WESTS,
    asks_for_rebuild,
    back_up,
    obey_status,
    refuses,
    restore,
    scenario,
    start_kafka,
    terminate,
    total,
    zones_home,
)

CELL = child("8329a1fffffffff", 4, 1, 1, 1, 1, 1)


@scenario(caps=True)
def resume_without_a_voter(run: Run, way: str = "start") -> None:
    """East is dormant with a node down, and west is dead. No order opens it until the runbook's :start, :empty, :replace or :abandon."""
    run.excuse("price_jump")
    run.kill(E3, *WESTS)
    sleep(8)
    run.kill(E1, E2)
    sleep(35)
    run.start(E1, E2)
    refuses(run, EAST)
    takeover = "region takeover --by east --after 0 --yes"
    for order in "region resume east --latest-disks --yes", takeover:
        done = run.do(order + " --timeout 8s", check=False)
        run.expect(done.returncode and E3 in done.text, "P80", "not_refused", done.text[:500])
    refuses(run, EAST)
    run.say("status: " + run.problems())
    if way == "replace":
        run.do("cluster add --region east", check=False, timeout=30)
        run.do("cluster remove " + E3, timeout=120)
    elif way == "abandon":
        terminate(run, [E1, E2])
        run.start(E1, E2)
        sleep(5)
        run.do(f"region abandon {E3} --yes --timeout 60s")
    else:
        run.wipe(*[E3] * (way == "empty"))
        run.start(E3)
    run.do(takeover + " --timeout 60s")
    with run.owe("P80", "acks east", "reads east", "prices east", "prices west"):
        sleep(10)
    run.start(*WESTS, *[E3] * (way == "abandon"))
    obey_status(run)
    zones_home(run)
    run.finish()


@scenario(caps=True)
def signal_lost_in_restore(run: Run, returning: str = "") -> None:
    """A restore takes a signal back, and another is declared. East's later disks return (or those of :west). No event may count under the new name."""
    values = {"lost": 1000, "later": 1}

    def declare_and_send(signal: str) -> None:
        run.do(f"signal add {signal} --keep count,sum")
        for node, number in itertools.product(run.nodes(), range(4)):
            events = [{"time_ms": int(now()), "cell": CELL, "signal": signal, "value": values[signal], "actor": 1}]
            code, answer, *_ = run.call(node, "POST", "/v1/events", {"batches": [{"source": f"{signal}-{node}-{number}", "first_seq": 0, "events": events}]})
            run.expect(code == 200, "P77", "signal_refused", f"{node} answers {code} {answer}")

    def read_throughout() -> None:
        while not run.ended.wait(0.05):
            code, answer, *_ = run.call(node := run.pick(), "GET", "/v1/cells/" + CELL)
            if code == 200:
                for signal, figures in answer["signal_totals"].items():
                    count = int(figures["totals"]["count"])
                    run.expect(count <= 24 and int(figures["totals"]["sum"]) == count * values[signal], "P82", "renamed", f"{node} has {signal} {figures}")

    taken = back_up(run)
    declare_and_send("lost")
    names = WESTS if returning == WEST else EASTS
    with run.frozen(*names):
        for name in names:
            run.copy(name, "later")
    restore(run, taken)
    declare_and_send("later")
    run.spawn(read_throughout)
    sleep(3)
    run.kill(*names)
    for name in names:
        run.copy(name, "restored")
        run.put_back(name, "later")
    run.start(*names)
    sleep(25)
    run.say(f"status asks to rebuild {asks_for_rebuild(run, 5)}")
    run.kill(*names)
    for name in names:
        run.put_back(name, "restored")
    run.start(*names)
    sleep(10)
    obey_status(run)
    for node in run.nodes():
        totals = run.call(node, "GET", f"/v1/cells/{CELL}?min_watermark_ms={now():.0f}")[1]["signal_totals"]
        run.expect(int(totals["later"]["totals"]["sum"]) == 24, "P75", "signal_count", f"{node} has {totals}")
    run.finish()


@scenario(flags=["--shards", "2"])
def kafka_mirror(run: Run) -> None:
    """A mirror that is read by offset is refused: in calm, after added logs, a power cut and a rebuild, and in a cut. Under its topic's identity it counts once."""
    broker, commands, running, bounce = start_kafka(run)
    from kafka import KafkaProducer

    plain = "cell: cell\nkind: {always: RIDE_REQUEST}\ntime: {from: at, format: unix_ms}\nactor: {from: id}\n"
    for name, text in ("plain", plain), ("named", plain + "identity: {name: rides, id: id}\n"):
        with open(f"{run.top}/{name}.yaml", "w") as file:
            file.write(text)

    def source(topic: str, mapping: str, region: str) -> list[str]:
        return ["kafka", "source", topic, "--mapping", f"{run.top}/{mapping}.yaml", "--region", region, "--brokers", broker, "--dir", run.dir]

    def mirror_is_refused() -> None:
        for region in REGIONS:
            done = run.cli(*source("mirror", "plain", region), "--group", f"wrong-{now():.0f}", check=False, timeout=40)
            run.expect(done.returncode == 1 and "--distinct-from" in done.text, "P83", "not_refused", f"in {region} it exits {done.returncode}: {done.text[-500:]}")

    def produce() -> None:
        producer = KafkaProducer(bootstrap_servers=broker)
        while not stop.wait(0.02):
            written.append(json.dumps({"at": int(now()), "cell": CELL, "id": len(written)}).encode())
            for topic in "rides", "mirror":
                producer.send(topic, written[-1])
        producer.flush()

    written: list[bytes] = []
    stop = threading.Event()
    producing = run.spawn(produce)
    commands[EAST] = [run.binary, *source("rides", "named", EAST)]
    commands[WEST] = [run.binary, *source("mirror", "named", WEST)]
    bounce(EAST)
    sleep(15)
    mirror_is_refused()
    run.do("settings set --total-shards 5")
    sleep(10)
    mirror_is_refused()
    bounce(EAST, start=False)  # from here on only the cluster knows the identity
    run.power_cut(*EASTS, *WESTS)
    run.start(*EASTS, *WESTS)
    mirror_is_refused()
    run.healthy()
    run.excuse("price_jump")
    run.kill(*EASTS)
    sleep(3)
    run.forgive(EAST, run.crossed(EAST))
    run.wipe(*EASTS)
    run.start(*EASTS)
    run.do("region rebuild east --timeout 150s")
    run.healthy()
    run.do("cluster cut")
    mirror_is_refused()
    bounce(EAST, WEST)
    sleep(20)
    run.do("cluster heal")
    run.healthy()
    stop.set()
    producing.join()
    sleep(20)
    run.expect(all(process.poll() is None for process in running.values()), "P64", "crashed", str({name: process.poll() for name, process in running.items()}))
    counts = [total(run, node, CELL) for node in (E1, W1)]
    run.expect(counts == [len(written)] * 2, "P83", "count", f"the regions count {counts} of {len(written)} records")
    run.say(f"{len(written)} records in each topic")
    zones_home(run)
    run.finish()
