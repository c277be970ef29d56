"""Identities under faults: in logs that are added meanwhile, and with a digest for each event."""

import itertools
import random
import threading
from time import sleep
from typing import Any

from loaded import build_powercut, lose_power
from mixed import load
from reports import metric
from rig import ALL, EAST, KINDS, REGIONS, SERVED, Batch, Run, Stuck, child, now, twin
from scenarios import (
    E1,
    E2,
    E3,
    EASTS,
    W1,
    W2,
    W3,
    WESTS,
    earlier_release,
    event,
    scenario,
    upgrade,
)

RETRYABLE = 0, 429, 503


class TaggedSenders:
    """Starts sources under each spread tag as soon as any node gives it, also in the region that may not know it yet."""

    def __init__(self, run: Run) -> None:
        self.run = run
        self.tags: set[str] = set()
        self.services: list[str] = []  # for `Run.owe`: the acks of each source
        run.spawn(self.follow_tags)

    def follow_tags(self) -> None:
        while not self.run.ended.wait(0.05):
            _, routes, *_ = self.run.call(self.run.pick(), "GET", "/v1/routes", timeout=0.5)
            for tag in {region["spread_tag"] for region in routes.get("regions", ())} - self.tags - {""}:
                self.tags.add(tag)
                self.run.say("new sources take the tag " + tag)
                for region in REGIONS * 2:
                    self.run.spawn(self.send, region, f"{random.getrandbits(48):x}{tag}")

    def send(self, region: str, source: str) -> None:
        run = self.run
        sent: list[Batch] = []
        self.services.append(service := "acks_of " + source)
        while not run.ended.wait(random.uniform(0.4, 0.8) * bool(sent)) and run.sending[region].is_set():
            sent.append(run.batch(source, sent[-1].seq + len(sent[-1].events) if sent else 0))
            if len(sent) < 4 or random.random() < 0.3:
                run.later(twin(region), sent[-1])
            first = run.pick(region)
            for node in first, run.pick(region, but=first):
                code = run.post(node, sent[-1], timeout=1.5)
                run.expect(code in (200, *RETRYABLE), "P78", "tag_refused", f"{node} answers {code} to {source}")
                if code == 200:
                    run.good[service].append(now())
                    break
            if random.random() < 0.3:
                start = random.randrange(len(sent))
                run.later(None, *sent[start:start + random.randint(1, 3)])


def await_logs(run: Run, total: int) -> None:
    deadline = now() + 60_000
    while (counts := {node: len((run.status(node) or {}).get("shards", ())) for node in run.nodes()}) != dict.fromkeys(counts, total):
        if now() > deadline:
            raise Stuck(f"the nodes list {counts} logs, not {total}: {run.problems()}")
        sleep(0.5)
    run.healthy()
    run.step(f"every node lists {total} logs")


def use_every_log(run: Run, total: int) -> None:
    """New sources are sent to both regions at once, and every log must take some of them."""
    def accepted() -> list[float]:
        series = [pair for node in run.nodes() for pair in metric(run, node, "shard_events_accepted_total")]
        return [sum(value for labels, value in series if int(labels["shard"]) == shard) for shard in range(total)]

    before = accepted()
    tag = run.call(run.pick(), "GET", "/v1/routes")[1]["regions"][0]["spread_tag"]
    batches = [run.batch(f"every-{number}{tag}", hot=False) for number in range(20 * total)]
    run.later(twin(EAST), *batches)
    run.insist(EAST, *batches)
    sleep(3)
    after = accepted()
    run.expect(all(new > old for old, new in zip(before, after)), "P78", "log_unused", f"the logs had accepted {before}, and then {after}")


@scenario(caps=True, narrow=True, hooks=True, prepare=build_powercut, flags=["--shards", "2"], also_witness=True)
def add_logs(run: Run, how: str = "") -> None:
    """Logs are added in calm, beside crashes and an old disk, into a cut, and into a power cut of both regions. Tagged sources resend everywhere."""
    senders = TaggedSenders(run)
    with load(run, how, 100):
        with run.frozen(W3):
            run.copy(W3, "old")
        with run.owe("P78", *ALL):
            run.do("settings set --total-shards 3")
            await_logs(run, 3)
        with run.owe("P28", *SERVED, *senders.services):
            run.do("settings set --total-shards 5")
            run.kill(E1, W3)
            sleep(6)
            run.put_back(W3, "old")
            run.wipe(E1)
            run.start(E1, W3)
            await_logs(run, 5)
        with run.owe("P9", *SERVED, *senders.services):
            run.do("settings set --total-shards 8")
            sleep(random.uniform(0, 2))
            run.do("cluster cut")
            sleep(6)
            run.kill(E2, W1)
            sleep(4)
            run.start(E2, W1)
            sleep(6)
            run.do("cluster heal")
            await_logs(run, 8)
        if run.witness:
            run.excuse("price_jump")
        run.do("settings set --total-shards 11")
        sleep(random.uniform(0, 1.5))
        lose_power(run, *EASTS, *WESTS)
        run.start(*EASTS, *WESTS)
        await_logs(run, 11)
        sleep(10 * bool(run.witness))
        with run.owe("P11", *ALL, *senders.services):
            run.do("cluster add --region east")
            run.do("cluster remove " + E3)
        use_every_log(run, 11)
    for region in REGIONS:
        run.resend(region)
    run.finish()


@scenario(caps=True, prepare=earlier_release, flags=["--shards", "2"])
def upgrade_then_add_logs(run: Run) -> None:
    """The upgrade, and then added logs, an empty disk, a rescale and a power cut of both regions. All is resent."""
    upgrade(run, finish=False)
    TaggedSenders(run)
    with run.owe("P78", *SERVED):
        run.do("settings set --total-shards 5")
        run.kill(W2)
        run.wipe(W2)
        run.start(W2)
        await_logs(run, 5)
        run.do("cluster add --region east")
        run.do("cluster remove " + E3)
    run.power_cut(*run.nodes())
    run.start(*run.nodes())
    await_logs(run, 5)
    use_every_log(run, 5)
    for region in REGIONS:
        run.resend(region)
    run.finish()


@scenario(caps=True, witness=True, flags=["--shards", "2"])
def add_logs_and_lose_region(run: Run) -> None:
    """West dies for good while logs are being added. East prices its zones on the witness's word, west is rebuilt, and all is resent."""
    TaggedSenders(run)
    run.do("settings set --total-shards 4")
    await_logs(run, 4)
    sleep(5)
    run.do("settings set --total-shards 8")
    sleep(random.uniform(0.5, 2.5))
    run.excuse("price_jump")
    with run.owe("P38", "prices west", gap=10), run.owe("P42", "acks east", "reads east", "prices east"):
        run.kill(*WESTS)
        sleep(13)
    run.forgive("west", run.crossed("west"))
    run.wipe(*WESTS)
    run.start(*WESTS)
    run.do("region rebuild west --timeout 150s")
    await_logs(run, 8)
    use_every_log(run, 8)
    run.resend("west")
    sleep(10)
    run.finish()


@scenario(narrow=True, hooks=True, prepare=build_powercut)
def digest_each(run: Run) -> None:
    """Parts of batches with `digest_each` are resent, as they were and with one field changed, through crashes, a cut, a power cut and a rescale."""
    stop = threading.Event()
    numbers = itertools.count()
    stored: list[tuple[int, str, list[dict[str, Any]]]] = []
    reuses: list[int] = []

    def post(region: str, number: int, seq: int, events: list[dict[str, Any]], each: bool = True) -> int:
        batch = {"source": f"digest-{number}", "first_seq": seq, "events": events, "digest_each": each}
        return int(run.call(run.pick(region), "POST", "/v1/events", {"batches": [batch]}, 3)[0])

    def reuse(region: str, number: int, events: list[dict[str, Any]]) -> None:
        start, end = sorted(random.sample(range(len(events) + 1), 2))
        part = [dict(e) for e in events[start:end]]
        changed = random.choice(part)
        changed.update(random.choice(({"kind": KINDS[0]}, {"actor": 99}, {"time_ms": changed["time_ms"] + 1})))
        reuses.append(code := post(region, number, start, part, each=random.random() < 0.5))
        run.expect(code in (409, *RETRYABLE), "P79", "reuse_unnoticed", f"{region} answers {code} to digest-{number}, seqs {start} to {end}, with {changed}")

    def write(region: str) -> None:
        while not stop.wait(0.2):
            number = next(numbers)
            cell = child("8329a1fffffffff", 2, *[number // 7**i % 7 for i in range(5)])
            events = [event(cell, actor=actor, time_ms=int(now()) - random.randrange(50_000)) for actor in range(12)]
            while (code := post(region, number, 0, events)) in RETRYABLE and not run.ended.wait(0.2):
                pass
            run.expect(code == 200, "P21", "resend_refused", f"digest-{number}: {code}")
            stored.append((number, region, events))
            for number, origin, events in stored[-1], random.choice(stored):
                reuse(origin, number, events)
                start, end = sorted(random.sample(range(13), 2))
                code = post(random.choice(REGIONS), number, start, events[start:end], each=random.random() < 0.5)
                run.expect(code in (200, *RETRYABLE), "P21", "resend_refused", f"digest-{number}, seqs {start} to {end}: {code}")

    writers = [run.spawn(write, region) for region in REGIONS * 2]
    sleep(5)
    run.kill(E1, W2)
    run.wipe(W2)
    sleep(3)
    run.start(E1, W2)
    run.healthy()
    run.do("cluster cut")
    run.kill(E2, W1)
    run.start(E2, W1)
    sleep(12)
    run.do("cluster heal")
    sleep(3)
    lose_power(run, *EASTS, *WESTS)
    run.start(*EASTS, *WESTS)
    run.healthy()
    run.do("cluster add --region east")
    run.do("cluster remove " + E3)
    stop.set()
    for writer in writers:
        writer.join(30)
    sleep(3)
    run.step("reuse each identity in the region that merged it")
    list(run.pool.map(lambda batch: reuse(twin(batch[1]), batch[0], batch[2]), stored))
    for region, start in itertools.product(REGIONS, range(0, len(stored), 1000)):
        run.expect(not int(run.status(region)["identity_clashes"]), "P19", "false_clash", region)
        cells = [events[0]["cell"] for _, _, events in stored[start:start + 1000]]
        run.call(node := run.pick(region), "GET", "/healthz")
        for cell in run.call(node, "POST", "/v1/cells:read", {"cells": cells})[1]["cells"]:
            run.expect((cell["totals"]["ride_request"], cell["totals"]["driver_available"]) == ("12", "0"), "P4", "digest_count", f"{cell['cell']} at {node}: {cell['totals']}")
    run.say(f"{len(stored)} batches; of {len(reuses)} reuses, {reuses.count(409)} were refused as such")
    run.finish()
