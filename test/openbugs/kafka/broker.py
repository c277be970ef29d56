"""A real Kafka broker, from the jars in $KAFKA_JARS."""

import glob
import json
import os
import random
import shutil
import socket
import struct
import tempfile

from kit import TMP, Process, free_port, need, now, save, wait

CACHE = os.path.abspath(os.environ.get("KAFKA_JARS", ".cache"))


def big(form, *values):
    return struct.pack(">" + form, *values)


def name(text):
    return big("h", -1) if text is None else big("h", len(text)) + text.encode()


def many(*items):
    return big("i", len(items)) + b"".join(items)


def unsigned(n):
    return bytes([n]) if n < 128 else bytes([n % 128 + 128]) + unsigned(n // 128)


def zigzag(n):
    """A number as Avro and Kafka's records write it."""
    return unsigned(2 * n if n >= 0 else -2 * n - 1)


def sized(data):
    return zigzag(-1) if data is None else zigzag(len(data)) + data


def _crc_step(n):
    for _ in range(8):
        n = (n >> 1) ^ (0x82F63B78 if n & 1 else 0)
    return n


def _crc(data, steps=[_crc_step(n) for n in range(256)]):
    value = 0xFFFFFFFF
    for byte in data:
        value = steps[(value ^ byte) & 255] ^ (value >> 8)
    return value ^ 0xFFFFFFFF


class _Bytes:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, n):
        self.at += max(n, 0)
        return None if n < 0 else self.data[self.at - n : self.at]

    def number(self):
        n = shift = 0
        while True:
            byte = self.take(1)[0]
            n, shift = n | (byte & 127) << shift, shift + 7
            if byte < 128:
                return -(n + 1) // 2 if n & 1 else n // 2

    def sized(self):
        return self.take(self.number())


JAVA = ["java", "-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData", f"-Djava.io.tmpdir={TMP}"]


class Kafka:
    """One broker. It stores batches uncompressed, so that this file can read them."""

    def __init__(self, *settings, more_listeners=""):
        jars = [folder for folder in (CACHE + "/kafka", CACHE) if glob.glob(folder + "/kafka_*.jar")]
        need(jars and shutil.which("java"), "give java, and Apache Kafka's jars in $KAFKA_JARS")
        self.java, self.data = [*JAVA, "-cp", jars[0] + "/*"], tempfile.mkdtemp(dir=TMP)
        self.port, quorum = free_port(), f"127.0.0.1:{free_port()}"
        self.address = f"127.0.0.1:{self.port}"
        self.settings = save(
            f"{self.port}.properties",
            "\n".join(
                [
                    "node.id=1",
                    "process.roles=broker,controller",
                    f"log.dirs={self.data}",
                    f"listeners=PLAINTEXT://{self.address},CONTROLLER://{quorum}{more_listeners}",
                    "controller.listener.names=CONTROLLER",
                    f"controller.quorum.voters=1@{quorum}",
                    "auto.create.topics.enable=false",
                    "compression.type=uncompressed",
                    "group.initial.rebalance.delay.ms=0",
                    "offsets.topic.num.partitions=1",
                    "offsets.topic.replication.factor=1",
                    "transaction.state.log.num.partitions=1",
                    "transaction.state.log.replication.factor=1",
                    "transaction.state.log.min.isr=1",
                    *settings,
                ]
            ),
        )
        identity = "".join(random.choices("abcdefghijklmnop", k=21)) + "A"
        need(
            Process(*self.java, "kafka.tools.StorageTool", "format", "-t", identity, "-c", self.settings).wait() == 0,
            "Kafka's disk was not formatted",
        )
        self.start()

    def start(self):
        self.process = Process(*self.java, "kafka.Kafka", self.settings)
        self.request(18, 0, b"", 0)

    def request(self, api, version, body, error_at):
        """Asks until the error code at that place of the reply is zero."""
        replies = [None]

        def once():
            try:
                with socket.create_connection(("127.0.0.1", self.port), 20) as link, link.makefile("rb") as incoming:
                    message = big("hhi", api, version, 7) + name("script") + body
                    link.sendall(big("i", len(message)) + message)
                    replies.append(incoming.read(int.from_bytes(incoming.read(4), "big"))[4:])
            except OSError:
                return False
            return replies[-1][error_at : error_at + 2] == b"\0\0"

        need(wait(once, 70), f"Kafka answered request {api} with {replies[-1]}")
        return replies[-1]

    def create(self, *topics, partitions=1, **settings):
        for topic in topics:
            pairs = many(*(name(key.replace("_", ".")) + name(value) for key, value in settings.items()))
            self.request(19, 2, many(name(topic) + big("ih", partitions, 1) + many() + pairs) + big("i?", 9000, False), 10 + len(topic))

    def delete(self, topic):
        self.request(20, 1, many(name(topic)) + big("i", 9000), 10 + len(topic))

    def set_offset(self, group, topic, offset, partition=0):
        """What 'kafka-consumer-groups.sh --reset-offsets' commits: an offset with no epoch and no metadata."""
        self.request(10, 0, name(group), 0)
        body = name(group) + big("i", -1) + name("") + many(name(topic) + many(big("iq", partition, offset) + name("")))
        self.request(8, 5, body, 18 + len(topic))

    def write(self, topic, values, partition=0, at=None, keys=None):
        rows = [b"\0\0" + zigzag(n) + sized(keys and keys[n]) + sized(value) + b"\0" for n, value in enumerate(values)]
        tail = big("hiqqqhii", 0, len(rows) - 1, at or now(), at or now(), -1, -1, -1, len(rows)) + b"".join(map(sized, rows))
        batch = big("qiibI", 0, len(tail) + 9, -1, 2, _crc(tail)) + tail
        self.request(0, 3, name(None) + big("hi", -1, 9000) + many(name(topic) + many(big("ii", partition, len(batch)) + batch)), 14 + len(topic))

    def edge(self, topic, which=-1, partition=0):
        """A partition's end, or with -2 its start."""
        return int.from_bytes(self.request(2, 1, big("i", -1) + many(name(topic) + many(big("iq", partition, which))), 14 + len(topic))[-8:], "big")

    def read(self, topic, partition=0):
        """Each record of a partition, as (key, value, headers)."""
        found, offset, end = [], self.edge(topic, -2, partition), self.edge(topic, -1, partition)
        while offset < end:
            asked = big("iiiib", -1, 0, 0, 1 << 24, 0) + many(name(topic) + many(big("iqi", partition, offset, 1 << 24)))
            data = self.request(1, 4, asked, 18 + len(topic))[44 + len(topic) :]
            while len(data) >= 61 and len(data) >= (size := 12 + int.from_bytes(data[8:12], "big")):
                rows, first, data = _Bytes(data[61:size]), int.from_bytes(data[:8], "big"), data[size:]
                while rows.at < len(rows.data):
                    row = _Bytes(rows.sized()[1:])
                    row.number()
                    at, key, value = first + row.number(), row.sized(), row.sized()
                    headers = {row.sized().decode(): (row.sized() or b"").decode() for _ in range(row.number())}
                    if at >= offset:
                        found.append((key, value, headers))
                        offset = at + 1
        return found

    def prices(self, topic, cell):
        """The (version, multiplier) of each of a cell's records in a sink's topic."""
        return [(int(m["version"]), m["multiplier"]) for m in (json.loads(value) for _, value, _ in self.read(topic)) if m["cell"] == cell]

    def segment(self, topic, partition=0):
        return f"{self.data}/{topic}-{partition}/{'0' * 20}.log"

    def expire(self, topic, offset, partition=0):
        """Removes the records before an offset, as retention does."""
        self.request(21, 0, many(name(topic) + many(big("iq", partition, offset))) + big("i", 9000), 26 + len(topic))
