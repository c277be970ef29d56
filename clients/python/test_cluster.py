"""Tests against a running cluster, which they break. "go test ./test -run Python" starts one for them.

TWINSURGE_BINARY is the program, and TWINSURGE_DIR the cluster's directory. East must own CELL's zone, and xl be a product.
With TWINSURGE_STREAMS=true the clients use streams.
"""

import contextlib
import importlib.util
import itertools
import json
import multiprocessing
import os
import pathlib
import re
import signal
import subprocess
import sys
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from twinsurge import Client, Error, Producer

CELL, PRICED, OTHER, SPARE = "892a100d203ffff", "892a100d207ffff", "892a100d20bffff", "892a100d20fffff"
NAME = "0123456789abcdef"
PATIENCE = 180
STREAMS = os.environ.get("TWINSURGE_STREAMS") == "true"


def command(*args):
    line = [os.environ["TWINSURGE_BINARY"], *args, "--dir", os.environ["TWINSURGE_DIR"]]
    return subprocess.run(line, check=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True).stdout


def nodes(region):
    return [node for node in json.loads(command("cluster", "status", "--json"))["nodes"] if node["region"] == region]


def request(cell, actor):
    return {"time_ms": int(time.time() * 1000), "cell": cell, "kind": "RIDE_REQUEST", "actor": actor}


def stamp(multiplier):
    return multiplier["epoch"], multiplier["version"]


def shape(answer):
    if isinstance(answer, dict):
        return {name: shape(value) for name, value in answer.items()}
    return list(map(shape, answer)) if isinstance(answer, list) else isinstance(answer, str)


@contextlib.contextmanager
def frozen(some):
    for node in some:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for node in some:
            os.kill(node["pid"], signal.SIGCONT)


class ClusterTest(unittest.TestCase):
    def setUp(self):
        command("cluster", "heal")
        command("status", "--wait", "--timeout", f"{PATIENCE}s")

    def connect(self, region, **options):
        client = Client(nodes(region)[0]["url"], **{"timeout": PATIENCE, "streams": STREAMS, **options})
        self.addCleanup(client.close)
        return client

    def test_a_signal_and_a_product_are_declared_and_counted(self):
        cell, east = "892a100d2b7ffff", self.connect("east")
        self.assertIn(east.declare_signal("drift", ["sum", "last"]), east.signals())
        self.assertIn(east.add_product("007"), east.products())
        self.assertEqual(east.update_settings({"history": "20m"}), east.settings())
        self.assertEqual(east.settings()["history"], "20m0s")
        now = int(time.time() * 1000)
        ack = east.send("drifts", 0, [{"time_ms": now, "cell": cell, "product": "007", "signal": "drift", "actor": 1, "value": v} for v in (-7, -2)])
        read = self.connect("west").cell(cell, product="007", min_watermark_ms=ack)
        self.assertEqual(read["windows"][2]["signals"], {"drift": {"sum": -9, "last": -2}})
        self.assertEqual(read["signal_totals"]["drift"]["totals"], {"count": 2, "sum": -9})
        with self.assertRaisesRegex(Error, "conflict"):
            east.declare_signal("drift", "count")

    def test_a_product_has_its_own_windows_and_price(self):
        cell, west = "892a100d21bffff", self.connect("west")
        cap = west.set_cap(1.5, areas=[cell], product="xl")
        self.addCleanup(west.lift_cap, cap["id"])
        ack = west.send("vans", 0, [{**request(cell, actor), "product": "xl"} for actor in range(6)])
        riders = [west.cell(cell, product=product, min_watermark_ms=ack)["windows"][2]["riders"] for product in ("xl", "")]
        self.assertEqual(riders, [6, 0])
        while (given := west.multiplier(cell, product="xl"))["multiplier"] != 1.5:
            time.sleep(0.1)
        self.assertEqual(west.multiplier(cell)["multiplier"], 1)
        self.assertEqual(west.multiplier_at(cell, given["published_ms"], product="xl")["version"], given["version"])
        self.assertEqual({p["product"] for p in west.history(cell, product="xl")["publications"]}, {"xl"})
        for read in (lambda: west.multiplier(cell, product="lux"), lambda: next(west.watch(product="lux"))):
            with self.assertRaisesRegex(Error, "not declared"):
                read()

    @unittest.skipUnless(importlib.util.find_spec("numpy") or os.environ.get("TWINSURGE_TEST_SKIP_NOTHING"), "it needs NumPy")
    def test_numpy_values_count_as_pythons_own(self) -> None:
        import numpy as np

        cell, east = "892a100d67bffff", self.connect("east")
        index, now = np.uint64(int(cell, 16)), np.int64(time.time() * 1000)
        producer = Producer(east, source=np.str_("arrays"), first_seq=np.uint8(255), batch_events=1)
        for place in ({"lat": np.float32(40.758), "lng": np.float64(-73.9855)}, {"cell": np.str_(cell)}, {"cell": index}):
            producer.produce(time_ms=now, kind=np.str_("TRIP_COMPLETED"), actor=np.uint64(2**64 - 1), fare_cents=np.int32(700), **place)
        ack = np.int64(producer.flush())
        for cells in (np.array([cell] * 2), np.array([cell] * 2, dtype=object), np.array([cell] * 2, dtype="S"), np.array([index] * 2)):
            self.assertEqual([read["totals"]["fare_cents"] for read in east.cells(cells, min_watermark_ms=ack)], [2100, 2100])
        self.assertEqual(east.multiplier(index)["cell"], cell)
        self.assertEqual(east.multiplier_at(np.str_(cell), ack)["cell"], cell)
        cap = east.set_cap(np.float32(1.5), areas=np.array([index]), until_ms=now + 600_000)
        east.lift_cap(cap["id"])
        self.assertEqual((cap["max"], cap["areas"]), (1.5, [cell]))
        actors = (np.float32(1.5), np.float64("nan"), float(2**60), np.float64(2**53), np.float32(2**24 + 1))
        for bad in ({"time_ms": np.datetime64(int(now), "ns")}, {"lat": 10**400}, *({"actor": actor} for actor in actors)):
            with self.subTest(bad), self.assertRaisesRegex(Error, "invalid"):
                east.send("arrays/bad", 0, [{**request(cell, 1), **bad}])

    def test_an_address_that_lacks_the_regions_path_refuses_no_event(self) -> None:
        east = self.connect("east")
        east._nodes["east"] = [east._new_entrance(nodes("east")[0]["url"] + "/elsewhere")]
        self.assertEqual(east.send("astray", 0, [request("892a100d673ffff", 1)]).accepted, 1)

    def test_a_watch_replaces_an_old_surge_with_a_read(self) -> None:
        cell, east = "892a100d213ffff", self.connect("east")
        read = east.multiplier(cell)
        self.assertEqual(east.multiplier_at(cell, read["as_of_ms"])["multiplier"], read["multiplier"])
        held_up = {**read, "multiplier": 9.9, "published_ms": int(time.time() * 1000) - 1100}
        with mock.patch("twinsurge._nodes.Node.stream", return_value=itertools.chain([held_up], itertools.repeat(None))):
            self.assertEqual(next(east.watch())["multiplier"], read["multiplier"])

    def test_a_page_that_waited_for_a_later_one_is_partial(self):
        client = self.connect("east")
        ask, pages = client._ask, []

        def hold_the_second(*args, **named):
            time.sleep(2.1 if pages else 0)
            pages.append(ask(*args, **named))
            return pages[-1]

        client._ask = hold_the_second
        self.assertTrue(client.cells([CELL] * 1001)[0]["partial"])

    def test_an_area_is_read_and_mirrored(self) -> None:
        centre, cell, quiet, circle = (48.8584, 2.2945), "891fb46741bffff", "891fb467413ffff", "48.8584,2.2945,1km"
        east, west = self.connect("east"), self.connect("west", pinned=True)

        def limit(most):
            self.addCleanup(east.lift_cap, east.set_cap(most, areas=[cell])["id"])

        def until(mirror, multiplier):
            while True:
                with contextlib.suppress(Error):
                    if (given := mirror.multiplier(cell))["multiplier"] == multiplier:
                        return given
                time.sleep(0.05)

        limit(1.5)
        east.send("tourists", 0, [request(cell, actor) for actor in range(50)])
        while (read := west.multiplier(centre))["multiplier"] != 1.5:
            time.sleep(0.1)
        self.assertEqual([(m["cell"], m["multiplier"]) for m in west.read_area([circle, quiet], top=1, above=1.4)["multipliers"]], [(cell, 1.5)])
        listed = west.area_cells([circle, quiet])
        self.assertEqual([(c["cell"], c["windows"][0]["riders"], c["window_end_ms"]) for c in listed["cells"]], [(cell, 50, listed["window_end_ms"])])
        mirror, lenient = west.mirror(circle), west.mirror(circle, allow_partial=True)
        mirrored = until(mirror, 1.5)
        same = mirrored.keys() - {"watermark_ms", "partial"}
        self.assertEqual({name: mirrored[name] for name in same}, {name: read[name] for name in same})
        self.assertEqual(lenient.multiplier(quiet)["multiplier"], 1)
        for bad in (lambda: mirror.multiplier(CELL), lambda: west.mirror("48,2,5mi"), lambda: west.read_area([])):
            with self.assertRaisesRegex(Error, "invalid"):
                bad()

        with mock.patch("twinsurge._nodes.Node.stream", side_effect=Error("unavailable", "it is down")), mock.patch.object(mirror, "_patience", -1):
            with mock.patch("twinsurge._mirror._FIRST_PATIENCE", -1), self.assertRaisesRegex(Error, "2 s old"):
                while mirror.surges():
                    time.sleep(0.05)
            limit(1)
            while east.multiplier(cell)["multiplier"] != 1:
                time.sleep(0.1)
        self.assertGreater(stamp(until(mirror, 1)), stamp(read))  # the surge ended while it had no stream

    def test_the_history_has_what_the_other_region_published(self):
        cell, east, west = "892a100d217ffff", self.connect("east"), self.connect("west")
        east.send("historian", 0, [request(cell, actor) for actor in range(3)])
        while (given := east.multiplier(cell))["multiplier"] == 1:
            time.sleep(0.1)
        past = west.multiplier_at(cell, given["published_ms"])
        self.assertEqual((stamp(past), past["multiplier"]), (stamp(given), given["multiplier"]))
        self.assertIn(past, west.history(cell)["publications"])

    def test_a_node_that_waits_for_a_final_answer_is_not_taken_for_silent(self):
        east = self.connect("east", pinned=True, timeout=0.5, patience=1)
        self.assertEqual(east.multiplier_at("892a100d277ffff", int(time.time() * 1000))["multiplier"], 1)

    def test_a_thousand_areas_fit_a_read_a_mirror_and_a_watch(self):
        cell, east = "892a100d2c7ffff", self.connect("east")
        areas = [cell] + [f"{40.7 + i / 7e4},{-73.9 - i / 7e4}" for i in range(999)]
        east.read_area(areas)
        east.mirror(areas).close()
        with self.assertRaisesRegex(Error, "^too_large: area"):
            next(east.watch(area=areas + [cell]))

    @unittest.skipUnless(STREAMS, "only streams are shared")
    def test_a_request_that_ends_a_stream_costs_no_other_its_events(self):
        client = self.connect("east")
        huge = [{**request(SPARE, 0), "product": "x" * (17 << 20)}]
        with ThreadPoolExecutor(1) as pool:
            refusals = pool.submit(lambda: [self.assertRaisesRegex(Error, "^too_large", client.send, "huge", 0, huge) for _ in range(10)])
            while not refusals.done():
                client.send(uuid.uuid4().hex, 0, [request("892a100d2cbffff", 0)])
            refusals.result()

    @unittest.skipUnless(STREAMS, "it compares streams with JSON")
    def test_streams_give_what_json_does(self):
        cell, streaming, plain = "892a100d213ffff", self.connect("east"), self.connect("east", streams=False)
        with mock.patch("twinsurge._nodes.Node._exchange", side_effect=AssertionError("it used HTTP")), mock.patch.object(streaming, "_refresh_routes"):
            ack = streaming.send("streamer", 0, [request(cell, 0)])
            answers = streaming.cell(cell, min_watermark_ms=ack), streaming.multiplier(cell)
        self.assertEqual((ack.accepted, answers[0]["totals"]["ride_request"]), (1, 1))
        self.assertEqual(shape(list(answers)), shape([plain.cell(cell), plain.multiplier(cell)]))

    @unittest.skipUnless(STREAMS, "only streams are shared")
    def test_streams_let_threads_wait_for_a_frozen_node_side_by_side(self):
        client, threads, dialling = self.connect("east", pinned=True), 4, []

        def frozen_link(*_):
            dialling.append(1)
            self.eventually(lambda: len(dialling) >= threads)
            raise Error("forbidden", "all have dialled")

        client._nodes["east"] = client._nodes["east"][:1]
        with mock.patch("twinsurge._streams._Link", frozen_link), mock.patch.object(client, "_refresh_routes"), ThreadPoolExecutor(threads) as pool:
            reasons = list(pool.map(lambda _: attempt(lambda: client.cell(CELL), "forbidden"), range(threads)))
        self.assertEqual(reasons, ["forbidden"] * threads)

    def test_caps_and_the_policy_are_shared_by_the_regions(self):
        east, west = self.connect("east"), self.connect("west")
        cap = east.set_cap(1.5, areas=[OTHER], reason="911", id="0000000000000123")
        self.assertEqual((cap["id"], cap["reason"], east.caps()), ("0000000000000123", "911", [cap]))
        self.assertGreater(west.lift_cap(cap["id"]), 0)
        self.assertEqual((west.caps(), west.caps(all=True)[0]["lifted_in"]), ([], "west"))

        before = east.policy()["version"]
        version = east.put_policy(before, [{"areas": [OTHER], "max": 3.0}])["version"]
        with self.assertRaises(Error) as refused:
            east.put_policy(before, [])
        self.assertEqual(refused.exception.reason, "conflict")
        west.put_policy(version, [])
        self.assertEqual([len(policy["rules"]) for policy in west.policies()], [0, 1])
        earlier = west.policies()[1]
        self.assertEqual(west.policy_by_version(earlier["version"]), earlier)
        ended = west.caps(all=True)[0]
        self.assertEqual(west.caps_by_id(ended["id"]), [ended])

    def eventually(self, holds):
        deadline = time.monotonic() + PATIENCE
        while not holds():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)

    def assert_counted(self, cell, commit_ms, requests):
        for region in ("east", "west"):
            client = self.connect(region, pinned=True)
            self.eventually(lambda: client.cell(cell, min_watermark_ms=commit_ms)["watermark_ms"] >= commit_ms)
            reading = client.cell(cell, min_watermark_ms=commit_ms)
            self.assertEqual(reading["totals"]["ride_request"], requests)
        return reading

    def test_counts_once_while_its_only_seed_is_killed_and_its_region_freezes(self):
        client, seed = self.connect("east"), nodes("east")[0]["name"]
        sent, stop = [0] * 4, False

        def sender(i):
            with Producer(client, batch_events=20) as producer:
                while not stop:
                    producer.produce(**request(CELL, sent[i]))
                    sent[i] += 1
            return producer.flush()

        def flows():
            before = list(sent)
            self.eventually(lambda: all(now > then + 100 for now, then in zip(sent, before)))

        with ThreadPoolExecutor(len(sent)) as pool:
            senders = [pool.submit(sender, i) for i in range(len(sent))]
            try:
                flows()
                command("cluster", "kill", seed)
                flows()
                command("cluster", "start", seed)
                command("status", "--wait", "--timeout", f"{PATIENCE}s")
                with frozen(nodes("east")):
                    flows()
            finally:
                stop = True
        reading = self.assert_counted(CELL, max(s.result() for s in senders), sum(sent))
        self.assertGreater(reading["shards"]["west"]["ride_request"], 0)

    def test_a_batch_keeps_its_identities_after_a_timeout_and_is_dropped_after_a_refusal(self):
        producer = Producer(self.connect("east", pinned=True, timeout=1, patience=1))
        thawing = ("unavailable", "overloaded")  # its windows are behind for a while, and the timeout leaves no time to wait
        with frozen(nodes("east")):  # they will find the requests in their sockets
            producer.produce(**request(OTHER, 1))
            self.assertRaisesRegex(Error, "^unavailable", producer.flush)
        producer.produce(**request(OTHER, 2))
        self.eventually(lambda: attempt(producer.flush, passing=thawing))
        producer.produce(**{**request(OTHER, 3), "time_ms": 1})
        self.eventually(lambda: attempt(producer.flush, "too_old", passing=thawing) == "too_old")
        producer.produce(**request(OTHER, 4))
        self.eventually(lambda: attempt(producer.flush, passing=thawing))
        self.assert_counted(OTHER, producer.flush(), 3)

    def test_a_bad_event_is_given_by_index_and_field(self):
        events = [request(SPARE, i) for i in range(20_003)]  # more than one request's worth
        events[-1]["rider_id"] = events[-1].pop("actor")
        client = self.connect("east")
        with self.assertRaises(Error) as raised:
            client.send("misspelt", 0, events)
        error = raised.exception
        self.assertEqual((error.reason, error.index, error.field, error.event), ("invalid", 20_002, "rider_id", events[-1]))
        ack = client.send("misspelt", 0, events[:-1])
        self.assertEqual((ack.accepted, ack.duplicates), (2, 20_000))

    def test_with_added_shards_a_fresh_producer_spreads_its_events(self):
        cell, client = "892a100d2d7ffff", self.connect("east")
        running, events = Producer(client), [request(cell, 0), request(cell, 1)]
        running.produce(**events[0])
        command("settings", "set", "--total-shards", "5")
        deadline = time.monotonic() + PATIENCE
        while client.spread("a") == "a":
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.2)
            client._learn_routes()
        running.flush()
        fresh, named = Producer(client), Producer(client, source="named")
        for producer in running, fresh, named:
            producer.produce(**events[1])
        self.assertEqual([producer.flush().accepted for producer in (running, fresh, named)], [2, 1, 1])
        self.assertEqual(client.send(running.source, 0, events).duplicates, 2)
        self.assertRegex(fresh.source, "~5shards-")
        self.assertEqual(named.source, "named")

    def test_a_bad_event_costs_a_producer_only_that_event(self):
        cell, client = "892a100d223ffff", self.connect("east")
        events = [request(cell, actor) for actor in range(2000)]
        faults = {i: ("too_old", {"time_ms": 1 + i}) for i in range(0, 2000, 10)}
        faults |= {i: ("too_new", {"time_ms": 2**47 - i}) for i in range(5, 2000, 10)}
        odd = [{"actor": uuid.uuid4()}, {"kind": "TAXI"}, {"rider_id": 1}, {"time_ms": "noon"}, {"fare_cents": float("nan")}, {"cell": "\ud800"}]
        faults |= {101 + 300 * i: ("invalid", change) for i, change in enumerate(odd)}
        producer = Producer(client, batch_events=5000)
        for i, (_, change) in faults.items():
            events[i] |= change
        for event in events:
            producer.produce(**event)
        with mock.patch.object(client, "_ask", wraps=client._ask) as requests, self.assertRaises(Error) as raised:
            producer.flush()
        self.assertEqual([(e.index, e.reason, e.event) for e in raised.exception.refused], [(i, faults[i][0], events[i]) for i in sorted(faults)])
        self.assertLess(requests.call_count, len(faults) / 2)
        self.assert_counted(cell, producer.flush(), len(events) - len(faults))

    def test_a_backlog_at_the_limit_of_age_gets_ahead_of_it(self):
        client, oldest = self.connect("east"), 0

        def ageing(path, request, **_):
            nonlocal oldest
            oldest += 10
            events = request["batches"][0]["events"]
            if (time_ms := events[0]["time_ms"]) < oldest:
                raise Error("too_old", f"batches[0].events[0].time_ms: {time_ms} is more than 1m0.5s before now ({oldest + 60_500}): leave it out")
            return {"commit_ms": 1, "accepted": len(events), "duplicates": 0}

        producer = Producer(client, batch_events=5000)
        for time_ms in range(1000):
            producer.produce(time_ms=time_ms)
        with mock.patch.object(client, "_ask", ageing), self.assertRaises(Error) as raised:
            producer.flush()
        self.assertEqual(len(raised.exception.refused) + producer.flush().accepted, 1000)
        self.assertLess(len(raised.exception.refused), 300)

    def test_a_refused_event_says_if_an_earlier_attempt_may_have_stored_it(self):
        client = self.connect("east", streams=False)

        def maybe_stored(answers, timeout=PATIENCE):
            producer, client._timeout = Producer(client), timeout
            producer.produce(time_ms=1)
            with mock.patch("twinsurge._nodes.Node._request", side_effect=answers), mock.patch.object(client, "_refresh_routes"):
                with self.assertRaises(Error) as raised:
                    while not attempt(producer.flush, passing=("overloaded",)):
                        pass
            return [error.maybe_stored for error in raised.exception.refused]

        too_old = Error("too_old", "batches[0].events[0].time_ms: 1 is too old")
        self.assertEqual(maybe_stored([too_old]), [False])
        self.assertEqual(maybe_stored([ConnectionResetError(), too_old]), [True])
        self.assertEqual(maybe_stored([Error("overloaded", "one of the logs is"), too_old], timeout=0), [True])  # in an earlier flush

    def test_forked_processes_get_their_own_answers_and_identities(self):
        cell, client = "892a100d227ffff", self.connect("east")
        producer, named = Producer(client, batch_events=10), Producer(client, source="parent")
        for actor in range(15):  # which leaves connections open, and five events waiting
            producer.produce(**request(cell, actor))

        def work(own):
            for actor in range(20):
                producer.produce(**request(cell, actor))
                self.assertRaisesRegex(Error, "^too_old", client.send, own, actor, [{**request(cell, actor), "time_ms": 1}])
                self.assertEqual(client.multiplier(own)["cell"], own)
            producer.flush()

        def child(own):
            self.assertRaises(RuntimeError, named.produce, **request(cell, 0))
            work(own)
            client.close()

        children = [multiprocessing.get_context("fork").Process(target=child, args=(own,), daemon=True) for own in (CELL, PRICED, OTHER)]
        with client._lock.get():  # as if another thread held it
            for process in children:
                process.start()
        work(SPARE)
        for process in children:
            process.join(PATIENCE)
        self.assertEqual([process.exitcode for process in children], [0, 0, 0])
        producer.produce(**request(cell, 0))
        self.assert_counted(cell, producer.flush(), 15 + 4 * 20 + 1)

    def test_the_readme_s_example(self):
        here = pathlib.Path(__file__).parent
        example = re.search("```python(.*?)```", (here / "README.md").read_text(), re.S)[1]
        output = subprocess.check_output([sys.executable, "-B", "-c", example, nodes("east")[0]["url"]], cwd=here, text=True)
        self.assertIn("riders; the price is", output)

    def test_the_version_never_falls_even_if_a_live_region_is_taken_over(self):
        client, only_east, only_west = self.connect("west"), self.connect("east", pinned=True), self.connect("west", pinned=True)
        producer = Producer(only_east, batch_events=1)
        with ThreadPoolExecutor(1) as pool:
            streamed = pool.submit(next, (m for m in client.watch() if m["cell"] == PRICED))
            self.eventually(lambda: producer.produce(**request(PRICED, time.time_ns())) or streamed.done())
        self.assertGreaterEqual(stamp(client.multiplier(PRICED)), stamp(streamed.result()))

        command("cluster", "cut")
        self.eventually(lambda: attempt(lambda: only_west.multiplier(PRICED), "not_owner") == "not_owner")
        self.assertEqual(client.multiplier(PRICED)["owner_region"], "east")

        command("region", "takeover", "--by", "west", "--yes")
        taken = client.multiplier(PRICED)
        self.assertEqual(taken["owner_region"], "west")
        self.assertLess(stamp(only_east.multiplier(PRICED)), stamp(taken))
        with ThreadPoolExecutor(1) as pool:
            with frozen(nodes("west")):  # only the old owner answers
                answer = pool.submit(client.multiplier, PRICED)
                time.sleep(15)  # longer than it takes to pass over all of west
            self.assertGreaterEqual(stamp(answer.result()), stamp(taken))


class CautionTest(unittest.TestCase):
    """Stands in for nodes that can't be taken at their word."""

    def connect(self, clusters, watermark_ms=0, **options):
        def answer(node, call, _):
            if call.path == "/v1/routes":
                return {"resolution": 9, "regions": [{"name": "east", "nodes": [{"url": "http://a"}]}]}
            return {"cells": [{"window_end_ms": 1000, "watermark_ms": watermark_ms, "partial": False}]}

        def look_up(node, _):
            return clusters[node.url] or Error("unavailable", "refused")

        for patch in mock.patch("twinsurge._nodes.Node.call", answer), mock.patch("twinsurge._nodes.Node.look_up", look_up):
            patch.start()
            self.addCleanup(patch.stop)
        return Client(list(clusters), timeout=0.5, **options)

    def test_a_cluster_is_adopted_only_on_the_word_of_two_addresses(self):
        with self.assertRaisesRegex(Error, NAME):
            self.connect({"http://a": NAME, "http://b": None})
        self.assertEqual(self.connect({"http://a": NAME, "http://b": None, "http://c": NAME}).cluster, NAME)
        self.assertEqual(self.connect({"http://a": NAME, "http://b": None}, cluster=NAME).cluster, NAME)

    def test_old_windows_are_partial_even_if_their_node_calls_them_whole(self):
        self.assertTrue(self.connect({"http://a": NAME}, time.time() * 1000 - 5000).cell(CELL)["partial"])


class AreaTest(unittest.TestCase):
    """Stands in for the nodes and the clock. The area's zone moves just after each page is made."""

    CELLS = [f"89{n:09x}ffff" for n in range(12_000)]

    def setUp(self):
        self.now, self.calls, self.outages, self.new_owners, self.refusal = 1000.0, 0, {}, ("east", "west"), None
        clock = mock.Mock(monotonic=lambda: self.now, time=lambda: self.now, sleep=self.sleep)
        for patch in mock.patch("twinsurge._client.time", clock), mock.patch("twinsurge._nodes.Node.call", lambda node, call, _: self.answer(node.url[7:], call)):
            patch.start()
            self.addCleanup(patch.stop)
        self.client = Client("http://east", timeout=20)
        for m in self.prices(self.CELLS, epoch=2):  # as a mirror would
            self.client._admit(m)

    def sleep(self, seconds):
        self.now += seconds

    def prices(self, cells, epoch):
        return [{"cell": cell, "product": "", "multiplier": 1.5, "epoch": epoch, "version": 1, "partial": False, "watermark_ms": self.now * 1000} for cell in cells]

    def answer(self, region, call):
        if call.path == "/v1/routes":
            return {"resolution": 9, "regions": [{"name": name, "nodes": [{"url": f"http://{name}"}]} for name in ("east", "west")]}
        self.calls += 1
        self.sleep(0.005)
        epoch = 1 + (region in self.new_owners)
        if call.path.startswith("/v1/cells/"):
            return self.prices([call.path.split("/")[3]], epoch)[0]
        if call.path == "/v1/multipliers:read":
            cells = json.loads(call.body())["cells"]
            if self.refusal and region not in self.new_owners:
                self.sleep(3 * (self.refusal == "unavailable"))
                return {"multipliers": [], "refused": [{"cell": cell, "reason": self.refusal} for cell in cells]}
            return {"multipliers": self.prices(cells, epoch), "refused": []}
        page = int("after=" in call.path)
        if self.now < self.outages.get(page, 0):
            raise Error("unavailable", "no holder")
        cells, after = (self.CELLS[10_000:], "") if page else (self.CELLS[:10_000], self.CELLS[9999])
        return {"multipliers": self.prices(cells, epoch=1), "refused": [], "next": after, "partial": False, "watermark_ms": self.now * 1000}

    def test_the_cells_of_a_moved_zone_are_read_again_together(self):
        for self.new_owners, self.refusal in (("east", "west"), None), (("west",), None), (("west",), "not_owner"):
            with self.subTest(new_owners=self.new_owners, refusal=self.refusal):
                self.calls = 0
                self.assertEqual([m["epoch"] for m in self.client.read_area()["multipliers"]], [2] * len(self.CELLS))
                self.assertLessEqual(self.calls, 2 + 12 + 12)

    def assert_times_out(self, overrun):
        began = self.now
        with self.assertRaisesRegex(Error, "unavailable"):
            self.client.read_area()
        self.assertTrue(19 < self.now - began < 20 + overrun, self.now - began)

    def test_the_pages_share_one_timeout(self):
        self.outages = {0: self.now + 15, 1: self.now + 30}
        self.assert_times_out(overrun=1)

    def test_reading_again_shares_the_timeout(self):
        self.outages, self.new_owners, self.refusal = {0: self.now + 15}, (), "unavailable"
        self.assert_times_out(overrun=6.1)  # a round that has begun asks each region


def attempt(call, expected=None, passing=("unavailable",)):
    """Returns the call's result, None if it failed for a passing reason, or the expected reason."""
    try:
        return call()
    except Error as error:
        if error.reason not in (*passing, expected):
            raise
        return expected if error.reason == expected else None
