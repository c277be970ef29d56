"""The client: retries, failover, and multipliers that never go back."""

import base64
import contextlib
import math
import numbers
import random
import re
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Optional
from urllib.parse import quote, urlencode

from ._mirror import _FRESH_MS, Mirror
from ._nodes import Call, Caller, Error, Node, by_standing, worth_retrying
from ._process import PerProcess

_MAX_CELLS, _MAX_EVENTS = 1000, 20_000  # of one request
_MAX_SOURCE_BYTES = 128
_ROUTES_LAST = 10  # seconds
_TWIN_AFTER = 2  # seconds of "unavailable" before the other region is asked first; elections are over by then
_QUIET_STREAM = 10  # seconds without a sign of life after which a stream is opened anew
_SURGE_LASTS = 1.0  # seconds after its date for which a streamed surge is sure to obey every cap that is due
_GATHER = 0.05  # seconds for which the cells of older ones are gathered into one read
_RECOUNT_WAIT = 15.0  # for a past window of a huge crowd
_FINAL_WAIT = 5.0  # for the history of the last few seconds, which a node gives once it is final
_AREA_WAIT = 3.0  # for a range that is changing hands
_SKEW = 0.25  # seconds by which clocks may differ
_TWINS = {"east": "west", "west": "east"}
_EVENT_PATH = re.compile(r"batches\[(\d+)\]\.events\[(\d+)\]((?:\.([^:]*))?: .*)", re.S)


class Ack(int):
    """Says that events are stored. It is their commit_ms, so it can be given as min_watermark_ms.

    accepted counts those that were new, and duplicates those that the region had
    already, perhaps from an attempt whose answer was lost.
    """

    def __new__(cls, commit_ms=0, accepted=0, duplicates=0):
        ack = super().__new__(cls, commit_ms)
        ack.commit_ms, ack.accepted, ack.duplicates = int(commit_ms), accepted, duplicates
        return ack

    def join(self, other):
        """Returns the Ack of both sets of events."""
        return Ack(max(self, other), self.accepted + other.accepted, self.duplicates + other.duplicates)


class Client:
    """Talks to one cluster. Threads may share it, and a forked process may go on using it.

    urls names a few nodes; the rest are learned. A port forward or a load balancer will do,
    and is used for as long as the nodes' own addresses can't be reached. region is the one to prefer, by
    default that of the first node to answer, and pinned keeps every request there.
    cluster is the cluster's name, by default that of urls, which must agree. No node of another cluster acts on the client's calls.
    A call is retried for timeout seconds, and a node is passed over once it has
    been silent for patience seconds. Answers are the API's JSON, with ints for its
    64-bit strings. A call that fails raises Error.

    An event, a read or a watch that names no product is for the default one. In a read, (lat, lng) may stand for a cell.
    An area is an H3 cell or a circle, as "40.75,-73.99,5km", or a list of them. Left out, it is everywhere.

    With streams, sends and the reads of windows and present multipliers go over
    gRPC streams, which needs the packages grpcio and protobuf.
    """

    def __init__(self, urls, *, cluster=None, region=None, pinned=False, token=None, ssl_context=None, timeout=60.0, patience=4.0, streams=False):
        if not urls or region not in (None, *_TWINS):
            raise ValueError('give the URL of at least one node, and "east", "west" or None as the region')
        if cluster and not re.fullmatch("[0-9a-f]{16}", cluster):
            raise ValueError(f"a cluster's name is 16 hex digits in lower case, as 'twinsurge status' shows it, and not {cluster!r}")
        self.region, self._pinned, self._timeout, self._patience = region, pinned, timeout, patience
        if streams:
            from ._streams import StreamingNode
        self._caller = caller = Caller(token, ssl_context, cluster)
        self._new_node = lambda url, region=None: (StreamingNode if streams else Node)(url.rstrip("/"), caller, region)
        self._seeds = [self._new_node(url) for url in ([urls] if isinstance(urls, str) else urls)]
        for seed in self._seeds:
            seed.given = True
        self._new_entrance = lambda url, region=None: Node(url, caller, region)
        self._nodes = {"east": [], "west": []}
        self._routes_due = 0.0
        self._spread = ""
        self._seen, self._lock = {}, PerProcess(threading.Lock)
        self._mirrors = set()
        began = time.monotonic()
        self._retry(lambda _: caller.identify(self._seeds, patience), began)
        self._retry(lambda _: self._learn_routes(), began)

    @property
    def cluster(self) -> str:
        """The cluster's name, as status shows it."""
        return self._caller.cluster

    def close(self):
        for mirror in self._mirrors.copy():
            mirror.close()
        for node in self._known():
            node.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def send(self, source, first_seq, events, *, never_reused=False):
        """Stores events, of which the i-th is known as (source, first_seq + i), and returns an Ack.

        After an Error any of them may be stored. Sending them again is always safe.

        never_reused vouches that no other events will ever have these identities, as under a source that was drawn at random.
        That saves the cluster 4 bytes of disk for each event. If it is untrue, the other events may be dropped as duplicates.
        """
        ack = Ack()
        for i in range(0, len(events), _MAX_EVENTS):
            ack = ack.join(self._send_spans(source, first_seq, events, [(i, min(i + _MAX_EVENTS, len(events)))], never_reused))
        return ack

    def spread(self, name: str) -> str:
        """Returns a source's name that uses all of the cluster's logs, or name itself if none has been added by --total-shards.

        The result is the source, and changes as the cluster grows. So keep it with the events: resent under another, they count again.
        """
        spread = name + self._spread
        return spread if len(spread.encode(errors="replace")) <= _MAX_SOURCE_BYTES else name

    def _send_spans(self, source, first_seq, events, spans, never_reused):
        """Stores events[start:stop] for each span, in one request."""
        shared = {"source": source, "digest_each": False} if never_reused else {"source": source}
        request = {"batches": [{**shared, "first_seq": _whole(first_seq) + start, "events": list(map(_for_the_api, events[start:stop]))} for start, stop in spans]}
        try:
            answer = self._ask("/v1/events", request, streamed=("SendStream", "send", request))
        except Error as error:
            if path := _EVENT_PATH.match(error.message):
                index = spans[int(path[1])][0] + int(path[2])
                raise Error(error.reason, f"events[{index}]{path[3]}", index=index, event=events[index], field=path[4], maybe_stored=error.maybe_stored) from None
            raise
        return Ack(answer["commit_ms"], answer["accepted"], answer["duplicates"])

    def cell(self, cell, **options):
        """Reads a cell's windows. The options are product, window_end_ms and min_watermark_ms."""
        return self.cells([cell], **options)[0]

    def cells(self, cells, **options):
        """Reads any number of cells, in order, and all with one window_end_ms."""
        began = time.monotonic()
        readings, wait = [], _RECOUNT_WAIT if options.get("window_end_ms") else 0
        at_once = min(len(cells), _MAX_CELLS)
        while len(readings) < len(cells):
            request = {"cells": list(map(_hex, cells[len(readings) : len(readings) + at_once])), **options}
            try:
                readings += self._ask("/v1/cells:read", request, wait, streamed=("ReadStream", "cells", request), began=began)["cells"]
            except Error as error:
                if error.reason != "too_large" or at_once == 1:
                    raise
                at_once //= 2  # with many signals, a stream's answer can pass gRPC's limit
                continue
            options["window_end_ms"] = readings[0]["window_end_ms"]
        _mark_aged(readings, began)
        return readings

    def area_cells(self, area: Any = None, *, window_end_ms: int = 0, min_watermark_ms: int = 0, product: str = "") -> dict:
        """Reads the windows of each of an area's "cells" that has an event in any window.

        It reads every page, and all cells have one window_end_ms.
        """
        began = time.monotonic()
        query = {"area": _areas(area), "window_end_ms": window_end_ms, "min_watermark_ms": min_watermark_ms, "product": product}
        pages: list[dict] = []
        while not pages or pages[-1]["next"]:
            pages.append(self._ask("/v1/cells" + _query(**query), wait=_RECOUNT_WAIT, began=began))
            query |= {"window_end_ms": pages[-1]["window_end_ms"], "after": pages[-1]["next"]}
        gaps = {tuple(gap.items()): gap for page in pages for gap in page["gaps"]}
        answer = pages[-1] | {
            "cells": [cell for page in pages for cell in page["cells"]],
            "watermark_ms": min(page["watermark_ms"] for page in pages),
            "partial": any(page["partial"] for page in pages),
            "gaps": list(gaps.values()),
        }
        _mark_aged([answer, *answer["cells"]], began)
        return answer

    def multiplier(self, cell, *, product=""):
        """Reads a multiplier, never with a lower (epoch, version) than this client has returned.

        In a cut it asks the owning region itself, and fails at once with "not_owner" if it can't.
        """
        call = Call(_path(cell, "multiplier", product=product), streamed=("ReadStream", "multiplier", {"cell": _hex(cell), "product": product}))

        def from_region(region: str) -> dict:
            answer = self._first_answer(self._nodes[region], call)
            if not self._admit(answer):  # after a forced takeover the old owner may still answer
                raise Error("unavailable", "the multiplier is older than one already seen")
            return answer

        return self._from_either_region(from_region)

    def read_area(self, area: Any = None, *, above: float = 1.0, top: int = 0, product: str = "") -> dict:
        """Reads an area's "multipliers" that are above some value, or only the top highest of them, the highest first.

        It reads every page, and keeps the order that multiplier promises. In a cut it asks both regions if it can, and "refused" has the zones that are still missing.
        """
        began = time.monotonic()
        query = {"area": _areas(area), "above": str(above), "top": top, "product": product}
        answer = _all_pages(query, lambda path: self._ask(path, wait=_AREA_WAIT, began=began))
        owners = {r["owner_region"] for r in answer["refused"] if r["reason"] == "not_owner"}
        for owner in () if self._pinned else owners:
            try:
                theirs = _all_pages(query, lambda path: self._first_answer([n for n in self._nodes[owner] if not n.suspect()], Call(path), _AREA_WAIT))
            except Error:
                continue
            answer["multipliers"] += theirs["multipliers"]
            lacked = set().union(*map(_zones, theirs["refused"]))
            answer["refused"] = [r for r in answer["refused"] if r["owner_region"] != owner or lacked & _zones(r)]
        latest = {m["cell"]: m for m in sorted(answer["multipliers"], key=lambda m: (m["epoch"], m["version"]))}
        if outdated := [cell for cell, m in latest.items() if not self._admit(m)]:
            latest.update(self._read_again(outdated, product, began))
        answer["multipliers"] = sorted((m for m in latest.values() if m["multiplier"] > above), key=lambda m: (-m["multiplier"], m["cell"]))[: top or None]
        _mark_aged([answer, *answer["multipliers"]], began)
        return answer

    def _read_again(self, cells: list[str], product: str, began: float) -> dict[str, dict]:
        """Does what multiplier does for many cells, in few requests. A zone that moves outdates all of its cells at once."""
        admitted: dict[str, dict] = {}

        def from_region(region: str) -> None:
            unread = [cell for cell in cells if cell not in admitted]
            reasons = []
            for i in range(0, len(unread), _MAX_CELLS):
                call = Call("/v1/multipliers:read", {"cells": unread[i : i + _MAX_CELLS], "product": product})
                answer = self._first_answer(self._nodes[region], call, _AREA_WAIT)
                admitted.update((m["cell"], m) for m in answer["multipliers"] if self._admit(m))
                reasons += [r["reason"] for r in answer["refused"]]
                if reason := next((reason for reason in reasons if reason != "not_owner"), None):  # each further request would wait as long
                    raise Error(reason, "some of the area's cells can't be read now")
            if missing := len(cells) - len(admitted):
                reason = "not_owner" if missing == len(reasons) else "unavailable"
                raise Error(reason, f"{missing} of the area's multipliers are older than ones already seen, and {region} has no later ones")

        self._from_either_region(from_region, began)
        return admitted

    def _from_either_region(self, read: Callable[[str], Any], began: Optional[float] = None) -> Any:
        """Retries a read of multipliers, and in each round turns to the second region for what the first can't give."""

        def attempt(failing: float) -> Any:
            failures = []
            for region in self._regions(failing):
                try:
                    return read(region)
                except Error as error:
                    if error.reason not in ("not_owner", "unavailable", "rejected"):
                        raise
                    failures.append(error)
            raise failures[0]

        return self._retry(attempt, began)

    def mirror(self, area: Any = None, *, product: str = "", allow_partial: bool = False) -> Mirror:
        """Returns a Mirror of an area, once it has the prices. With allow_partial it gives them however old they are, which may be above a cap."""
        mirror = Mirror(self, "/v1/multipliers:mirror" + _query(area=_areas(area), product=product), "" if product == "default" else product, allow_partial)
        self._mirrors.add(mirror)
        mirror._open(self._timeout)
        return mirror

    def watch(self, zone=None, *, area=None, product=""):
        """Yields the publications of a zone or an area, or of all, in the order that multiplier promises.

        If its node stops or falls silent it turns to another, and may then repeat a publication or skip some.
        A surge that is over a second old when its turn comes is replaced by a read of its cell, since a cap may bind by then.
        """
        unread = {}
        path = "/v1/multipliers:watch" + _query(zone=zone and _hex(zone), area=_areas(area), product=product)
        served = time.monotonic()
        while True:
            self._refresh_routes()
            nodes = [node for region in self._regions(time.monotonic() - served) for node in by_standing(self._nodes[region])]
            try:
                if nodes:
                    node = min(nodes, key=Node.suspect)
                    yield from self._relay(node.stream(path, _QUIET_STREAM), product, unread)
                served = time.monotonic()
            except Error as error:
                if self._ends_stream(node, error):
                    raise
                time.sleep(error.retry_after)
            time.sleep(random.uniform(0.05, 0.25))

    def _relay(self, stream: Iterable[Optional[dict]], product: str, unread: dict[str, float]) -> Iterator[dict]:
        """Yields what is in order. unread has the cells that are owed a read, each with the time to try it, the earliest first."""
        for line in stream:
            if line and line["multiplier"] > 1 and time.time() * 1000 >= min(line["published_ms"] + _SURGE_LASTS * 1000, line.get("void_ms", math.inf)):
                unread.setdefault(line["cell"], time.monotonic() + _GATHER)
            elif line and self._admit(line):
                unread.pop(line["cell"], None)
                line["partial"] = line["partial"] or time.time() * 1000 - line["watermark_ms"] >= _FRESH_MS
                yield line
            yield from self._relay_reads(product, unread)

    def _relay_reads(self, product: str, unread: dict[str, float]) -> Iterator[dict]:
        """A cell that can't be read now stays in unread, as it may never publish again."""
        if not unread or next(iter(unread.values())) > time.monotonic():
            return
        cells = list(unread)[:_MAX_CELLS]
        try:
            answers = self._ask("/v1/multipliers:read", {"cells": cells, "product": product})["multipliers"]
        except Error as error:
            if not worth_retrying(error):
                raise
            answers = []
        void = time.monotonic() + _SURGE_LASTS
        answered = {answer["cell"] for answer in answers}
        for cell in cells:
            if cell not in answered:
                _postpone(unread, cell)
        for answer in answers:
            if time.monotonic() > void:  # the caller is slow; the rest are still first in unread
                return
            if self._admit(answer):
                del unread[answer["cell"]]
                if "published_label" in answer:  # a stream gives the label of the publication
                    answer["label"] = answer.pop("published_label")
                yield answer
            else:
                _postpone(unread, answer["cell"])

    def history(self, cell, from_ms=0, to_ms=0, *, product=""):
        """Reads a cell's "publications" from one time to another, the oldest first, and whether that is "partial".

        Without from_ms it gives all that is kept. An earlier time fails with "too_old".
        """
        return self._ask(_path(cell, "multipliers", from_ms=from_ms, to_ms=to_ms, product=product), wait=_FINAL_WAIT if to_ms else 0)

    def multiplier_at(self, cell, at_ms, *, product=""):
        """Reads the publication that was in force at a time."""
        return self._ask(_path(cell, "multiplier", at_ms=at_ms, product=product), wait=_FINAL_WAIT)

    def set_cap(self, max, *, areas=None, product="", until_ms=0, reason="", id=None):
        """Holds multipliers at max or below, in some H3 cells or everywhere, and returns the cap. It needs the caps scope.

        It covers all products unless it names one, or "default".
        However often it is retried, there is one cap. To retry after an Error, choose the id yourself: 16 hex digits.
        """
        cap = {"max": max, "areas": _areas(areas), "product": product, "until_ms": until_ms, "reason": reason}
        return self._ask("/v1/caps", {**cap, "id": id or secrets.token_hex(8)})

    def lift_cap(self, id, *, reason=""):
        """Ends a cap for good, and returns the commit_ms. It needs the caps scope."""
        return self._ask(f"/v1/caps/{quote(id, safe='')}{_query(reason=reason)}", method="DELETE")["commit_ms"]

    def caps(self, all=False):
        """Lists the caps in force, or with all also those that have ended."""
        return self._ask("/v1/caps?all=true" if all else "/v1/caps")["caps"]

    def policy(self):
        """Reads the price policy that is in force."""
        return self._ask("/v1/policy")

    def policy_by_version(self, version: int) -> dict:
        """Reads the policy that a price names."""
        return self._ask(f"/v1/policy?version={int(version)}")

    def caps_by_id(self, id: str) -> list:
        """Lists the cap that a price names, whether or not it has ended. There are two if each region took one under that ID in a cut."""
        return self._ask(f"/v1/caps?id={quote(id, safe='')}")["caps"] if id else []

    def policies(self):
        """Lists the one in force, and then the earlier ones that the cluster keeps. In a long list some are "abridged"."""
        return self._ask("/v1/policy/versions")["policies"]

    def put_policy(self, if_version, rules, *, reason=""):
        """Replaces the rules, and returns the new policy. It needs the pricing scope, and fails with "conflict" if another has been put since."""
        request = {"if_version": if_version, "rules": rules, "request_id": secrets.randbits(64)}
        return self._declare("/v1/policy", {**request, "reason": reason} if reason else request, "PUT")

    def revert_policy(self, version: int, *, reason: str = "") -> dict:
        """Puts the rules of an earlier policy back, under a new version, as put_policy would. Version 0 has no rules."""
        current = self.policy()
        return self.put_policy(current["version"], self.policy_by_version(version)["rules"], reason=reason)

    def declare_signal(self, name: str, keep: Iterable[str]) -> dict:
        """Declares a signal that keeps any of "count", "sum", "distinct" and "last". Its events have signal and value in place of kind.

        Like add_product and update_settings, it needs the admin scope and both regions, and is safe to repeat.
        """
        return self._declare(f"/v1/signals/{quote(name, safe='')}", {"keep": [keep] if isinstance(keep, str) else list(keep)}, "PUT")

    def signals(self) -> list:
        """Lists the signals that are declared."""
        return self._ask("/v1/signals")["signals"]

    def add_product(self, name: str) -> dict:
        """Adds a product to the running cluster."""
        return self._declare("/v1/products", {"name": name}, "POST")

    def products(self) -> list:
        """Lists the products, besides the default one."""
        return self._ask("/v1/products")["products"]

    def settings(self) -> dict[str, str]:
        """Reads the settings in force, by the names of their flags."""
        return _settings(self._ask("/v1/settings"))

    def update_settings(self, settings: dict[str, str]) -> dict[str, str]:
        """Changes any of "history", "price-history" and "zone-home", each written as for its flag, and returns all the settings.

        It fails with "conflict" if another caller changes one of them meanwhile.
        """
        began = time.monotonic()
        version = self._ask("/v1/settings", began=began)["version"]
        return _settings(self._declare("/v1/settings", {"settings": settings, "request_id": secrets.randbits(64), "if_version": version}, "PATCH", began))

    def _declare(self, path: str, request: dict, method: str, began: Optional[float] = None) -> dict:
        """Makes a change that expires with the call, by the log's own time."""
        began = time.monotonic() if began is None else began
        try:
            now_ms = int(self._ask("/v1/settings?dated=true", began=began)["now_ms"])
        except Error as error:
            if error.reason != "invalid":
                raise
            # The region has yet to be upgraded, and takes no guards but a policy's version.
            plain = {key: value for key, value in request.items() if key != "if_version" or "rules" in request}
            return self._ask(path, plain, method=method, began=began)
        left = min(began + self._timeout - time.monotonic(), 3600)  # the timeout may be endless
        return self._ask(path, {**request, "expires_ms": now_ms + int(1000 * left)}, method=method, began=began)

    def _admit(self, multiplier):
        if not self._remember(multiplier):
            return False
        for mirror in self._mirrors.copy():
            mirror._hear(multiplier)
        return True

    def _remember(self, multiplier):
        key, stamp = (multiplier["cell"], multiplier["product"]), (multiplier["epoch"], multiplier["version"])
        with self._lock.get():
            if stamp < self._seen.get(key, stamp):
                return False
            self._seen[key] = stamp
            return True

    def _ask(self, path, request=None, wait=0, method=None, streamed=None, began=None):
        call = Call(path, request, method, streamed)

        def from_a_region(failing):
            # It leaves a region at once only if all of its nodes are silent.
            rejection = None
            for region in self._regions(failing):
                try:
                    return self._first_answer(self._nodes[region], call, wait)
                except Error as error:
                    if error.reason not in ("unavailable", "rejected") or not all(node.suspect() for node in self._nodes[region]):
                        raise
                    silence = error
                    rejection = error if error.reason == "rejected" else rejection
            raise rejection or silence

        try:
            return self._retry(from_a_region, began)
        except Error as error:
            error.maybe_stored = worth_retrying(error) or call.attempts > 1  # only an unclear answer leads to another
            raise

    def _retry(self, attempt, began=None):
        """Calls attempt with the seconds for which it has been unavailable, until waiting is of no use.

        The requests of one read share a timeout, by giving the time at which the read began.
        """
        since = time.monotonic()
        deadline = (since if began is None else began) + self._timeout
        pause = 0.02
        while True:
            self._refresh_routes()
            failing = time.monotonic() - since
            try:
                return attempt(failing)
            except Error as error:
                turn_ends = (failing // _TWIN_AFTER + 1) * _TWIN_AFTER
                since = max(since, time.monotonic() - turn_ends)  # a slow round must not use up the other region's turn too
                wait = error.retry_after + random.uniform(pause / 2, pause)
                if not worth_retrying(error) or time.monotonic() + wait > deadline:
                    raise
                time.sleep(wait)
                pause = min(2 * pause, 0.25)
                if error.reason != "unavailable":  # an overloaded region's twin has the same work to do
                    since = time.monotonic()

    def _regions(self, failing):
        """Lists the regions to ask. While a request fails they take turns to be first."""
        if self._pinned:
            return [self.region]
        order = [self.region, _TWINS[self.region]]
        gone = all(node.suspect() for node in self._nodes[self.region])
        return order[::-1] if gone != (failing // _TWIN_AFTER % 2 == 1) else order

    def _first_answer(self, nodes, call, wait=0):
        failure = Error("unavailable", "no node of the region is known yet")
        asked, rejection = set(), None
        while node := next((node for node in by_standing(nodes) if node not in asked), None):  # each silence may change the order
            asked.add(node)
            try:
                answer = node.call(call, self._patience + wait)
                node.has_answered = True
                return answer
            except Error as error:
                if error.reason not in ("unavailable", "rejected"):
                    raise
                if error.reason == "rejected" and node.given:
                    rejection = error
                failure = Error("unavailable", error.message) if error.reason == "rejected" else error  # any program may have a dead node's address
        raise rejection if rejection and all(node.suspect() for node in nodes) else failure

    def _ends_stream(self, node: Node, error: Error) -> bool:
        """A stream asks one node at a time. Its rejection stands only if the address does lead to the cluster, or if no other does."""
        if error.reason != "rejected":
            return not worth_retrying(error)
        with contextlib.suppress(Error):
            node.call(Call("/v1/routes"), self._patience)
            return True
        try:
            self._learn_routes()
        except Error as failure:
            return failure.reason == "rejected"
        return False

    def _known(self):
        return self._seeds + self._nodes["east"] + self._nodes["west"]

    def _refresh_routes(self):
        if 0 < self._routes_due < time.monotonic():
            self._routes_due = time.monotonic() + _ROUTES_LAST
            try:
                self._learn_routes()
            except Error:
                pass  # routes are only hints, and the old ones may still do

    def _learn_routes(self):
        informants = {node.url: node for node in self._known()}  # a seed gives way to the node at its address, whose silences are known
        routes = self._first_answer(list(informants.values()), Call("/v1/routes", either_region=True))
        if not self._caller.join(routes.get("cluster")):  # a proxy may drop the header that would have said so
            raise Error("unavailable", f"a node gave the routes of cluster {routes['cluster']}, not {self.cluster}")
        regions, self.resolution = routes["regions"], routes["resolution"]
        known = {(node.url, node.region): node for node in self._known()}
        advertised = {n["url"] for region in regions for n in region["nodes"]}
        self.region = self.region or regions[0]["name"]
        for region in regions:
            if region["name"] == self.region:
                self._spread = region.get("spread_tag", "")
            if region["nodes"]:
                nodes = [known.get((n["url"], region["name"])) or self._new_node(n["url"], region["name"]) for n in region["nodes"]]
                entrances = self._entrances(region["name"], nodes, advertised, known)
                self._nodes[region["name"]] = nodes + [entrance for entrance in entrances if entrance not in nodes]
                for entrance in entrances:
                    entrance.given = True
        self._routes_due = time.monotonic() + _ROUTES_LAST

    def _entrances(self, region: str, nodes: list[Node], advertised: set[str], known: dict[tuple, Node]) -> list[Node]:
        """Returns the ways into a region through the given URLs. A load balancer may lead to either region, so the path names one."""
        entrances = []
        for seed in self._seeds:
            url = f"{seed.url}/regions/{region}"
            if direct := [node for node in nodes if node.url == seed.url]:
                entrances += direct
            elif seed.url not in advertised or (self._pinned and region == self.region):
                entrances.append(known.get((url, region)) or self._new_entrance(url, region))
        return entrances


def _postpone(unread: dict[str, float], cell: str) -> None:
    del unread[cell]
    unread[cell] = time.monotonic() + _SURGE_LASTS


def _settings(answer: dict) -> dict[str, str]:
    return {name: str(value) for name, value in answer["settings"].items()}


def _whole(number: Any) -> Any:
    """Returns any integer as Python's, since NumPy's overflow."""
    return int(number) if isinstance(number, numbers.Integral) else number


def _hex(cell: Any) -> Any:
    """Returns a cell as the API takes it. H3's libraries and NumPy's arrays may hold one as an integer or as bytes."""
    if isinstance(cell, tuple):  # a position
        return ",".join(map(str, cell))
    if isinstance(cell, bytes):
        return cell.decode(errors="replace")
    return f"{int(cell):x}" if isinstance(cell, numbers.Integral) else cell


def _areas(area: Any) -> list:
    """Returns one area, or several, as a list. An empty list would stand for everywhere, which a caller who filtered one can't have meant."""
    if area is None:
        return []
    if isinstance(area, (str, bytes, numbers.Integral)):
        return [_hex(area)]
    if not (areas := list(map(_hex, area))):
        raise Error("invalid", "area: the list is empty; leave it out for everywhere")
    return areas


def _mark_aged(parts: list[dict], began: float) -> None:
    """Marks as partial the parts that are stale by this machine's clock.

    A part may have waited while later ones were read, and a node that was paused with its clocks
    doesn't know that time has passed. After a quick call this clock is allowed to be ahead by _SKEW.
    """
    allowance = 0 if time.monotonic() - began > _SKEW else _SKEW
    fresh_from = (time.time() - allowance) * 1000 - _FRESH_MS
    for part in parts:
        part["partial"] = part["partial"] or part["watermark_ms"] < fresh_from


def _all_pages(query: dict, get: Callable[[str], dict]) -> dict:
    answer = get("/v1/multipliers" + _query(**query))
    while after := answer.pop("next"):
        page = get("/v1/multipliers" + _query(**query, after=after))
        answer["multipliers"] += page["multipliers"]
        answer["refused"] += [r for r in page["refused"] if r not in answer["refused"]]
        answer.update(next=page["next"], watermark_ms=min(answer["watermark_ms"], page["watermark_ms"]), partial=answer["partial"] or page["partial"])
    return answer


def _zones(refusal: dict) -> set[int]:
    """Returns the zones that a refusal stands for, each as its base cell's number and its three digits."""
    cell = int(refusal["cell"], 16)
    if cell >> 52 & 15:
        return {cell >> 36 & 0xFFFF}
    bits = int.from_bytes(base64.b64decode(refusal["zones"]), "little") if "zones" in refusal else -1
    return {(cell >> 45 & 127) << 9 | digits for digits in range(512) if bits >> digits & 1}


def _is_rounded(actor: Any) -> bool:
    """Reports whether an actor is a float that is too large for its type to tell one ID from the next."""
    if type(actor) is int or not isinstance(actor, numbers.Real) or isinstance(actor, numbers.Integral):
        return False
    return float(actor) >= (2**24 if getattr(actor, "itemsize", 8) < 8 else 2**53)


def _for_the_api(event: Any) -> Any:
    if not isinstance(event, dict):
        return event
    if not isinstance(event.get("cell", ""), str):
        event = {**event, "cell": _hex(event["cell"])}
    if _is_rounded(event.get("actor")):  # written so, the node refuses it by its place, like any other bad event
        event = {**event, "actor": f"{event['actor']:.5e}"}
    return event


def _query(**parameters):
    given = urlencode({name: value for name, value in parameters.items() if value}, doseq=True)
    return given and f"?{given}"


def _path(cell, resource, **parameters):
    return f"/v1/cells/{quote(_hex(cell), safe='')}/{resource}{_query(**parameters)}"
