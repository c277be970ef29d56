"""SendStream and ReadStream, with the schema that a node gives by reflection. Requests and answers have the form that they have over HTTP."""

import concurrent.futures
import contextlib
import itertools
import queue
import random
import threading
import urllib.parse

import grpc
from google.protobuf import descriptor_pb2, descriptor_pool, empty_pb2, json_format, message_factory, unknown_fields

from check_events import STATUS

SERVICE = "twinsurge.v1.Surge"
ANSWERS = dict(send="ack")  # a read's answer is named as its request is


def schema(channel):
    def field(message, number):
        return [f.data for f in unknown_fields.UnknownFieldSet(empty_pb2.Empty.FromString(message)) if f.field_number == number]

    file_containing_symbol = bytes([4 << 3 | 2, len(SERVICE)]) + SERVICE.encode()
    answer = next(channel.stream_stream("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo")(iter([file_containing_symbol]), timeout=4))
    files = {file.name: file for file in map(descriptor_pb2.FileDescriptorProto.FromString, field(field(answer, 4)[0], 1))}
    pool = descriptor_pool.DescriptorPool()

    def add(name):
        for dependency in files[name].dependency:
            add(dependency)
        pool.Add(files[name])

    add(next(iter(files)))
    return pool.FindServiceByName(SERVICE)


def as_json(message):
    return json_format.MessageToDict(message, always_print_fields_with_no_presence=True, preserving_proto_field_name=True)


def request_of(path, body):
    url = urllib.parse.urlsplit(path)
    if body:
        return {"/v1/events": "send", "/v1/cells:read": "cells", "/v1/multipliers:read": "multipliers"}[url.path], body
    cell, *rest = url.path.split("/")[3:]
    return "multiplier" if rest else "cell", dict(urllib.parse.parse_qsl(url.query), cell=cell)


class Stream:
    def __init__(self, channel, method, note):
        self.request, response = (message_factory.GetMessageClass(message) for message in (method.input_type, method.output_type))
        self.outbox, self.asked, self.ids, self.ended = queue.SimpleQueue(), {}, itertools.count(random.getrandbits(63)), False
        call = channel.stream_stream("/%s/%s" % (SERVICE, method.name), self.request.SerializeToString, response.FromString)
        threading.Thread(target=self.receive, args=(call(iter(self.outbox.get, None)), note), daemon=True).start()

    def receive(self, answers, note):
        name = random.getrandbits(63)
        with contextlib.suppress(grpc.RpcError):
            for answer in map(as_json, answers):
                number = int(answer.pop("id"))
                expected, waiter = self.asked.pop(number, (None, None))
                note(stream=name, id=number, expected=expected, got=next(iter(answer), None))
                if waiter:
                    waiter.set_result(answer)
        self.ended = True
        self.outbox.put(None)
        for _, waiter in list(self.asked.values()):
            waiter.set_result({})

    def ask(self, kind, request, timeout):
        number, waiter = next(self.ids), concurrent.futures.Future()
        self.asked[number] = ANSWERS.get(kind, kind), waiter
        self.outbox.put(json_format.ParseDict({"id": number, kind: request}, self.request()))
        try:
            answer = {} if self.ended else waiter.result(timeout)
        except concurrent.futures.TimeoutError:
            return dict(timed_out=not self.ended)
        if refusal := answer.get("refusal"):
            return dict(status=STATUS.get(refusal["reason"], 500), reason=refusal["reason"], retry_after=int(refusal["retry_after_seconds"]), body=refusal)
        body = answer.get(ANSWERS.get(kind, kind))
        return dict(status=200, body=body) if body else {}


class Streams:
    """One stream of each kind to each node, opened again when it ends."""

    def __init__(self, note):
        self.note, self.lock, self.service, self.channels, self.open = note, threading.Lock(), None, {}, {}

    def exchange(self, node, path, body, timeout):
        kind, request = request_of(path, body)
        url, method = node["url"], "SendStream" if kind == "send" else "ReadStream"
        with self.lock:
            if url not in self.channels:
                self.channels[url] = grpc.insecure_channel(urllib.parse.urlsplit(url).netloc, [("grpc.max_reconnect_backoff_ms", 1000), ("grpc.enable_http_proxy", 0)])
            try:
                self.service = self.service or schema(self.channels[url])
            except grpc.RpcError:
                return {}
            if (url, method) not in self.open or self.open[url, method].ended:
                self.open[url, method] = Stream(self.channels[url], self.service.methods_by_name[method], lambda **notes: self.note(node, **notes))
            stream = self.open[url, method]
        return stream.ask(kind, request, timeout)
