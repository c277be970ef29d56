"""Sends and reads over gRPC streams. Only this file needs grpcio and protobuf."""

import itertools
import queue
import ssl
import threading
from concurrent import futures

import grpc
from google.protobuf import descriptor_pb2, descriptor_pool, empty_pb2, message_factory, unknown_fields

from ._nodes import Error, Node
from ._process import this_process

_SERVICE = "twinsurge.v1.Surge"
_REFLECT = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"
_BY_SYMBOL = 4  # the field of reflection's request that asks for a symbol's files, and that of its answer that has them
_OPTIONS = [("grpc.max_receive_message_length", -1), ("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0)]
_GRPC_PROCESS = this_process()  # grpcio's threads and sockets don't survive a fork


class StreamingNode(Node):
    """A Node that takes sends and reads on two streams, which all threads share, and other calls over HTTP.

    In a process that was forked after this module was loaded, all calls go over HTTP.
    """

    def __init__(self, url, caller, region=None):
        super().__init__(url, caller, region)
        self._link, self._linking = None, threading.Lock()

    def call(self, call, timeout):
        if not call.streamed or this_process() != _GRPC_PROCESS:
            return super().call(call, timeout)
        name, field, request = call.streamed
        try:
            stream = self._linked(timeout).streams[name]
            try:
                message = stream.request_type(**{field: request})
            except (TypeError, ValueError, OverflowError):
                return super().call(call, timeout)  # JSON takes more forms, and the node says best what is wrong
            call.attempts += 1
            return stream.ask(message, timeout, self._vouch)
        except (grpc.RpcError, futures.TimeoutError) as cause:
            ending = _refusal(cause) or self._silence(cause)
            if ending.reason not in ("too_large", "invalid"):
                raise ending from cause
        return super().call(call, timeout)  # one request has ended the stream, and it may be another thread's

    def close(self):
        super().close()
        if this_process() == _GRPC_PROCESS:
            with self._linking:
                self._unlink()

    def _vouch(self, cluster, timeout):
        """Fails unless a stream's node is of the caller's cluster. One of version 4 signs no answer, and so is asked."""
        if not cluster and self._caller.cluster and isinstance(cluster := self.look_up(timeout), Error):
            raise cluster
        self._join(cluster)

    def _linked(self, timeout):
        """It dials without the lock, or threads would wait for a frozen node one after another."""
        if (link := self._link) and not link.ended():
            return link
        link = _Link(self._dial(), [(name.lower(), value) for name, value in self._caller.headers(self.region).items()], timeout)
        with self._linking:
            if self._link and not self._link.ended():
                link.close()
            else:
                self._unlink()
                self._link = link
            return self._link

    def _unlink(self):
        if self._link:
            self._link.close()
        self._link = None

    def _dial(self):
        if self._address.scheme == "http":
            return grpc.insecure_channel(self._address.netloc, _OPTIONS)
        context = self._caller.ssl_context
        roots = context.get_ca_certs(binary_form=True) if context else []
        pem = "".join(map(ssl.DER_cert_to_PEM_cert, roots)).encode()
        return grpc.secure_channel(self._address.netloc, grpc.ssl_channel_credentials(pem or None), _OPTIONS)


class _Link:
    """One connection. It has the schema from the node, so no generated code can fall behind."""

    def __init__(self, channel, metadata, timeout):
        self._channel = channel
        try:
            question = bytes([_BY_SYMBOL << 3 | 2, len(_SERVICE)]) + _SERVICE.encode()
            (answer,) = channel.stream_stream(_REFLECT)(iter([question]), timeout=timeout, metadata=metadata)
        except grpc.RpcError:
            channel.close()
            raise
        (found,) = (f.data for f in unknown_fields.UnknownFieldSet(empty_pb2.Empty.FromString(answer)) if f.field_number == _BY_SYMBOL)
        pool = descriptor_pool.DescriptorPool()
        message_factory.GetMessages(descriptor_pb2.FileDescriptorSet.FromString(found).file, pool)
        methods = pool.FindServiceByName(_SERVICE).methods_by_name
        self.streams = {name: _Stream(channel, methods[name], metadata) for name in ("SendStream", "ReadStream")}

    def ended(self):
        return any(stream.failure for stream in self.streams.values())

    def close(self):
        self._channel.close()


class _Stream:
    """Matches answers to their requests. It opens on first use, as a token may allow only one of the two."""

    def __init__(self, channel, method, metadata):
        self.request_type, answer_type = map(message_factory.GetMessageClass, (method.input_type, method.output_type))
        self.failure, self._cluster, self._vouched = None, None, False
        start = channel.stream_stream(f"/{_SERVICE}/{method.name}", self.request_type.SerializeToString, answer_type.FromString)
        self._outbox, self._waiting, self._ids, self._lock = queue.SimpleQueue(), {}, itertools.count(), threading.Lock()
        self._receiver = threading.Thread(target=self._receive, args=(lambda: start(iter(self._outbox.get, None), metadata=metadata),), daemon=True)

    def ask(self, message, timeout, vouch):
        with self._lock:
            if self.failure:
                raise self.failure
            message.id = next(self._ids)
            answered = self._waiting[message.id] = futures.Future()
            if message.id == 0:
                self._receiver.start()
        self._outbox.put(message)
        answer = answered.result(timeout)
        if not self._vouched:
            vouch(self._cluster, timeout)
            self._vouched = True
        if answer.HasField("refusal"):
            raise Error(answer.refusal.reason, answer.refusal.message, answer.refusal.retry_after_seconds)
        return _plain(getattr(answer, answer.WhichOneof("answer")))

    def _receive(self, start):
        failure = grpc.RpcError("the stream has ended")
        try:
            answers = start()
            self._cluster = dict(answers.initial_metadata() or ()).get("twinsurge-cluster-name")
            for answer in answers:
                self._waiting.pop(answer.id).set_result(answer)
        except grpc.RpcError as error:
            failure = error
        except ValueError:
            pass  # the channel was closed before the stream could start
        with self._lock:
            self.failure = failure
        self._outbox.put(None)
        for answered in self._waiting.values():
            answered.set_exception(failure)


def _refusal(error):
    """Returns the Error that a node ended a stream with, or None if it gave no reason, or is not the node that was meant."""
    if not isinstance(error, grpc.Call):
        return None
    said = dict(error.trailing_metadata() or ())
    if said.get("twinsurge-reason", "misdirected") != "misdirected":
        return Error(said["twinsurge-reason"], error.details(), int(said.get("retry-after", 0)))
    reason = {grpc.StatusCode.UNAUTHENTICATED: "unauthenticated", grpc.StatusCode.PERMISSION_DENIED: "forbidden"}.get(error.code())
    return reason and Error(reason, error.details())


def _plain(message):
    """Returns what the same answer gives as JSON."""
    fields = {}
    for field in message.DESCRIPTOR.fields:
        value = getattr(message, field.name)
        if field.message_type and field.message_type.GetOptions().map_entry:
            fields[field.name] = {k: _plain(v) if hasattr(v, "DESCRIPTOR") else v for k, v in value.items()}
        elif not field.has_presence:
            fields[field.name] = value if isinstance(value, (int, float, str)) else [_plain(v) if field.message_type else v for v in value]
        elif message.HasField(field.name):
            fields[field.name] = _plain(value) if field.message_type else value
    return fields
