"""Real nodes on free loopback ports, five in the east and three in the west, between which single paths can be cut. It needs Go.

PORTS=LOW-HIGH confines the ports. The data goes to a temporary folder, which is removed at the end.
"""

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
import urllib.error
import urllib.request

CONTROL = "--control" in sys.argv
ZONE = "832a10fffffffff"
BEHIND = "127.0.0.2"  # where a port is, if not at its advertised address


def cell(number):
    """One of the 7**6 cells of ZONE, at the default resolution."""
    index = int(ZONE, 16) & ~(15 << 52) | 9 << 52
    for resolution in range(4, 10):
        shift = 3 * (15 - resolution)
        index, number = index & ~(7 << shift) | number % 7 << shift, number // 7
    return "%x" % index


def in_background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def now():
    return int(time.time() * 1000)


def free_ports(count):
    low, high = map(int, os.environ.get("PORTS", "10000-30000").split("-"))
    ports = []
    for port in random.sample(range(low, high + 1), high + 1 - low):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        ports.append(port)
        if len(ports) == count:
            return ports
    raise RuntimeError("too few free ports")


class Cluster:
    """With hidden, the nodes' client ports are not at their advertised addresses, as behind port forwards.
    With proxied, the nodes reach each other through a proxy, so that block can part them.
    """

    def __init__(self, *flags, secure=False, hidden=False, proxied=False):
        self.binary = os.path.abspath(next(a for a in sys.argv[1:] if not a.startswith("--")))
        self.flags, self.secure, self.processes, self.helpers = flags, secure, {}, []
        self.names = ["%s-%d" % (region, n) for region, nodes in (("east", 5), ("west", 3)) for n in range(1, nodes + 1)]
        ports = free_ports(3 * len(self.names))
        self.ports = {name: ports[3 * i : 3 * i + 3] for i, name in enumerate(self.names)}
        self.hosts = [BEHIND if moved else "127.0.0.1" for moved in (hidden, proxied, proxied)]
        self.urls = {name: "%s://%s:%d" % ("https" if secure else "http", self.hosts[0], p[0]) for name, p in self.ports.items()}
        self.proxied = proxied
        self.url, self.env, self.tls = self.urls["east-1"], dict(os.environ), None

    def __enter__(self):
        self.dir = tempfile.mkdtemp(prefix="leads-")
        try:
            self.name = self.cli("init", "--new-name").strip()
            if self.secure:
                self.cli("certs", "--out", self.dir + "/certs", *[name + "=127.0.0.1" for name in self.names])
                self.env.update(TWINSURGE_CA=self.dir + "/certs/ca.pem", TWINSURGE_TOKEN=self.token("admin,write"))
                self.tls = ssl.create_default_context(cafile=self.env["TWINSURGE_CA"])
            if self.proxied:
                with open(os.path.dirname(os.path.abspath(__file__)) + "/proxy.go.txt") as source:
                    self.proxy = self.go_program(
                        source.read(), *["%s=%d" % (name, port) for name, p in self.ports.items() for port in p[1:]], stdin=subprocess.PIPE
                    )
                self.proxy.stdout.readline()
            for name in self.names:
                self.start(name)
            self.cli("init", "--cluster", self.name, "--addr", self.url, "--timeout", "60s")
            self.cli("status", "--addr", self.url, "--wait", "--timeout", "60s")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.helpers + list(self.processes.values()):
            self.end(process)
        shutil.rmtree(self.dir, ignore_errors=True)

    @staticmethod
    def end(process):
        if process.returncode is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def start(self, name):
        region, (client, peer, etcd) = name[:4], ["%s:%d" % address for address in zip(self.hosts, self.ports[name])]
        join, twin = (",".join("127.0.0.1:%d" % p[1] for n, p in self.ports.items() if (n[:4] == region) == own) for own in (True, False))
        command = [
            self.binary,
            "node",
            "--name",
            name,
            "--region",
            region,
            "--cluster",
            self.name,
            "--data-dir",
            "%s/%s" % (self.dir, name),
            "--run-dir",
            "",
            "--expect",
            "5" if region == "east" else "3",
            "--listen",
            client,
            "--peer-listen",
            peer,
            "--etcd-listen",
            etcd,
            "--advertise",
            "127.0.0.1",
            "--join",
            join,
            "--twin",
            twin,
            *self.flags,
        ]
        if self.secure:
            command += ["--certs", "%s/certs/%s" % (self.dir, name)]
        with open("%s/%s.log" % (self.dir, name), "a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        if self.proxied:
            print("group", self.processes[name].pid, name, file=self.proxy.stdin, flush=True)

    def block(self, paths):
        """Stalls the paths FROM>TO that match a regular expression, and no others."""
        print("block", paths, file=self.proxy.stdin, flush=True)

    def cli(self, *args):
        done = subprocess.run([self.binary, *args], env=self.env, text=True, capture_output=True, timeout=90)
        if done.returncode:
            raise RuntimeError("twinsurge %s: %s" % (args[0], (done.stdout + done.stderr)[-800:]))
        return done.stdout

    def token(self, scope, *flags):
        return self.cli("token", "--certs", self.dir + "/certs", "--scope", scope, *flags, "holder").strip()

    def call(self, path, body=None, method=None, node="east-1", token=None, timeout=30):
        """Returns a REST call's status and answer."""
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        token = token or self.secure and self.env["TWINSURGE_TOKEN"]
        request = urllib.request.Request(self.urls[node] + path, data, {"Authorization": "Bearer " + token} if token else {}, method=method)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls))
        try:
            with opener.open(request, timeout=timeout) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.load(refusal)

    def go_program(self, source, *args, **options):
        """Builds a program, and starts it."""
        folder = tempfile.mkdtemp(dir=self.dir)
        with open(folder + "/main.go", "w") as file:
            file.write(source)
        subprocess.run(["go", "build", "-o", folder + "/program", folder + "/main.go"], check=True, timeout=150)
        self.helpers.append(subprocess.Popen([folder + "/program", *args], text=True, stdout=subprocess.PIPE, start_new_session=True, **options))
        return self.helpers[-1]


def run(test):
    """test returns what broke, or nothing."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        broken = test()
    except Exception:
        traceback.print_exc()
        code, verdict = 2, "SET-UP FAILED"
    else:
        code, verdict = (1, "BUG: " + broken) if broken else (0, "OK: the promise holds")
    print(verdict, flush=True)
    os._exit(code)
