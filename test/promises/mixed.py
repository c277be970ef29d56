"""Several kinds of ordinary trouble at once. With :busy, the benchmark's load turns the standbys passive by the defaults."""

import collections
import contextlib
import http.client
import itertools
import json
import random
import socket
from time import sleep

from loaded import benched, build_powercut, lose_power
from rig import ALL, CAPPED, EAST, HOMES, HOT, REGIONS, WEST, child, now, side, twin
from scenarios import (
    E1,
    E2,
    EASTS,
    W1,
    WESTS,
    earlier_release,
    event,
    scenario,
    terminate,
    upgrade,
)

BUSY = "--scale 0.05 --cells 20000 --reads 0.05 --fill 20s"


def load(run, how, seconds):
    return benched(run, seconds, BUSY) if how == "busy" else contextlib.nullcontext()


def await_passive(run, region):
    """Waits up to 45 s for most of a region's ranges to have a passive standby."""
    for _ in range(45):
        states = collections.Counter(copy["state"] for r in (run.status(region) or {}).get("ranges", ()) for copy in r["copies"])
        if states["passive"] > run.ranges / 2:
            break
        sleep(1)
    run.say(f"the copies in {region}: {dict(states)}")
    run.expect(states["passive"], "P49", "unexercised", "no standby is passive: give :busy, or FLAGS='--passive-standby-from 0'")


def publisher(run, region):
    """A node of the region that prices a capped cell."""
    return random.choice([p.owner_node for cell in CAPPED for p in run.prices[cell][-1:] if p.owner == region])


def lift_all(run):
    for note in list(run.caps.values()):
        if not note["lifted"]:
            run.lift(run.pick(), note)


@scenario(narrow=True)
def cap_in_failover(run, how=""):
    """A publisher with passive standbys is killed or frozen, and a cap is set before another has its cells. It returns on its own disk, an empty or an old one."""
    with load(run, how, 110):
        for region, fault in (EAST, "kill"), (WEST, "freeze"), (EAST, "old"), (WEST, "empty"):
            await_passive(run, region)
            name = publisher(run, region)
            if fault == "old":
                with run.frozen(name):
                    run.copy(name, "old")
                sleep(17)
            with run.owe("P28", *ALL), run.frozen(name) if fault == "freeze" else contextlib.nullcontext():
                if fault != "freeze":
                    run.kill(name)
                for taker, most in (region, 1.2), (twin(region), 1.0):
                    run.cap(run.pick(taker, but=name), most)
                    sleep(3.5)
            if fault == "old":
                run.put_back(name, "old")
            if fault == "empty":
                run.wipe(name)
            with run.owe("P46", *ALL):
                if fault != "freeze":
                    run.start(name)
                lift_all(run)
                run.healthy()
    run.finish()


@scenario(narrow=True, caps=True, hooks=True, prepare=build_powercut, also_witness=True)
def several_at_once(run, how=""):
    """An old disk beside a pause, an empty disk beside a cut, a standby that dies as it wakes, and power cuts in a drain and of both regions."""
    with load(run, how, 120):
        await_passive(run, EAST)
        if run.witness:
            run.excuse("price_jump")
        with run.frozen(E1, W1):
            run.copy(E1, "old")
            sleep(3)
        sleep(16)
        run.kill(E1)
        run.put_back(E1, "old")
        with run.frozen("west-2"):
            run.start(E1)
            sleep(4)
        run.healthy()
        run.do("cluster cut")
        run.kill("west-3", E2)
        run.wipe("west-3")
        sleep(2)
        run.start("west-3", E2)
        sleep(15)
        run.do("cluster heal")
        lose_power(run, *EASTS)
        run.start(*EASTS)
        run.healthy()
        await_passive(run, WEST)
        run.kill(W1)
        sleep(1.5)
        run.kill("west-2")
        run.start(W1, "west-2")
        terminate(run, [E2])
        run.start(E2)
        sleep(8)
        lose_power(run, *EASTS, *WESTS)
        run.start(*EASTS, *WESTS)
        run.healthy()
        sleep(10 * bool(run.witness))
    run.finish()


@scenario(hooks=True, load=False, prepare=build_powercut)
def idle_power_cuts(run):
    """Idle regions lose power, and return with clocks that are behind. Nothing is acknowledged behind a watermark that was given, and none that the twin had goes back."""
    run.excuse("clocks_partial")
    for number, (names, behind, cut) in enumerate(((EASTS, 0, False), (WESTS, 1.8, False), (EASTS, 1.8, True), (EASTS + WESTS, 1.8, False), (WESTS, 8, False), (EASTS + WESTS, 0, False))):
        sleep(6)
        if cut:
            run.do("cluster cut")
            sleep(3)
        began = now()
        confirmed = {region: run.crossed(region) for region in REGIONS}
        receipted = {region: run.receipted(region) for region in REGIONS}  # a dormant log goes by the twin's last receipt, which a cut may stop
        lose_power(run, *names)
        run.clocks(names, -behind)
        run.start(*names)
        if cut:
            sleep(4)
            run.do("cluster heal")
        for region in {side(name) for name in names}:
            for source in range(12):
                run.insist(region, batch := run.batch(f"idle-{region}-{number}-{source}", hot=False))
                _, commit, _, _, accepted, *_ = batch.acks[0]
                given = max(marks[region] for _, _, t1, _, _, marks, _, _ in run.reads[:] if t1 < batch.sent)
                run.expect(commit > given, "P7", "ack_behind_watermark", f"{region} acknowledged {accepted} at {commit}, after a watermark of {given}")
        run.clocks(names, 0)
        run.healthy()
        for region in REGIONS:
            fall, name, t0 = max(((receipted if cut and side(name) == region else confirmed)[region] - marks[region], name, t0)
                                 for name, t0, _, _, _, marks, _, _ in run.reads[:] if t0 > began + 1000)
            run.say(f"the lowest watermark of {region} since is {-fall:+d} ms from what its twin had given, at {name}")
            run.expect(fall <= 0, "P7", "watermark_fell", f"{region}'s by {fall} ms at {name}, at {(t0 - run.began) / 1000:.1f}")
    for region in REGIONS:
        run.sending[region].set()
    run.finish()


@scenario(caps=True)
def changes_in_trouble(run):
    """A cut refuses every change. A zone is given another home while nodes crash, and changes outlast a power cut that follows at once."""
    zone = next(iter(HOMES))
    changes = ("PUT", "/v1/signals/late", {"keep": ["count"]}), ("POST", "/v1/products", {"name": "late"}), ("PATCH", "/v1/settings", {"settings": {"zone-home": zone + "=west"}})

    def make(method, path, body):
        run.expect(any(run.call(run.pick(), method, path, body)[0] == 200 or sleep(1) for _ in range(20)), "P77", "change_refused", f"{path}: {run.refusals[-1:]}")

    def priced_by(region):
        run.healthy()
        cell = child(zone, 1, 0, 0, 0, 0, 0)
        assert cell in HOT
        run.expect(any(run.prices[cell][-1].owner == region or sleep(1) for _ in range(30)), "P77", "not_home", run.show(run.prices[cell][-1]))

    run.do("cluster cut")
    for name in E1, W1:
        for change in changes:
            code, answer, t0, t1 = run.call(name, *change)
            run.expect(code == 503 and answer["reason"] == "unavailable" and t1 - t0 < 5000, "P77", "changed_in_cut", f"{name}, {change}: {code} {answer} after {t1 - t0:.0f} ms")
    run.kill(E2)
    run.do("cluster heal")
    for change in changes:
        make(*change)
    run.power_cut(*EASTS, *WESTS)
    run.start(*EASTS, *WESTS)
    priced_by(WEST)
    for name in run.nodes():
        for part in "signals", "products":
            run.expect("late" in [item["name"] for item in run.call(name, "GET", "/v1/" + part)[1].get(part, ())], "P77", "change_lost", f"{name} lacks one of its {part}")
    with run.owe("P77", *ALL):
        make("PATCH", "/v1/settings", {"settings": {"zone-home": zone + "=east"}})
        run.kill(W1)
        run.wipe(W1)
        run.start(W1)
        priced_by(EAST)
    run.finish()


@scenario(narrow=True, caps=True, prepare=earlier_release)
def upgrade_when_busy(run):
    """The upgrade, while the earlier release's benchmark sends enough to turn the standbys passive. Then a node of each region crashes."""
    with benched(run, 90, "--scale 0.05 --cells 20000 --fill 1m"):
        sleep(16)  # every range saves a checkpoint
        upgrade(run, finish=False)
        await_passive(run, EAST)
        run.kill(E1, W1)
        sleep(5)
        run.start(E1, W1)
    run.finish()


def read_answer(stream):
    """The status and body of the next final answer on a connection."""
    code = 100
    while code == 100:
        code, headers = int(stream.readline().split()[1]), http.client.parse_headers(stream)
    if headers["Transfer-Encoding"] != "chunked":
        return code, json.loads(stream.read(int(headers.get("Content-Length", -1))))
    body = b""
    while size := int(stream.readline(), 16):
        body += stream.read(size + 2)[:-2]
    stream.readline()
    return code, json.loads(body)


@scenario()
def http_framings(run):
    """A bad write, a good one, its resend and a read share a connection: sized or chunked, in turn or pipelined, whole or in pieces. Each gets its own answer."""
    ways = itertools.product((1, 40, 3000), (False, True), ("", "Expect: 100-continue\r\n", "content-type: application/json; charset=utf-8\r\n"), (False, True), (False, True))
    for number, way in enumerate(ways):
        size, chunked, header, pipelined, in_pieces = way
        cell = child("8329a1fffffffff", 2, 0, 0, number // 49, number // 7 % 7, number % 7)
        events, requests = [event(cell, actor=n) for n in range(size)], []
        for some in events + [event("zz")], events, events:
            body = json.dumps({"batches": [{"source": f"framing-{number}", "first_seq": 0, "events": some}]})
            chunks = "".join(f"{len(part):x}\r\n{part}\r\n" for part in (body[:33], body[33:], ""))
            framed = "Transfer-Encoding: chunked\r\n\r\n" + chunks if chunked else f"Content-Length: {len(body)}\r\n\r\n{body}"
            requests.append(f"POST /v1/events HTTP/1.1\r\nHost: localhost\r\n{header}{framed}")
        requests.append(f"GET /v1/cells/{cell}/multiplier HTTP/1.1\r\nHost: localhost\r\n\r\n")
        requests.append(f"GET /v1/cells/{cell}?min_watermark_ms={now() + 400:.0f} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
        host, port = run.known[name := run.pick()]["url"][7:].split(":")
        with socket.create_connection((host, int(port)), 15) as connection, connection.makefile("rb") as stream:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            answers = []
            for together in [requests] if pipelined else [[request] for request in requests]:
                data = "".join(together).encode()
                for start, end in itertools.pairwise([0, *sorted([9, *random.sample(range(len(data)), 5)] * in_pieces), len(data)]):
                    connection.sendall(data[start:end])
                    sleep(0.005)
                answers += [read_answer(stream) for _ in together]
        if run.expect([code for code, _ in answers] == [400, 200, 200, 200, 200], "P25", "own_answer", f"{way}: {answers}"):
            _, first, again, price, read = (body for _, body in answers)
            counts = [size] if int(read["watermarks"][side(name)]) >= int(first["commit_ms"]) else range(size + 1)
            sound = int(first["accepted"]) == int(again["duplicates"]) == size and price["cell"] == cell and int(read["totals"]["ride_request"]) in counts
            run.expect(sound, "P25", "own_answer", f"{way}: {answers}")
    run.finish()
