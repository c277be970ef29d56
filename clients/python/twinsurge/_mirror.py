"""A mirror: an area's prices in memory. It follows the Go client's, in client/mirror.go."""

from __future__ import annotations

import base64
import math
import random
import threading
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, NamedTuple

from ._nodes import Error, Node, by_standing
from ._process import PerProcess

if TYPE_CHECKING:
    from typing import Self

    from ._client import Client

_FRESH_MS = 2000
_FIRST_PATIENCE, _LONGEST_PATIENCE = 3.0, 60.0  # seconds for which the watermark may stand still before another node is tried
_UNREAD_PERIOD = 0.5  # seconds
_MAX_CELLS = 1000  # of one read
_NUMBERS_PER_ROW = 10
_PAR = 100  # in hundredths
_FIRST_FINE_CODE = 1 << 14
_PINNED = math.inf  # as _Price.rises, it keeps a price at its own watermark


class _Price(NamedTuple):
    """A cell's publication. Its value is zero if only its epoch and version are known."""

    epoch: int
    version: int
    value: int = 0
    previous: int = 0
    demand: int = 0
    supply: int = 0
    policy: int = 0
    cap: int = 0
    published: int = 0
    owner: tuple[str, str, str] = ("", "", "")  # the region, the node and the label
    watermark: int = 0
    rises: float = 0  # the mirror's when it came; a later watermark holds for it too
    stream: int = 0  # the last that is known to bring the cell's changes


class Mirror:
    """Keeps an area's prices in memory, from a stream that a thread of its own reads and reopens. Get one from Client.mirror.

    It never gives a lower (epoch, version) than its client has returned, but it may trail another
    client's read. So it is for showing prices. Charge a fare from Client.multiplier.
    """

    def __init__(self, client: Client, path: str, product: str, allow_partial: bool) -> None:
        self._client, self._path, self._product, self._allow_partial = client, path, product, allow_partial
        self._parts: dict[int, set[int]] = {}  # the area's H3 cells, by resolution
        self._prices: dict[int, _Price] = {}
        self._unread: set[int] = set()  # cells that the client knows of as surging, and that the present stream has not named
        self._stream = 0
        self._live = False  # the present stream has given its snapshot
        self._watermark = 0
        self._rises = 0
        self._node_lead = -math.inf  # the node's clock less this machine's monotonic one, in ms
        self._failure = Error("unavailable", "no node has given the mirror its snapshot in time")
        self._ended: Error | None = None
        self._opened = threading.Event()
        self._patience = _FIRST_PATIENCE
        self._locks = PerProcess(lambda: (threading.Lock(), threading.Lock()))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the stream."""
        self._end(Error("invalid", "the mirror is closed"))

    @property
    def watermark_ms(self) -> int:
        """That of the inputs for which the area's prices were last found right. It is zero until one is known."""
        return self._watermark

    def multiplier(self, cell: Any) -> dict:
        """Returns the price of an H3 cell without a call. It has no inputs and no as_of_ms, and its label is that of its publication.

        A cell that has been at 1.0 for as long as the mirror has known it has no owner, and its epoch and version are zero.
        It fails with "unavailable" once the watermark is 2 s old, unless partial prices are allowed, and with "invalid" outside the area.
        """
        try:
            index = int(cell, 16) if isinstance(cell, (str, bytes)) else int(cell)
        except (TypeError, ValueError):
            raise Error("invalid", f"cell: {cell!r} is not an H3 cell index") from None
        with self._locked():
            if not self._holds(index):
                raise Error("invalid", f"cell: {cell!r} is not in the mirror's area, or is of another resolution")
            price = self._present(index, self._now())
        return self._hand_over(price)

    def surges(self) -> list[dict]:
        """Returns every cell that is above 1.0, the highest first. It fails as multiplier does."""
        with self._locked():
            now = self._now()
            self._check(self._watermark, now)
            surges = [self._present(cell, now) for cell, price in self._prices.items() if price.value != _PAR]
        return sorted(map(self._hand_over, surges), key=lambda m: (-m["multiplier"], m["cell"]))

    def _hand_over(self, price: dict) -> dict:
        """Keeps the client's watches and other mirrors from going back from a price. It takes their locks, so this one's must be free."""
        if price["epoch"]:
            self._client._remember(price)
            for other in self._client._mirrors.copy() - {self}:
                other._hear(price)
        return price

    def _holds(self, cell: int) -> bool:
        whole = _parent(cell, self._client.resolution) == cell
        return whole and any(_parent(cell, resolution) in parts for resolution, parts in self._parts.items())

    def _now(self) -> float:
        """Returns the later of this machine's time and the node's, so that a slow clock here hides no staleness."""
        return max(time.time() * 1000, time.monotonic() * 1000 + self._node_lead)

    def _check(self, watermark: int, now: float) -> None:
        if self._ended:
            raise Error(self._ended.reason, self._ended.message)
        if now - watermark >= _FRESH_MS and not self._allow_partial:
            raise Error("unavailable", "the mirror's watermark is 2 s old or more: read the multiplier, or allow partial prices")

    def _watermark_of(self, price: _Price) -> int:
        return max(price.watermark, self._watermark) if price.rises < self._rises else price.watermark

    def _present(self, cell: int, now: float) -> dict:
        price = self._prices.get(cell) or _Price(0, 0, _PAR, _PAR, watermark=self._watermark)
        watermark = self._watermark_of(price)
        self._check(min(watermark, self._watermark), now)
        if not price.value:
            raise Error("unavailable", "the mirror has only an older multiplier than this client has seen, and can't read the cell now")
        answer = {
            "cell": f"{cell:x}", "multiplier": price.value / 100, "previous": price.previous / 100, "demand": price.demand, "supply": price.supply,
            "epoch": price.epoch, "version": price.version, "owner_region": price.owner[0], "owner_node": price.owner[1],
            "published_ms": price.published, "watermark_ms": watermark, "partial": now - watermark >= _FRESH_MS,
            "policy_version": price.policy, "cap": f"{price.cap:016x}" if price.cap else "", "product": self._product, "label": price.owner[2],
        }  # fmt: skip
        return answer

    def _keep(self, cell: int, price: _Price, followed: bool) -> None:
        """Stores a publication, unless a later one is known. followed says that the present stream will bring whatever comes after it."""
        if old := self._prices.get(cell):
            followed = followed or old.stream == self._stream
            if price[:2] < old[:2]:
                price = old
            elif price[:2] == old[:2]:
                price = price._replace(watermark=max(price.watermark, self._watermark_of(old)), rises=min(price.rises, old.rises))
        if not price.value or (price.value > _PAR and not followed):
            self._pin(cell, price)
            return
        if price.rises == _PINNED or (followed and price.stream != self._stream):
            price = price._replace(rises=min(price.rises, self._rises), stream=self._stream if followed else price.stream)
        self._unread.discard(cell)
        self._prices[cell] = price

    def _pin(self, cell: int, price: _Price) -> None:
        self._prices[cell] = price._replace(watermark=self._watermark_of(price), rises=_PINNED)
        self._unread.add(cell)

    def _hear(self, m: dict, stream: int = 0) -> None:
        """Takes a multiplier from another way. If a stream is given, the read began after its snapshot."""
        cell = int(m["cell"], 16)
        with self._locked():
            if m["product"] == self._product and self._holds(cell):
                owner = m["owner_region"], m["owner_node"], m.get("published_label", m.get("label", ""))
                price = _Price(
                    m["epoch"], m["version"], round(m["multiplier"] * 100), round(m["previous"] * 100), m["demand"], m["supply"], m["policy_version"],
                    int(m["cap"] or "0", 16), m["published_ms"], owner, m["watermark_ms"], self._rises,
                )  # fmt: skip
                self._keep(cell, price, stream == self._stream)

    def _locked(self) -> threading.Lock:
        """Returns the lock of the prices. Its first use in a process starts the threads, which a fork doesn't copy."""
        lock, started = self._locks.get()
        if started.acquire(blocking=False):
            for work in (self._run, self._keep_reading):
                threading.Thread(target=work, daemon=True, name="twinsurge-mirror").start()
        return lock

    def _open(self, timeout: float) -> None:
        self._locked()
        if not self._opened.wait(timeout):
            self._end(self._failure)
        if self._ended:
            raise self._ended
        self._read_unread()

    def _end(self, why: Error) -> None:
        self._ended = self._ended or why
        self._client._mirrors.discard(self)
        self._opened.set()

    def _run(self) -> None:
        """Keeps a stream open, at one node after another."""
        client, last, served = self._client, None, time.monotonic()
        while not self._ended:
            client._refresh_routes()
            nodes = [node for region in client._regions(time.monotonic() - served) for node in sorted(by_standing(client._nodes[region]), key=lambda n: n is last)]
            try:
                if nodes:
                    last = min(nodes, key=Node.suspect)
                    self._follow(last.stream(self._path, client._patience))
                    served = time.monotonic()
            except Error as error:
                self._failure = error
                if last and client._ends_stream(last, error):
                    self._end(error)
                time.sleep(error.retry_after)
            time.sleep(random.uniform(0.02, 0.1))

    def _follow(self, updates: Iterator[dict | None]) -> None:
        rose_at = math.inf
        for i, update in enumerate(filter(None, updates)):
            with self._locked():
                if i == 0:
                    self._begin(update["area"])
                rose = self._apply(update)
            if rose or update["snapshot_done"]:
                rose_at = time.monotonic()
                self._opened.set()
            if rose and not update["snapshot_done"]:
                self._patience = _FIRST_PATIENCE
            if time.monotonic() - rose_at > self._patience:  # the node may be cut off from the holders; in a cut no other is better off
                self._patience = min(2 * self._patience, _LONGEST_PATIENCE)
                return
            if self._ended:
                return

    def _begin(self, parts: list[str]) -> None:
        self._stream += 1
        self._live = False
        if self._parts:
            return
        for part in map(int, parts):
            self._parts.setdefault(part >> 52 & 15, set()).add(part)
        for (name, product), stamp in self._client._seen.copy().items():  # from here on, _hear is told
            if product == self._product and self._holds(int(name, 16)):
                self._pin(int(name, 16), _Price(*stamp))

    def _apply(self, update: dict) -> bool:
        """Takes an update of the present stream, and reports whether the watermark has risen."""
        for step in update["steps"]:
            owner = step["owner_region"], step["owner_node"], step.get("label", "")
            term, date, watermark = step["range_term"], step["date_ms"], step["watermark_ms"]
            numbers = [iter(_varints(base64.b64decode(step["rows"])))] * _NUMBERS_PER_ROW
            for cell, zone_term, version, age, value, previous, demand, supply, policy, cap in zip(*numbers):
                value, previous = _hundredths(value), _hundredths(previous)
                price = _Price(zone_term << 32 | term, version, value, previous, demand, supply, policy, cap, date - age, owner, watermark, self._rises, self._stream)
                self._keep(cell, price, True)
        if update["snapshot_done"]:
            self._live = True
            for cell, price in self._prices.items():
                if price.stream != self._stream and price.value != _PAR:
                    self._pin(cell, price)
        if update["watermark_ms"]:
            self._node_lead = update["watermark_ms"] + int(update["age_ms"]) - time.monotonic() * 1000
        if update["watermark_ms"] <= self._watermark:
            return False
        self._watermark = update["watermark_ms"]
        self._rises += 1
        return True

    def _keep_reading(self) -> None:
        while not self._ended:
            time.sleep(_UNREAD_PERIOD)
            self._read_unread()

    def _read_unread(self) -> None:
        """Reads the cells that the stream has not named. Only that can tell whether their surges ended before the snapshot."""
        with self._locked():
            cells = [f"{cell:x}" for cell in self._unread] if self._live else []
            stream = self._stream
        for i in range(0, len(cells), _MAX_CELLS):
            try:
                answers = self._client._ask("/v1/multipliers:read", {"cells": cells[i : i + _MAX_CELLS], "product": self._product})["multipliers"]
            except Error:
                return  # they stay unread, and go stale
            for answer in filter(self._client._remember, answers):
                self._hear(answer, stream)


def _hundredths(code: int) -> int:
    return code * 10 if code < _FIRST_FINE_CODE else code - _FIRST_FINE_CODE


def _parent(cell: int, resolution: int) -> int:
    return cell & ~(15 << 52) | resolution << 52 | (1 << 3 * (15 - resolution)) - 1


def _varints(data: bytes) -> list[int]:
    numbers, number, shift = [], 0, 0
    for byte in data:
        if byte < 0x80:
            numbers.append(number | byte << shift)
            number = shift = 0
        else:
            number |= (byte & 0x7F) << shift
            shift += 7
    return numbers
