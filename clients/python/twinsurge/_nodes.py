"""Calls to single nodes, and which of them to ask."""

import functools
import http.client
import json
import random
import threading
import time
from urllib.parse import urlsplit

_SUSPECT_FOR = 10  # seconds that a silent node stays at the back of the queue
_MAX_IDLE = 8  # connections kept to each node
_REASONS = {401: "unauthenticated", 403: "forbidden", 413: "too_large", 429: "overloaded"}  # for a proxy's refusals
_TEXT_FIELDS = {"product", "cell", "name", "url", "owner_node", "id", "cap", "reason"}  # which may be all digits


class Error(Exception):
    """A request that failed. reason is one of the API's, such as "too_old" or "not_owner".

    If a send was refused for one of its events, index is that event's place among
    them, event the event itself, and field the name to blame. Otherwise they are None.
    """

    def __init__(self, reason, message, retry_after=0.0, *, index=None, event=None, field=None):
        super().__init__(f"{reason}: {message}")
        self.reason, self.message, self.retry_after = reason, message, retry_after
        self.index, self.event, self.field = index, event, field


def _decode(text):
    """Parses an answer, turning its 64-bit integers from strings into ints."""

    def convert(fields):
        return {k: int(v) if isinstance(v, str) and v.isdecimal() and k not in _TEXT_FIELDS else v for k, v in fields.items()}

    return json.loads(text, object_hook=convert)


def _refusal(response):
    text = response.read(1 << 16).decode(errors="replace")
    try:
        message = json.loads(text)["message"]
    except (ValueError, KeyError, TypeError):
        message = f"status {response.status}: {text[:200]}"
    reason = response.getheader("Twinsurge-Reason") or _REASONS.get(response.status, "unavailable")
    wait = response.getheader("Retry-After", "")
    return Error(reason, message, min(int(wait), 60) if wait.isdecimal() else 0)


class Call:
    """One request. streamed names the stream that can carry it, the field there, and what to put in that."""

    def __init__(self, path, request=None, method=None, streamed=None):
        self.path, self._request, self.streamed = path, request, streamed
        self.method = method or ("GET" if request is None else "POST")

    @functools.cached_property
    def body(self):
        return self._request and json.dumps(self._request).encode()


class Node:
    """One node. Silence, like any broken answer, is raised as "unavailable"."""

    def __init__(self, url, token, ssl_context):
        self.url = url
        self._address = urlsplit(url)
        if self._address.scheme not in ("http", "https") or not self._address.hostname:
            raise ValueError(f"{url!r} is not a node's URL, such as http://127.0.0.1:7600")
        self._headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {token}"} if token else {})}
        self._ssl_context = ssl_context
        self._idle, self._lock = [], threading.Lock()
        self._suspect_until = 0.0

    def suspect(self):
        return time.monotonic() < self._suspect_until

    def call(self, call, timeout):
        with self._lock:
            connection = self._idle.pop() if self._idle else None
        if connection:
            connection.sock.settimeout(timeout)
            try:
                return self._exchange(connection, call)
            except ConnectionError:
                pass  # the node may only have closed an idle connection, and every call is safe to repeat
            except (OSError, ValueError, http.client.HTTPException) as cause:
                raise self._silence(cause) from cause
        try:
            return self._exchange(self._connect(timeout), call)
        except (OSError, ValueError, http.client.HTTPException) as cause:
            raise self._silence(cause) from cause

    def stream(self, path, timeout):
        """Yields objects until the stream ends, or has been quiet for timeout."""
        connection = self._connect(timeout)
        try:
            response = self._request(connection, Call(path))
            try:
                yield from map(_decode, response)
            except (OSError, ValueError, http.client.HTTPException):
                return  # a quiet zone and a frozen node look alike: the next connection tells
        except (OSError, http.client.HTTPException) as cause:
            raise self._silence(cause) from cause
        finally:
            connection.close()

    def close(self):
        with self._lock:
            idle, self._idle = self._idle, []
        for connection in idle:
            connection.close()

    def _connect(self, timeout):
        if self._address.scheme == "https":
            return http.client.HTTPSConnection(self._address.netloc, timeout=timeout, context=self._ssl_context)
        return http.client.HTTPConnection(self._address.netloc, timeout=timeout)

    def _request(self, connection, call):
        connection.request(call.method, call.path, call.body, self._headers)
        response = connection.getresponse()
        if response.status != 200:
            raise _refusal(response)
        return response

    def _exchange(self, connection, call):
        try:
            answer = _decode(self._request(connection, call).read())
        except BaseException:
            connection.close()
            raise
        with self._lock:
            if connection.sock and len(self._idle) < _MAX_IDLE:
                self._idle.append(connection)
            else:
                connection.close()
        return answer

    def _silence(self, cause):
        self._suspect_until = time.monotonic() + _SUSPECT_FOR
        self.close()
        return Error("unavailable", f"no answer from {self.url}: {cause!r}")


def by_standing(nodes):
    """Orders nodes at random, with the suspects last."""
    return sorted(random.sample(nodes, len(nodes)), key=Node.suspect)
