"""Calls to single nodes, and which of them to ask."""

import contextlib
import http.client
import json
import queue
import random
import threading
import time
from typing import Any, Optional
from urllib.parse import parse_qs, urlencode, urlsplit

from ._process import PerProcess, this_process

_SUSPECT_FOR = 10  # seconds that a silent node stays at the back of the queue
_STRAGGLERS = 1.0  # seconds for which the other given addresses are awaited, once as many have answered
_LONGEST_PATH = 4096  # proxies refuse twice that
_MAX_IDLE = 8  # connections kept to each node
# For the refusals that carry no reason, such as a proxy's. Any other from 300 to 499 is "rejected".
_REASONS = {401: "unauthenticated", 403: "forbidden", 408: "unavailable", 413: "too_large", 414: "too_large", 429: "overloaded", 431: "too_large"}
_TEXT_FIELDS = {"product", "cell", "name", "url", "owner_node", "id", "cap", "reason", "next", "rows", "products", "cluster"}  # which may be all digits
_TEXT_FIELDS |= {"target", "set_by", "lifted_by", "signal", "node", "message", "first_id", "label", "published_label"}
_NUMBER_LISTS = {"replaces"}


class Error(Exception):
    """A request that failed. reason is one of the API's, such as "too_old" or "not_owner".

    If a send was refused for one of its events, index is that event's place among
    them, event the event itself, and field the name to blame. Otherwise they are None.
    From a Producer, refused has such an Error for each event that was refused. Its maybe_stored
    says that an earlier attempt at that event got no clear answer, so it may count after all.
    """

    def __init__(self, reason, message, retry_after=0.0, *, index=None, event=None, field=None, maybe_stored=False):
        super().__init__(f"{reason}: {message}")
        self.reason, self.message, self.retry_after = reason, message, retry_after
        self.index, self.event, self.field, self.maybe_stored = index, event, field, maybe_stored
        self.refused = []

    def __reduce__(self) -> tuple:
        return type(self), (self.reason, self.message), vars(self)


def _is_number(field: str, text: str) -> bool:
    return field not in _TEXT_FIELDS and (text.lstrip("-") if field == "sum" else text).isdecimal()


def _typed(field: str, value: Any) -> Any:
    if field in _NUMBER_LISTS and isinstance(value, list):
        return [int(text) for text in value]
    return int(value) if isinstance(value, str) and _is_number(field, value) else value


def _decode(text):
    """Parses an answer, turning its 64-bit integers from strings into ints."""

    def convert(fields):
        return {k: _typed(k, v) for k, v in fields.items()}

    return json.loads(text, object_hook=convert)


def _builtin(value: Any) -> Any:
    """Returns a scalar or an array of NumPy's or pandas's as Python's own, without importing either."""
    if not hasattr(value, "tolist"):
        raise TypeError(f"Object of type {type(value).__name__} is not JSON serializable")
    if getattr(getattr(value, "dtype", None), "kind", "") in ("m", "M"):  # tolist may give a bare count, in any unit
        raise TypeError(f"give a {value.dtype} as a whole number of milliseconds")
    return value.tolist()


def _refusal(response):
    text = response.read(1 << 16).decode(errors="replace")
    try:
        message = json.loads(text)["message"]
    except (ValueError, KeyError, TypeError):
        message = f"status {response.status}: {text[:200]}"
    reason = response.getheader("Twinsurge-Reason") or _REASONS.get(response.status, "rejected" if 300 <= response.status < 500 else "unavailable")
    wait = response.getheader("Retry-After", "")
    return Error(reason, message, min(int(wait), 60) if wait.isdecimal() else 0)


class Call:
    """One request. streamed names the stream that can carry it, the field there, and what to put in that."""

    def __init__(self, path, request=None, method=None, streamed=None, *, either_region=False):
        self.either_region = either_region
        if len(path) > _LONGEST_PATH and "area" in (query := parse_qs(urlsplit(path).query, keep_blank_values=True)):
            request = {"area": query.pop("area")}
            path = f"{urlsplit(path).path}?{urlencode(query, doseq=True)}"
        self.path, self._request, self.streamed = path, request, streamed
        self.method = method or ("GET" if request is None else "POST")
        self._body, self.attempts = None, 0

    def body(self):
        if self._request and not self._body:
            try:
                self._body = json.dumps(self._request, default=_builtin).encode()
            except (TypeError, ValueError, RecursionError) as cause:
                raise Error("invalid", f"it can't be written as JSON: {cause}") from cause
        return self._body


class _Pool:
    """The idle connections to one node."""

    def __init__(self):
        self._idle, self._lock = [], threading.Lock()

    def take(self):
        with self._lock:
            return self._idle.pop() if self._idle else None

    def keep(self, connection):
        with self._lock:
            if connection.sock and len(self._idle) < _MAX_IDLE:
                self._idle.append(connection)
            else:
                connection.close()


class Caller:
    """A client's credentials, and the one cluster that it talks to: the one that was stated, or else the first to answer."""

    def __init__(self, token: Optional[str], ssl_context: Any, cluster: Optional[str]) -> None:
        token = (token or "").lstrip("\ufeff").strip()  # as a file has it
        if not all(" " < character <= "~" for character in token):
            raise Error("unauthenticated", "the token has a space, a line break or a character that no token has: give just what 'twinsurge token' printed")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self.ssl_context = ssl_context
        self.join(cluster)

    @property
    def cluster(self) -> str:
        return self._headers.get("Twinsurge-Cluster-Name", "")

    def join(self, cluster: Optional[str]) -> bool:
        """Takes a cluster for the caller's own, if it has none yet. It returns False if it has another."""
        return not cluster or self._headers.setdefault("Twinsurge-Cluster-Name", cluster) == cluster

    def headers(self, region: Optional[str]) -> dict[str, str]:
        return {**self._headers, **({"Twinsurge-Region": region} if region else {})}

    def identify(self, given: list["Node"], timeout: float) -> None:
        """Learns the cluster from the addresses that the user gave, and fails if they disagree. If it was stated, it fails only if all are another's.

        One address of several may have gone to another cluster while the rest are down. So a caller with
        no name and no token, which any other cluster would refuse, needs two addresses to agree.
        """
        given = list({node.url: node for node in given}.values())
        stated, answers = self.cluster, queue.SimpleQueue()
        if not stated and len(given) == 1:
            return  # its first answer will tell
        for node in given:
            threading.Thread(target=lambda node=node: answers.put((node.url, node.look_up(timeout))), daemon=True).start()
        named: list[tuple[str, str]] = []
        deadline, silence, answered = None, None, 0
        for heard in range(len(given)):
            if deadline and answered >= len(given) - heard:
                deadline = min(deadline, time.monotonic() + _STRAGGLERS)
            try:
                url, cluster = answers.get(timeout=deadline and max(deadline - time.monotonic(), 0))
            except queue.Empty:
                break
            if isinstance(cluster, Error):
                silence = cluster
                continue
            if stated and cluster in (stated, None):
                return
            answered += 1
            deadline = deadline or time.monotonic() + 3 * _STRAGGLERS  # a few may all have gone to another cluster
            named += [(cluster, url)] if cluster else []
        if silence and not answered:
            raise silence
        found = ", and ".join(f"{url} is of cluster {cluster}" for cluster, url in dict(named).items())
        if stated and len(named) == len(given):
            raise Error("misdirected", f"no address is of cluster {stated}: {found}")
        if not stated and len(dict(named)) > 1:
            raise Error("misdirected", f"the addresses are of two clusters: {found}; leave one out, or state the cluster")
        if not stated and "Authorization" not in self._headers and len(named) == 1:
            raise Error("unavailable", f"no node answers to confirm that {found}; if that is the right cluster, name it with cluster={named[0][0]!r}")
        self.join(named[0][0] if named else None)


class Node:
    """One node, in one region if that is given. Silence is raised as "unavailable", like a broken answer or one from another cluster or region."""

    def __init__(self, url, caller, region=None):
        self.url, self.region, self._caller = url, region, caller
        self._address = urlsplit(url)
        if self._address.scheme not in ("http", "https") or not self._address.hostname:
            raise ValueError(f"{url!r} is not a node's URL, such as http://127.0.0.1:7600")
        self._pool = PerProcess(_Pool)
        self._suspect_until = 0.0
        self.given = False  # the user gave its address, which works even where the advertised ones don't
        self.has_answered = False

    def suspect(self):
        return time.monotonic() < self._suspect_until

    def has_been_silent(self) -> bool:
        return self._suspect_until > 0

    def call(self, call, timeout):
        if connection := self._pool.get().take():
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

    def look_up(self, timeout: float) -> Any:
        """Returns the cluster at this address, None if the answer names none, or the Error of its silence."""
        try:
            with contextlib.closing(self._connect(timeout)) as connection:
                connection.request("GET", self._address.path + "/healthz")
                response = connection.getresponse()
                if response.status >= 500 and not response.getheader("Twinsurge-Cluster-Name"):
                    return self._silence(f"a proxy has no node behind it: status {response.status}")
                return response.getheader("Twinsurge-Cluster-Name") or (self._cluster_by_routes(timeout) if response.status == 200 else None)
        except (OSError, ValueError, http.client.HTTPException) as cause:
            return self._silence(cause)

    def _join(self, cluster: Optional[str]) -> None:
        if not self._caller.join(cluster):
            raise self._silence(f"the node at this address is of cluster {cluster}, not {self._caller.cluster}")

    def _cluster_by_routes(self, timeout: float) -> Optional[str]:
        """A node of version 4 neither refuses a call for another cluster nor signs its answers, but its routes say whose it is."""
        with contextlib.closing(self._connect(timeout)) as connection:
            connection.request("GET", self._address.path + "/v1/routes", headers=self._caller.headers(None))
            response = connection.getresponse()
            text = response.read()
        if response.status >= 500 or response.status == 429:
            raise http.client.HTTPException(f"it can't say whose node it is: status {response.status}")
        with contextlib.suppress(ValueError, AttributeError):  # a proxy's page names none
            return json.loads(text).get("cluster") or None
        return None

    def stream(self, path, timeout):
        """Yields objects, and None for a mere sign of life, until the stream ends or has given none for timeout."""
        connection, process = self._connect(timeout), this_process()
        try:
            response = self._request(connection, Call(path), {"Twinsurge-Keep-Alive": "true", "Twinsurge-Client-Version": "6"})
            try:
                for line in response:
                    yield _decode(line) if line.strip() else None
                    if this_process() != process:
                        return  # the connection is the parent's
            except (OSError, ValueError, http.client.HTTPException):
                return  # a node of an earlier release gives none in a quiet zone: the next connection tells if it is frozen
        except (OSError, http.client.HTTPException) as cause:
            raise self._silence(cause) from cause
        finally:
            connection.close()

    def close(self):
        while connection := self._pool.get().take():
            connection.close()

    def _connect(self, timeout):
        if self._address.scheme == "https":
            return http.client.HTTPSConnection(self._address.netloc, timeout=timeout, context=self._caller.ssl_context)
        return http.client.HTTPConnection(self._address.netloc, timeout=timeout)

    def _request(self, connection, call, headers=None):
        addressed = self._caller.headers(None if call.either_region else self.region)
        connection.request(call.method, self._address.path + call.path, call.body(), {"Content-Type": "application/json", **addressed, **(headers or {})})
        response = connection.getresponse()
        cluster, reason = response.getheader("Twinsurge-Cluster-Name"), response.getheader("Twinsurge-Reason")
        if not cluster and self._caller.cluster and (response.status == 200 or reason):
            cluster = connection.cluster = getattr(connection, "cluster", None) or self._cluster_by_routes(connection.timeout)
        self._join(cluster)
        if response.status == 421:
            raise self._silence(_refusal(response).message)
        if response.status == 404 and self._address.path:  # a path that leads nowhere says nothing of the request
            raise self._silence(_refusal(response))
        if response.status != 200:
            refusal = _refusal(response)
            if not reason and refusal.reason in ("unavailable", "rejected"):  # a proxy's word that the node is silent, or another program's answer
                self._suspect_until = time.monotonic() + _SUSPECT_FOR
            raise refusal
        return response

    def _exchange(self, connection, call):
        call.attempts += 1
        try:
            answer = _decode(self._request(connection, call).read())
        except BaseException:
            connection.close()
            raise
        self._pool.get().keep(connection)
        return answer

    def _silence(self, cause):
        self._suspect_until = time.monotonic() + _SUSPECT_FOR
        self.close()
        return Error("unavailable", f"no answer from {self.url}: {cause!r}")


def by_standing(nodes):
    """Orders nodes at random, with the suspects last. Given ones go first if the others have only ever been silent."""
    learned = [node for node in nodes if not node.given]
    out_of_reach = any(node.has_been_silent() for node in learned) and not any(node.has_answered for node in learned)
    return sorted(random.sample(nodes, len(nodes)), key=lambda node: (node.suspect(), out_of_reach and not node.given))


def worth_retrying(error: Error) -> bool:
    return error.reason in ("unavailable", "overloaded", "disk_full")
