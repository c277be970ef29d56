"""Real nodes as separate processes, for the scripts in this folder. It needs only Linux and Python's standard library."""

import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback

EAST_ZONE, WEST_ZONE = "832a10fffffffff", "8328d5fffffffff"
HOMES = ["--zone-home", "%s=east,%s=west" % (EAST_ZONE, WEST_ZONE)]
BEGAN, KEPT = time.time(), []


class SetUp(Exception):
    """The script could not get as far as its question."""


def now():
    return int(time.time() * 1000)


def say(*words):
    print("%6.1f s " % (time.time() - BEGAN), *words, flush=True)


def nth_cell(zone, n):
    """The n-th of a zone's 117,649 cells of resolution 9."""
    index = int(zone, 16)
    for res, digit in enumerate([n // 7**i % 7 for i in reversed(range(6))], 4):
        index = index & ~(7 << 3 * (15 - res)) | digit << 3 * (15 - res)
    return "%x" % (index & ~(15 << 52) | 9 << 52)


def free_ports(count):
    low, high = map(int, os.environ.get("PORTS", "18000-19999").split("-"))
    for _ in range(300):
        first = low + count * random.randrange(max(1, (high + 1 - low) // count))
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(first, first + count):
                (last := held.enter_context(socket.socket())).bind(("127.0.0.1", port))
            KEPT.append(last.dup())  # so that no other script takes the same ports
            return first
    raise SetUp("no free ports")


class Link:
    """The link between the regions: a TCP proxy before each node's peer port."""

    def __init__(self):
        self.up, self.open, self.listeners = True, set(), []

    def serve(self, port, target):
        self.listeners.append(socket.create_server(("127.0.0.1", port)))
        threading.Thread(target=self.accept, args=(self.listeners[-1], target), daemon=True).start()

    def accept(self, listener, target):
        with contextlib.suppress(OSError):
            while True:
                a = listener.accept()[0]
                try:
                    b = socket.create_connection(("127.0.0.1", target)) if self.up else None
                except OSError:
                    b = None
                if not b:
                    a.close()
                    continue
                for x, y in (a, b), (b, a):
                    x.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    self.open.add(x)
                    threading.Thread(target=self.pump, args=(x, y), daemon=True).start()

    def pump(self, x, y):
        with contextlib.suppress(OSError):
            while (data := x.recv(1 << 16)) and self.up:
                y.sendall(data)
        for s in x, y:
            with contextlib.suppress(OSError):
                s.shutdown(socket.SHUT_RDWR)
        self.open.discard(x)
        x.close()

    def cut(self):
        self.up = False
        for s in list(self.open):
            with contextlib.suppress(OSError):
                s.shutdown(socket.SHUT_RDWR)

    def heal(self):
        self.up = True


def main(test):
    """Runs test(binary, control), which returns what is wrong, or nothing."""
    arguments = [a for a in sys.argv[1:] if a != "--control"]
    if len(arguments) != 1:
        print("usage: %s BINARY [--control]" % sys.argv[0])
        sys.exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong = test(os.path.abspath(arguments[0]), "--control" in sys.argv)
    except Exception as error:
        if not isinstance(error, SetUp):
            traceback.print_exc(file=sys.stdout)
        print("SET-UP FAILED:", error)
        sys.exit(2)
    print("BUG: " + wrong if wrong else "OK: the promise holds")
    sys.exit(1 if wrong else 0)


class Cluster:
    def __init__(self, binary, *flags, nodes=3, witness=False, secure=False, first=None):
        """first is an earlier release to found the cluster with."""
        self.binary, self.flags, self.first, self.witness, self.secure = binary, [*HOMES, *flags], first, witness, secure
        self.nodes = {r: ["%s-%d" % (r, n + 1) for n in range(nodes)] for r in ("east", "west")}
        self.east, self.west = self.nodes["east"], self.nodes["west"]
        self.seeds = {r: list(names[:3]) for r, names in self.nodes.items()}
        self.slot, self.process, self.link, self.env, self.tls, self.token, self.name = {}, {}, Link(), {}, None, None, None

    def __enter__(self):
        self.dir, self.base = tempfile.mkdtemp(prefix="operator-"), free_ports(80)
        self.run = tempfile.mkdtemp(prefix="operator-", dir="/dev/shm")
        try:
            self.name = None if self.first else self.cli("init", "--new-name", addr=False).stdout.strip()
            if self.secure:
                self.cli("certs", "--out", self.dir + "/certs", "witness", *["%s-%d" % (r, n) for r in self.nodes for n in range(1, 8)], addr=False)
                self.tls, self.token = ssl.create_default_context(cafile=self.dir + "/certs/ca.pem"), self.new_token("admin,write", "--any-source")[0]
                self.env = dict(TWINSURGE_CA=self.dir + "/certs/ca.pem", TWINSURGE_TOKEN=self.token)
            self.start(*self.east, *self.west, *["witness"] * self.witness, old=self.first)
            if not self.first:
                self.cli("init", "--cluster", self.name, "--timeout", "60s")
            else:
                for region in self.east, self.west:
                    self.must(region[0], "GET", "/v1/routes")
            self.healthy(binary=self.first)
        except BaseException:
            self.__exit__()
            raise
        say("the cluster is up")
        return self

    def __exit__(self, *_):
        self.kill(*self.process)
        if os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.dir, os.environ["KEEP_LOGS"], dirs_exist_ok=True, ignore=shutil.ignore_patterns("data", "backup*"))
        shutil.rmtree(self.dir, ignore_errors=True)
        shutil.rmtree(self.run, ignore_errors=True)

    def new_token(self, scope, *more, certs="certs"):
        done = self.cli("token", "--certs", self.dir + "/" + certs, "--scope", scope, *more, "holder", addr=False)
        return done.stdout.strip(), done.stderr.split("ID ")[1].split(",")[0]

    def port(self, name, which=0):
        """which: 0 for clients, 1 for peers, 2 for etcd, 3 for the other region."""
        if name not in self.slot:
            self.slot[name] = self.base + 4 * len(self.slot)
            self.link.serve(self.slot[name] + 3, self.slot[name] + 1)
        return self.slot[name] + which

    def at(self, name, which=0):
        return "127.0.0.1:%d" % self.port(name, which)

    def data(self, name):
        return "%s/data/%s" % (self.dir, name)

    def start(self, *names, old=None, more=()):
        old = old or (None if self.name else self.first)
        for name in names:
            args = ["witness"]
            if name != "witness":
                region, twin = ("east", "west") if name.startswith("east") else ("west", "east")
                args = [
                    "node",
                    "--name",
                    name,
                    "--region",
                    region,
                    "--data-dir",
                    self.data(name),
                    "--etcd-listen",
                    self.at(name, 2),
                    "--advertise-wan",
                    self.at(name, 3),
                    "--join",
                    ",".join(self.at(n, 1) for n in self.seeds[region]),
                    "--twin",
                    ",".join(self.at(n, 3) for n in self.seeds[twin]),
                    *self.flags,
                    *more,
                ]
                args += ["--witness", self.at("witness", 1)] * self.witness + ["--cluster", self.name, "--run-dir", self.run] * (not old)
            args += ["--listen", self.at(name), "--peer-listen", self.at(name, 1)] + ["--certs", "%s/certs/%s" % (self.dir, name)] * self.secure
            with open("%s/%s.log" % (self.dir, name), "a") as log:
                self.process[name] = subprocess.Popen(
                    [old or self.binary, *args], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=dict(os.environ, GOMAXPROCS="2")
                )

    def kill(self, *names, how=signal.SIGKILL):
        for name in names:
            self.process[name].send_signal(how)
        for name in names:
            self.process[name].wait(40)

    def stop(self, *names):
        self.kill(*names, how=signal.SIGTERM)

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self.data(name), ignore_errors=True)

    def cli(self, *args, check=True, timeout=150, addr=True, binary=None):
        env = dict(os.environ, **self.env)
        if addr:
            env["TWINSURGE_ADDR"] = ",".join(
                ("https://" if self.secure else "http://") + self.at(n) for n in (self.east + self.west if addr is True else addr)
            )
        try:
            done = subprocess.run(
                [binary or not self.name and self.first or self.binary, *args],
                env=env,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(args, 124, "", "no end after %d s" % timeout)
        done.text = (done.stdout + done.stderr).strip()
        if check and done.returncode:
            raise SetUp("twinsurge %s exits %d: %s" % (" ".join(args)[:200], done.returncode, done.text[-1500:]))
        return done

    def healthy(self, seconds=90, **options):
        self.cli("status", "--wait", "--timeout", "%ds" % seconds, **options)

    def call(self, node, method, path, body=None, timeout=10, token=None):
        kind, more = (http.client.HTTPSConnection, dict(context=self.tls)) if self.secure else (http.client.HTTPConnection, {})
        connection = kind("127.0.0.1", self.port(node), timeout=timeout, **more)
        try:
            connection.request(
                method, path, None if body is None else json.dumps(body), {"Authorization": "Bearer " + (token or self.token)} if self.secure else {}
            )
            response = connection.getresponse()
            text = response.read().decode(errors="replace")
            return response.status, json.loads(text) if text.startswith("{") else dict(message=text)
        except (OSError, ValueError, http.client.HTTPException) as error:
            return 0, dict(reason="no answer", message=str(error))
        finally:
            connection.close()

    def get(self, node, path, **options):
        return self.call(node, "GET", path, **options)

    def must(self, node, method, path, body=None, seconds=30):
        deadline = time.time() + seconds
        while True:
            code, answer = self.call(node, method, path, body)
            if code == 200:
                return answer
            if code not in (0, 429, 503) or time.time() > deadline:
                raise SetUp("%s %s at %s: %d %s" % (method, path[:200], node, code, answer))
            time.sleep(0.2)

    def send(self, node, events, source=None):
        events = [dict(dict(time_ms=now(), actor=0), **event) for event in events]
        return self.must(
            node, "POST", "/v1/events", dict(batches=[dict(source=source or "s-%x" % random.getrandbits(60), first_seq=0, events=events)])
        )

    def riders(self, node, cell, count, first=0, source=None, **more):
        return self.send(node, [dict(cell=cell, kind="RIDE_REQUEST", actor=first + n, **more) for n in range(count)], source)

    def price(self, node, cell, query=""):
        return self.get(node, "/v1/cells/%s/multiplier%s" % (cell, query))

    def problems(self, node):
        status = self.get(node, "/v1/status")[1]
        return "%s: %s" % (status.get("verdict"), " | ".join("%s -> %s" % (p["what"], p["next_step"]) for p in status.get("problems", [])))

    def back_up(self):
        """As in docs/guides/backup.md."""
        self.healthy()
        for home in "east", "west":
            self.cli("zone", "move", home, "--to", "west")
        self.kill(*self.east)
        shutil.rmtree(self.dir + "/backup", ignore_errors=True)
        for name in self.east:
            shutil.copytree(self.data(name), self.dir + "/backup/" + name)
        self.start(*self.east)
        self.healthy()
        self.cli("zone", "move", "east", "--to", "east")
        say("the backup is taken")

    def restore(self):
        """Likewise."""
        self.kill(*self.east, *self.west)
        shutil.rmtree(self.dir + "/data")
        shutil.copytree(self.dir + "/backup", self.dir + "/data")
        self.start(*self.east, *self.west)
        for name in self.east[0], self.west[0]:
            self.must(name, "GET", "/v1/status")
        self.cli("region", "rebuild", "west", "--timeout", "90s")
        self.healthy()
        for home in "east", "west":
            self.cli("zone", "move", home, "--to", home)
        say("the backup is restored")

    def replace(self, old, new):
        """As in the runbook: the new node joins, and the old one is removed."""
        nodes = self.nodes[old[:4]]
        self.seeds[old[:4]] = list(nodes)
        self.start(new)
        self.must(new, "GET", "/readyz")
        nodes.append(new)
        self.cli("node", "remove", old, "--region", old[:4], "--timeout", "60s")
        self.process[old].wait(30)
        nodes.remove(old)
        self.seeds[old[:4]] = list(nodes)
        say(new, "has replaced", old)

    def move(self, *names):
        """Gives stopped nodes new addresses, as on other machines."""
        for name in names:
            self.slot["was " + name + str(len(self.slot))] = self.slot.pop(name)
            self.port(name)

    def join_at(self, name, other, dead):
        """Adds a node at the addresses that a dead node of the cluster other had."""
        self.slot[name] = other.slot[dead]
        self.start(name, more=["--advertise-wan", self.at(name, 1)])
        self.must(name, "GET", "/readyz")
