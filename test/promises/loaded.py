"""Scenarios with more load than the rig's own: crowds of readers and writers, and `twinsurge bench` beside them."""

import collections
import contextlib
import glob
import http.client
import itertools
import json
import os
import random
import signal
import subprocess
import threading
from time import sleep

from areas import Areas
from rig import (
    ALL,
    EAST,
    HOMES,
    HOT,
    KINDS,
    REGIONS,
    WEST,
    Stuck,
    child,
    now,
    side,
    twin,
)
from scenarios import (
    E1,
    E2,
    E3,
    EASTS,
    W1,
    W2,
    W3,
    WESTS,
    event,
    scenario,
    send,
    zones_home,
)


def bench_seed() -> int:
    """The benchmark sums every cell of the area that its seed picks, so that must hold none of HOMES."""
    areas, taken = 73, (0, 34, 62, 72)
    while (seed := random.getrandbits(30)) % areas in taken:
        pass
    return seed


@contextlib.contextmanager
def benched(run, seconds, flags, steady=None, goodput=0):
    """The benchmark loads the cluster meanwhile, and then recounts. By the promise that `steady` names, none of its cells may pause for 5 s."""
    urls = [arg for region in REGIONS for arg in ("--" + region, ",".join(run.known[name]["url"] for name in run.nodes(region)))]
    command = [run.binary, "bench", *urls, "--json", "--duration", f"{seconds}s", "--settle", "2s", "--seed", str(seed := bench_seed()), *flags.split()]
    run.step(f"bench {flags}, with seed {seed}")
    with open(run.dir + "/logs/bench.out", "w+") as out, open(run.dir + "/logs/bench.err", "w") as err, open(err.name) as progress:
        process, said = subprocess.Popen(command, stdout=out, stderr=err), ""
        try:
            while "measuring" not in (said := said + progress.read()).lower():
                if process.poll() is not None:
                    raise Stuck("bench ends early: " + said[-600:])
                sleep(0.5)
            yield
            run.step("wait for bench")
            process.wait(seconds + 240)
        except subprocess.TimeoutExpired:
            raise Stuck("bench doesn't end: " + (said + progress.read())[-600:]) from None
        finally:
            process.kill()
        out.seek(0)
        report = json.loads(out.read() or "{}")
        run.say(f"bench: { {key: report.get(key) for key in ('events_per_s', 'cells_read_per_s', 'goodput_share', 'max_pause_ms', 'cells_checked', 'wrong')} }")
        run.expect(not report.get("wrong"), "P2", "bench_wrong", (said + progress.read())[-1500:])
        run.expect(not steady or report.get("max_pause_ms", 0) <= 5000, steady, "bench_paused", f"for {report.get('max_pause_ms')} ms")
        run.expect(report.get("goodput_share", 0) >= goodput, "P74", "goodput", f"{report.get('goodput_share')} of the events were in time in the worst 10 s, not {goodput}")
        run.expect(not process.returncode, "P49", "bench_failed", (said + progress.read())[-600:])


# A holder that is frozen while its reads share rounds.

def ask_price(run, name):
    code, body, t0, t1 = run.call(name, "POST", "/v1/multipliers:read", {"cells": random.sample(HOT, 8), "unforwarded": random.random() < 0.7, "patience_ms": 1500})
    for m in body["multipliers"] if code == 200 else ():
        run.saw(m, name, t0, t1, "read")


@contextlib.contextmanager
def frozen_mid_read(run, name, alone):
    """Freezes a node amid reads. More wait in its sockets when it wakes, which may be alone."""
    stop, go, areas = threading.Event(), threading.Event(), Areas(run)

    def hammer():
        while not stop.wait(0.005):
            ask_price(run, name)

    def queue(number):
        run.call(name, "GET", "/healthz")
        go.wait()
        for _ in range(3):
            ask_price(run, name) if number % 4 else areas.read_at(name)

    threads = [run.spawn(hammer) for _ in range(3)] + [run.spawn(queue, number) for number in range(12)]
    if alone:
        others = [other for other in run.known if other != name]
        addresses = [run.known[other]["peer" if side(other) == side(name) else "wan"] for other in others]
    sleep(random.uniform(0.5, 0.8))
    with run.frozen(name):
        stop.set()
        try:
            yield
        finally:
            if alone:
                run.hook(name, drop_to=addresses, drop_from=addresses)
            go.set()
            sleep(0.15)
    sleep(2)
    run.hook(name)
    for thread in threads:
        thread.join(20)


@scenario(hooks=True, also_witness=True)
def frozen_in_cap_and_handover(run):
    """Holders are frozen amid reads, for less and more than the lease, while a cap is set or their zones move. Some wake alone."""
    for number, (seconds, move) in enumerate(itertools.product((0.7, 2.3, 4.5), (False, True, False, True))):
        name = (EASTS + WESTS)[(number * 5 + number // 6) % 6]
        with frozen_mid_read(run, name, alone=number % 4 < 2):
            if move:
                mover = run.spawn(lambda region: run.do(f"zone move {region} --to {twin(region)} --timeout 40s", check=False), side(name))
            else:
                run.spawn(run.cap, run.pick(random.choice(REGIONS), but=name), 1.0)
            sleep(seconds)
        if move:
            mover.join(60)
            zones_home(run)
        for note in list(run.caps.values()):
            if not note["lifted"]:
                run.lift(name, note)
        sleep(2)
    run.finish()


@scenario(hooks=True, caps=True, witness=True)
def frozen_region_wakes_to_reads(run):
    """A region is frozen amid reads and taken over on the witness's word. Reads wait in its sockets when it wakes, once while it is isolated."""
    run.excuse("price_jump")
    for names, isolated, seconds in (EASTS, True, 11), (WESTS, False, 11), (EASTS, False, 4), (WESTS, True, 6):
        go, frozen = threading.Event(), threading.Event()

        def queue(name, go, frozen):
            while not frozen.is_set():
                ask_price(run, name)
                sleep(0.01)

        def later(name, go, frozen):
            run.call(name, "GET", "/healthz")
            go.wait()
            for _ in range(4):
                ask_price(run, name) if random.random() < 0.7 else Areas(run).read_at(name)

        for name, work in itertools.product(names, [queue] * 2 + [later] * 6):
            run.spawn(work, name, go, frozen)
        sleep(1)
        with run.frozen(*names):
            frozen.set()
            if isolated:
                run.do("cluster cut --isolate " + side(names[0]))
            sleep(seconds)
            go.set()
            sleep(0.2)
        sleep(4)
        run.do("cluster heal")
        run.healthy()
        sleep(8)
    run.finish()


# Writes that share a beat.

@scenario(caps=True, narrow=True)
def writes_on_a_beat(run):
    """Forty plain clients write at two nodes: good batches, resends, rivals for one identity and hang-ups. Each gets its own answer, through crashes."""
    stop, rounds, numbers = threading.Event(), [], itertools.count()
    cell_of = lambda n: child("8329a1fffffffff", 2 + n // 7**5, *[n // 7**i % 7 for i in range(5)])

    def insist(name, source, events):
        for attempt in itertools.count():
            code, answer = send(run, name, source, 0, events)
            if code not in (0, 429, 503) or run.ended.wait(0.1):
                return code, answer, attempt
            name = run.pick(side(name))

    def write(name):
        while not stop.wait(random.uniform(0.02, 0.3)):
            source, size, way = f"beat-{(n := next(numbers))}", random.randint(1, 9), random.randrange(6)
            events = [event(cell_of(n), actor=i) for i in range(size)]
            rival = [dict(e, kind=KINDS[0]) for e in events]
            if way == 0:
                with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(run.known[name]["url"][7:], timeout=2)) as connection:
                    connection.request("POST", "/v1/events", json.dumps({"batches": [{"source": source, "first_seq": 0, "events": events}]}))
                    sleep(random.uniform(0, 0.03))
            beside = helpers.submit(insist, name, source, rival if way == 1 else events) if way in (1, 2) else None
            code, answer, attempts = insist(name, source, events)
            other = beside.result() if beside else (None, {}, 0)
            if way == 1:
                sound = {code, other[0]} == {200, 409}
            else:
                accepted = int(answer.get("accepted", 0)) + int(other[1].get("accepted", 0))
                sound = code == 200 and other[0] in (None, 200) and int(answer["accepted"]) + int(answer["duplicates"]) == size and (accepted == size or not accepted and (way == 0 or attempts or other[2] or not calm.is_set()))
            run.expect(sound, "P21", "own_answer", f"{source}, {size} events, way {way}: {code} {answer} and {other}")
            rounds.append((n, [0, size] if code == 200 else [size, 0]))
            if way == 3:
                run.expect(insist(name, source, rival)[0] == 409, "P19", "reuse_unnoticed", source)
            if way == 4:
                run.expect(insist(name, source + "-bad", events + [event("zz")])[0] == 400, "P18", "not_refused", source)
            if way == 5 and code == 200 and (read := run.call(run.pick(), "GET", "/v1/cells/{}?min_watermark_ms={}".format(cell_of(n), answer["commit_ms"]), timeout=3))[0] == 200:
                run.expect(int(read[1]["watermarks"][side(name)]) < int(answer["commit_ms"]) or int(read[1]["totals"]["ride_request"]) == size, "P7", "lost", f"{answer} {read[1]}")

    calm, helpers = threading.Event(), type(run.pool)(40)
    calm.set()
    threads = [run.spawn(write, name) for name in [E1] * 30 + [W2] * 10]
    sleep(12)
    calm.clear()
    for name in E2, W1, E1, E3:
        run.kill(name)
        sleep(4)
        run.start(name)
        sleep(6)
    with run.frozen(E2, W3):
        sleep(4)
    run.healthy()
    stop.set()
    for thread in threads:
        thread.join(30)
    sleep(3)
    for name, i in itertools.product((E3, W3), range(0, len(rounds), 1000)):
        run.call(name, "GET", "/healthz")
        cells = run.call(name, "POST", "/v1/cells:read", {"cells": [cell_of(n) for n, _ in rounds[i:i + 1000]]})[1]["cells"]
        for (n, want), c in zip(rounds[i:], cells):
            run.expect([int(c["totals"][k]) for k in ("driver_available", "ride_request")] == want, "P4", "beat_count", f"beat-{n} at {name}: {c['totals']}, not {want}")
    run.say(f"{len(rounds)} identities")
    run.finish()


# Areas of several pages.

@scenario(narrow=True)
def many_surges(run):
    """12,000 cells rest above 1.0. Every page, `top` and a mirror give exactly those, through a crash, a move, a rescale, a cap and a cut."""
    from twinsurge import Client, Error

    zones, stop, done = list(HOMES)[1:3], threading.Event(), collections.Counter()
    areas = [child(zone, 4) for zone in zones]
    riders = {child(area, *[n // 7**i % 7 for i in range(5)]): 1 + n % 3 for area in areas for n in range(6000)}
    events = [event(cell, actor=actor, time_ms=int(now()) - 301_000) for cell, count in riders.items() for actor in range(3 * count)]
    run.expect(send(run, E1, "surges", 0, events[:40_000])[0] == send(run, W1, "surges", 40_000, events[40_000:])[0] == 200, "P25", "refused", "the surges")
    want = {cell: 10 + count for cell, count in riders.items()}
    client = Client([node["url"] for node in run.known.values()], timeout=20)
    sleep(8)
    mirror = client.mirror(areas)

    def look(way):
        while not stop.wait(1.5):
            with contextlib.suppress(Error):
                answer = {"multipliers": mirror.surges()} if way == "mirror" else client.read_area(areas, top=50 * (way == "top"))
                if not answer.get("refused"):
                    got = {m["cell"]: round(m["multiplier"] * 10) for m in answer["multipliers"]}
                    right = dict(sorted(want.items(), key=lambda p: (-p[1], p[0]))[:50]) if way == "top" else want
                    run.expect(got == right, "P70", "surges_" + way, f"{len(got)} cells, not {len(right)}, such as {sorted(set(got.items()) ^ set(right.items()))[:3]}")
                    done[way] += 1

    threads = [run.spawn(look, way) for way in ("pages", "top", "mirror")]
    sleep(4)
    run.kill(E2, W1)
    sleep(6)
    run.start(E2, W1)
    run.do(f"zone move {zones[0]} --to {WEST}")
    run.do("cluster add --region west")
    run.do("cluster cut")
    sleep(8)
    run.do("cluster heal")
    run.do("cluster remove " + W2)
    zones_home(run)
    run.healthy()
    stop.set()
    for thread in threads:
        thread.join(30)
    run.expect(not any(thread.is_alive() for thread in threads), "P61", "read_hangs", "a read has outlasted its timeout")
    run.expect(len(done) == 3, "P49", "unexercised", str(done))
    commit = int(run.call(E1, "POST", "/v1/caps", {"max": 1.0, "areas": areas})[1]["commit_ms"])
    while mirror.watermark_ms < commit and now() < commit + 10_000:
        sleep(0.01)
    run.say(f"{dict(done)}; the mirror had the cap after {now() - commit:.0f} ms")
    run.expect(not mirror.surges() and not client.read_area(areas)["multipliers"], "P30", "cap", "surges are left after a cap of 1.0")
    client.close()
    run.finish()


# Beside the benchmark.

def lose_power(run, *names):
    """Unsynced writes are dropped or torn. The disks are slowed first, so that there are some."""
    for name in names:
        run.hook(name, sync_delay_ns=random.randrange(20, 200) * 10**6)
    sleep(0.7)
    run.signal(signal.SIGSTOP, *names)
    run.power_cut(*names)
    for name in names:
        lost = subprocess.check_output([run.top + "/powercut", run.known[name]["faults_file"], run.data(name)], text=True)
        run.say(f"{name}: {lost.strip()}")
        run.hook(name)


def await_reuse(run, names):
    """Holds the segments open until each node has given one of them a later segment's name."""
    held, reused, deadline = {}, set(), now() + 90_000
    with contextlib.ExitStack() as files:
        while set(names) - reused and now() < deadline:
            for name in names:
                for path in set(glob.glob(run.data(name) + "/log/*/*.wal")) - set(held):
                    with contextlib.suppress(OSError):
                        held[path] = name, files.enter_context(open(path, "rb"))
            for path, (name, file) in held.items():
                if (called := os.readlink(f"/proc/self/fd/{file.fileno()}")) != path and called.endswith(".wal"):
                    reused.add(name)
            sleep(0.5)
    run.expect(reused >= set(names), "P2", "unexercised", f"no segment was reused at {set(names) - reused}")


def build_powercut(run):
    subprocess.run(["go", "build", "-o", run.top + "/powercut", "./powercut"], cwd=os.path.dirname(os.path.abspath(__file__)), check=True)


@scenario(hooks=True, narrow=True, caps=True, prepare=build_powercut, flags=["--shards", "1", "--checkpoint-every", "5s"])
def power_cuts_on_reused_segments(run):
    """Once the logs write over old segments, a node, two, a region and both lose power and their unsynced writes."""
    with benched(run, 170, "--scale 0.05 --cells 20000 --reads 0.05 --fill 20s --shape sparse-ids"):
        await_reuse(run, EASTS + WESTS)
        for names in (E1, W2), EASTS, (W1, W3), EASTS + WESTS, WESTS, (E2, E3), EASTS + WESTS:
            lose_power(run, *names)
            run.start(*names)
            sleep(13)
        run.healthy()
    run.finish()


@scenario(narrow=True, caps=True, nodes=6, domains=3, flags=["--replace-after", "20s"])
def rush_while_a_domain_is_lost(run):
    """A domain of each region is dead, in a rush of reads, until it has been replaced. Then it returns."""
    lost = "east-1", "east-4", "west-2", "west-5"
    with benched(run, 80, "--scenario rush --scale 0.01 --fill 2m", steady="P73"), run.owe("P73", *ALL):
        sleep(5)
        run.kill(*lost)
        sleep(45)
        run.start(*lost)
        sleep(25)
    run.finish()


@scenario(narrow=True, caps=True)
def rescale_in_drain(run, shape="late"):
    """A cut under the benchmark's load (of :SHAPE). As it heals, each region gains a node and loses one, and a third crashes."""
    with benched(run, 100, "--scale 0.03 --reads 0.3 --fill 3m --shape {}{}".format(shape, " --products pool,xl --ping-life 20s" * ("--ping-life" in run.up))):
        run.do("cluster cut")
        sleep(40)
        with run.owe("P11", *[service for service in ALL if not service.startswith("fresh")]):
            run.do("cluster heal")
            for region, name in (EAST, E1), (WEST, W2):
                run.do("cluster add --region " + region)
                run.do("cluster remove " + name)
        run.kill(E2)
        sleep(3)
        run.start(E2)
    run.finish()


@scenario(narrow=True, caps=True)
def restart_under_overload(run, excess="reads"):
    """While the benchmark offers too many reads (or :events), a node restarts, and then a region. Events and prices still come first, and afterwards all is served again."""
    flags = f"--scenario overload --scale 0.01 --fill 20s --via http --excess-of {excess} --read-capacity 4000 --event-capacity 120000 --fault-for 40s"
    goodput = 0.85 / 2  # the benchmark's gate, of which a crash may cost 5 s in 10
    with benched(run, 60, flags, goodput=goodput), run.owe("P74", *[service for service in ALL if service.startswith(("acks", "prices"))]):
        sleep(22)
        for names in (E2, W1), EASTS:
            run.kill(*names)
            run.start(*names)
            sleep(14)
    run.finish()
