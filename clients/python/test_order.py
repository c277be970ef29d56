"""Tests that need no cluster."""

import base64
import copy
import http.server
import importlib.util
import itertools
import json
import pickle
import threading
import time
import unittest
from unittest import mock

from twinsurge import Client, Error
from twinsurge._mirror import Mirror, _Price
from twinsurge._nodes import _decode

CELLS = ["892a100d203ffff", "892a100d207ffff", "892a100d20bffff"]
ROUTES = {"resolution": 9, "regions": [{"name": "east", "nodes": [{"url": "http://east"}]}]}


class HandOverTest(unittest.TestCase):
    def setUp(self):
        self.multiplier, self.version = 3.0, 1
        for patch in mock.patch("twinsurge._nodes.Node.call", self.answer), mock.patch.object(Mirror, "_run"), mock.patch.object(Mirror, "_keep_reading"):
            patch.start()
            self.addCleanup(patch.stop)
        self.client = Client("http://east")

    def prices(self, cells):
        return [{"cell": cell, "product": "", "multiplier": self.multiplier, "epoch": 1, "version": self.version, "published_ms": 0} for cell in cells]

    def answer(self, call, _):
        return ROUTES if call.path == "/v1/routes" else {"multipliers": self.prices(call._request["cells"])}

    def test_a_slow_watcher_is_handed_no_read_that_has_aged(self):
        with mock.patch("twinsurge._nodes.Node.stream", return_value=itertools.chain(self.prices(CELLS), itertools.repeat(None))):
            watch = self.client.watch()
            self.assertEqual(next(watch)["multiplier"], 3)
            self.multiplier, self.version = 1.0, 2
            time.sleep(1.1)
            self.assertEqual([(m["cell"], m["multiplier"]) for m in itertools.islice(watch, 2)], [(cell, 1) for cell in CELLS[1:]])

    def test_no_mirror_goes_back_from_another(self):
        cell = int(CELLS[0], 16)
        ahead, behind = mirrors = [Mirror(self.client, "", "", True) for _ in range(2)]
        for mirror in mirrors:
            self.client._mirrors.add(mirror)
            mirror._begin([cell])
            mirror._keep(cell, _Price(1, 1, 15), True)
        for version, look in (2, lambda: ahead.multiplier(cell)), (3, ahead.surges):
            ahead._keep(cell, _Price(1, version, 20), True)
            look()
            self.assertEqual(behind.multiplier(cell)["version"], version)


class UnsignedTest(unittest.TestCase):
    def test_an_unsigned_ack_counts_only_if_the_routes_there_are_ours(self):
        answer = {**ROUTES, "cluster": "a" * 16, "commit_ms": 1, "accepted": 1, "duplicates": 0}

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps(answer).encode())

            do_POST = do_GET

        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            self.addCleanup(server.shutdown)
            url = f"http://127.0.0.1:{server.server_port}"
            answer["regions"] = [{"name": "east", "nodes": [{"url": url}]}]
            client = Client(url, pinned=True, timeout=0, patience=60)
            client.send("s", 0, [{}])
            answer["cluster"] = "b" * 16
            self.assertRaisesRegex(Error, "^unavailable.*of cluster bbbb", client.send, "s", 1, [{}])

    @unittest.skipUnless(importlib.util.find_spec("grpc"), "it needs grpcio")
    def test_so_does_one_on_a_stream(self):
        from google.protobuf import empty_pb2
        from twinsurge import _nodes, _streams

        def start(requests, metadata):
            answers = mock.MagicMock(initial_metadata=tuple)
            answers.__iter__.return_value = (mock.Mock(id=request.id) for request in requests)
            return answers

        empty = empty_pb2.Empty.DESCRIPTOR
        stream = _streams._Stream(mock.Mock(stream_stream=lambda *_: start), mock.Mock(input_type=empty, output_type=empty), [])
        stream.request_type = mock.Mock
        node = _streams.StreamingNode("http://east", mock.Mock(_nodes.Caller, cluster="a" * 16, join=lambda name: name == "a" * 16))
        node._linked, node.look_up = lambda _: mock.Mock(streams={"SendStream": stream}), lambda _: "b" * 16
        self.assertRaisesRegex(Error, "^unavailable.*of cluster bbbb", node.call, mock.Mock(streamed=("SendStream", "send", {}), attempts=0), 60)


class CapTest(unittest.TestCase):
    def test_an_empty_list_is_not_everywhere(self):
        self.assertRaisesRegex(Error, "the list is empty", Client.set_cap, mock.Mock(), 1.0, areas=[])


class RefusedTest(unittest.TestCase):
    def test_a_refusal_is_dropped_only_if_the_other_region_has_all_its_zones(self):
        def parent(digits):
            return {"cell": "802bfffffffffff", "zones": base64.b64encode((1 << digits).to_bytes(64, "little")).decode()}

        zone, other = {"cell": "832a10fffffffff"}, {"cell": "832a11fffffffff"}
        for ours, theirs, kept in [(zone, zone, 1), (zone, other, 0), (parent(16), zone, 1), (parent(16), parent(16), 1), (parent(16), parent(17), 0)]:
            east, west = ({"multipliers": [], "refused": [{**r, "reason": "not_owner", "owner_region": owner}], "next": "", "watermark_ms": 0, "partial": True}
                          for r, owner in [(ours, "west"), (theirs, "east")])  # fmt: skip
            client = mock.MagicMock(_pinned=False, _ask=mock.Mock(return_value=east), _first_answer=mock.Mock(return_value=west))
            self.assertEqual(len(Client.read_area(client)["refused"]), kept, (ours, theirs))


class DecodeTest(unittest.TestCase):
    def test_a_policys_versions_are_ints_and_its_text_stays_text(self):
        text = {"target": "2", "set_by": "007", "first_id": "0000000020270109"}
        policy = _decode(json.dumps({"version": "9", "replaces": ["7", str(2**63 + 1)], **text}))
        self.assertEqual(policy, {"version": 9, "replaces": [7, 2**63 + 1], **text})


class ErrorTest(unittest.TestCase):
    def test_it_can_leave_a_process(self):
        error = Error("too_old", "it is", 2, index=3, event={"actor": 1}, field="time_ms", maybe_stored=True)
        error.refused = [Error("invalid", "so is this")]
        for again in pickle.loads(pickle.dumps(error)), copy.deepcopy(error):
            self.assertEqual((str(again), repr(vars(again))), (str(error), repr(vars(error))))


class TurnTest(unittest.TestCase):
    def test_a_slow_round_does_not_use_up_the_twins_turn(self):
        now = 0.0

        def sleep(seconds):
            nonlocal now
            now += seconds

        def attempt(failing):
            if client._regions(failing)[0] == "east":
                sleep(4)
                raise Error("unavailable", "no majority")

        with mock.patch("twinsurge._nodes.Node.call", lambda *_, **__: ROUTES):
            client = Client("http://east")
            with mock.patch("time.monotonic", lambda: now), mock.patch("time.sleep", sleep):
                client._retry(attempt)
        self.assertLess(now, 5)
