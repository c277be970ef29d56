"""Numbering and batching of events."""

import numbers
import re
import secrets

from ._client import _MAX_EVENTS, Ack, Client, _whole
from ._nodes import Error
from ._process import this_process

_REFUSED_FOR_GOOD = ("invalid", "too_old", "too_new", "too_large", "identity_reused")
_AGE_LIMIT = re.compile(r"events\[\d+\]\.time_ms: -?\d+(?P<words> is more than (?P<allowed>\S+) (?:before|after) now \((?P<now>\d+)\).*)", re.S)
_UNIT_MS = {"h": 3_600_000, "m": 60_000, "s": 1000, "ms": 1}


class Producer:
    """Gives events their identities, and sends them in batches. It is for one thread.

    Leave source out for a fresh name, which can never clash. Give it, with
    first_seq, only if a restart will produce the same events in the same order.
    A fresh name uses the logs that the cluster has when the Producer is made: see Client.spread.
    Nothing is sent in the background: call flush, or use "with".

    An event that is refused, as "too_old" or "invalid" for example, costs only itself.
    Once the others are stored, flush raises an Error whose refused lists each such
    event, with its index among all that were produced; one whose maybe_stored is true may
    count all the same. After any other Error the events are kept, with their identities,
    for the next flush. produce raises what flush does, and has then taken its event;
    so never produce an event again because it raised.

    In a forked process it goes on under a fresh name, and what was waiting at the fork counts
    once, whichever process flushes it. If it was given a source, produce raises RuntimeError there.
    """

    def __init__(self, client, *, source_prefix="", source=None, first_seq=0, batch_events=1000):
        self.source = source_prefix + source if source else _fresh_name(client, source_prefix)
        self._prefix, self._named, self._process = source_prefix, bool(source), this_process()
        self._client, self._batch_events = client, min(batch_events, _MAX_EVENTS)
        self._first_seq, self._produced = _whole(first_seq), 0
        self._open = None  # the batch that takes events
        self._unsettled = []  # (a batch, the places in it of one request's events); the last goes first
        self._ack, self._refused = Ack(), []

    def produce(self, **event):
        """Takes the fields of one event, and flushes if the batch is full."""
        if self._process != this_process():
            self._leave_parent()
        self._open = self._open or _Batch(self.source, self._first_seq + self._produced, self._produced)
        self._open.events.append(event)
        self._produced += 1
        if len(self._open.events) + sum(len(places) for _, places in self._unsettled) >= self._batch_events:
            self.flush()

    def flush(self):
        """Returns once everything produced is stored, but for what it has raised as refused. Its Ack covers it all, since the first."""
        self._close_batch()
        while self._unsettled:
            self._unsettled[-1:] = self._attempt(*self._unsettled[-1])
        if self._refused:
            refused, self._refused = sorted(self._refused, key=lambda error: error.index), []
            raise _summary(refused)
        return self._ack

    def _leave_parent(self):
        if self._named:
            raise RuntimeError(f"the source {self.source!r} is the parent process's: make a Producer after the fork, with a source of its own")
        self._close_batch()
        self.source, self._process = _fresh_name(self._client, self._prefix), this_process()

    def _close_batch(self):
        if self._open:
            self._unsettled.insert(0, (self._open, range(len(self._open.events))))
            self._open = None

    def _attempt(self, batch, places):
        """Makes one request, and returns those that must follow. Events keep their seqs, since an earlier attempt may have stored them."""
        untried = set(places) - batch.in_doubt
        batch.in_doubt |= untried  # beforehand, as anything may interrupt the request
        try:
            self._ack = self._ack.join(self._client._send_spans(batch.source, batch.first_seq, batch.events, _spans(places), not self._named))
            return []
        except Error as error:
            if error.reason not in _REFUSED_FOR_GOOD:
                raise
            if not error.maybe_stored and error.reason != "identity_reused":  # which one log may say while another stores its part
                batch.in_doubt -= untried
            refused = batch.refused_by(error, places)
        self._refused += refused.values()
        rest = [place for place in places if place not in refused]
        # Halves find an event that the refusal doesn't name. And the later one goes first: the limit of age
        # moves on, so a backlog that was only ever trimmed to it would be refused until none of it was left.
        return [(batch, half) for half in (rest[: len(rest) // 2], rest[len(rest) // 2 :]) if half]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.flush()


def _fresh_name(client: Client, prefix: str) -> str:
    return client.spread(prefix + secrets.token_hex(16))


class _Batch:
    """Events with consecutive seqs. first_index is the place of the first among all that were produced."""

    def __init__(self, source, first_seq, first_index):
        self.source, self.first_seq, self.first_index, self.events = source, first_seq, first_index, []
        self.in_doubt = set()  # the places of the events that some attempt may have stored

    def refused_by(self, error, places):
        """Returns, by place, an Error for each event of a request that its refusal is known to hold for."""
        if error.index is not None:
            problems = {**self._beyond_limit(error, places), error.index: error.message.partition("]")[2]}
        elif len(places) == 1 or error.reason == "identity_reused":  # which the cluster may not notice of a part
            problems = dict.fromkeys(places, f": {error.message}")
        else:
            problems = {}
        return {place: self._error(error, place, problem) for place, problem in problems.items()}

    def _beyond_limit(self, error, places):
        """A refusal for an event's age gives the limit, which spares a request for each other event beyond it."""
        if not (age := _AGE_LIMIT.match(error.message)):
            return {}
        allowed = sum(float(n) * _UNIT_MS[unit] for n, unit in re.findall(r"([\d.]+)(ms|h|m|s)", age["allowed"]))
        side = -1 if error.reason == "too_old" else 1
        times = {place: self.events[place].get("time_ms") for place in places}
        return {
            place: f".time_ms: {time}{age['words']}"
            for place, time in times.items()
            if isinstance(time, numbers.Integral) and side * (int(time) - int(age["now"])) > round(allowed)
        }

    def _error(self, cause, place, problem):
        index = self.first_index + place
        return Error(cause.reason, f"events[{index}]{problem}", index=index, event=self.events[place], field=cause.field, maybe_stored=place in self.in_doubt)


def _spans(places):
    """Returns [start, stop] for each stretch of consecutive places."""
    spans = []
    for place in places:
        if spans and spans[-1][1] == place:
            spans[-1][1] += 1
        else:
            spans.append([place, place + 1])
    return spans


def _summary(refused):
    first = refused[0]
    message = f"{first.message} (refused events: {len(refused)}; the others are stored)"
    error = Error(first.reason, message, index=first.index, event=first.event, field=first.field, maybe_stored=first.maybe_stored)
    error.refused = refused
    return error
