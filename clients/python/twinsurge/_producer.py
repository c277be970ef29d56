"""Numbering and batching of events."""

import secrets

from ._client import Ack
from ._nodes import Error

_REFUSED_FOR_GOOD = ("invalid", "too_old", "too_new", "too_large", "identity_reused")


class Producer:
    """Gives events their identities, and sends them in batches. It is for one thread.

    Leave source out for a fresh name, which can never clash. Give it, with
    first_seq, only if a restart will produce the same events in the same order.
    Nothing is sent in the background: call flush, or use "with".

    If a send raises Error with a reason such as "too_old", that batch is dropped as
    a whole. Otherwise it is kept, with its identities, for the next flush; so
    never produce an event again because produce raised.
    """

    def __init__(self, client, *, source_prefix="", source=None, first_seq=0, batch_events=1000):
        self.source = source_prefix + (source or secrets.token_hex(16))
        self._client, self._batch_events = client, batch_events
        self._seq, self._events = first_seq, []  # the seq is that of _events[0]
        self._ack = Ack()

    def produce(self, **event):
        """Takes the fields of one event, and sends the batch if it is full."""
        self._events.append(event)
        if len(self._events) >= self._batch_events:
            self.flush()

    def flush(self):
        """Returns once everything produced is stored, with an Ack that covers it all, since the first."""
        while self._events:
            batch = self._events[: self._batch_events]
            try:
                self._ack = self._ack.join(self._client.send(self.source, self._seq, batch))
            except Error as error:
                if error.reason in _REFUSED_FOR_GOOD:
                    self._drop(len(batch))
                raise
            self._drop(len(batch))
        return self._ack

    def _drop(self, count):
        self._seq += count
        del self._events[:count]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.flush()
