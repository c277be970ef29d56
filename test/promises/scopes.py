#!/usr/bin/env python3
"""scopes.py BINARY [PORT]   Tries every change by every protocol, at a node and an edge, and checks scopes, read ports and audit lines.

It uses 40 ports from PORT, and needs grpcio.
"""

import collections
import glob
import http.client
import itertools
import json
import os
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import time

import grpc

BINARY, TOP, BASE = os.path.abspath(sys.argv[1]), tempfile.mkdtemp(prefix="promises-"), int((sys.argv[2:] or [28600])[0])
NAMES = [f"{region}-{n}" for region in ("east", "west") for n in (1, 2, 3)]
PORT = {name: BASE + 4 * n for n, name in enumerate(NAMES)}
DOORS = {"node": BASE, "node's read port": BASE + 3, "edge": BASE + 30, "edge's read port": BASE + 31}
CELL = "892a100d2c3ffff"
CHANGES = [  # the scope, the method, and its route
    ("write", "Surge/Send", "POST", "/v1/events"),
    ("write", "Surge/SendStream", None, None),
    ("caps", "Pricing/SetCap", "POST", "/v1/caps"),
    ("caps", "Pricing/LiftCap", "DELETE", "/v1/caps/00000000000000aa"),
    ("pricing", "Pricing/PutPolicy", "PUT", "/v1/policy"),
    ("admin", "Admin/RemoveNode", "POST", "/v1/nodes/none:remove"),
    ("admin", "Admin/MoveZone", "POST", "/v1/zones:move"),
    ("admin", "Admin/TakeOver", "POST", "/v1/region:takeover"),
    ("admin", "Catalog/AddProduct", "POST", "/v1/products"),
    ("admin", "Catalog/PutSignal", "PUT", "/v1/signals/eta"),
    ("admin", "Catalog/UpdateSettings", "PATCH", "/v1/settings"),
]
READS = [f"/v1/cells/{CELL}", f"/v1/cells/{CELL}/multiplier", f"/v1/cells/{CELL}/multipliers", f"/v1/cells?area={CELL}", f"/v1/multipliers?area={CELL}",
         "/v1/caps", "/v1/policy", "/v1/policy/versions", "/v1/products", "/v1/signals", "/v1/routes", "/v1/status", "/v1/ranges/0/multipliers"]
broken, processes = [], []


def cli(*args):
    return subprocess.run([BINARY, *args], cwd=TOP, text=True, stdout=subprocess.PIPE, timeout=120, check=True).stdout.strip()


def launch(name, *args):
    with open(f"{TOP}/{name}.log", "w") as log:
        processes.append(subprocess.Popen([BINARY, *args], cwd=TOP, stderr=log))


def expect(holds, text):
    if not holds:
        broken.append(text)
        print("BROKEN", text, flush=True)


def local(port):
    return f"127.0.0.1:{port}"


def ask(port, verb, path, token, body="{}"):
    """Returns the reason of the refusal, or "ok"."""
    connection = http.client.HTTPSConnection("127.0.0.1", port, context=ssl.create_default_context(cafile=TOP + "/certs/ca.pem"), timeout=20)
    connection.request(verb, path, None if verb in ("GET", "DELETE") else body, {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
    response = connection.getresponse()
    connection.close()
    return "ok" if response.status == 200 else response.getheader("Twinsurge-Reason") or str(response.status)


def ask_by_grpc(port, method, token):
    with open(TOP + "/certs/ca.pem", "rb") as ca, grpc.secure_channel(local(port), grpc.ssl_channel_credentials(ca.read()), [("grpc.enable_http_proxy", 0)]) as channel:
        try:
            list(channel.stream_stream("/twinsurge.v1." + method)(iter([b""]), metadata=[("authorization", "Bearer " + token)], timeout=20))
        except grpc.RpcError as error:
            return dict(error.trailing_metadata() or ()).get("twinsurge-reason") or f"{error.code()} {error.details()}"
    return "ok"


def attempts(port, method, verb, path, token):
    yield "gRPC", ask_by_grpc(port, method, token)
    if verb:
        yield "Connect", ask(port, "POST", "/twinsurge.v1." + method, token)
        for prefix in "", "/regions/east", "/regions/west":
            yield "REST" + prefix, ask(port, verb, prefix + path, token)


def audit_lines():
    lines = []
    for path in glob.glob(TOP + "/*.log"):
        with open(path) as log:
            lines += [line for line in log if "msg=audit" in line]
    return lines


def start():
    cli("certs", "--out", "certs", *[name + "=127.0.0.1" for name in (*NAMES, "edge")])
    cluster = cli("init", "--new-name")
    for name in NAMES:
        own, other = (",".join(local(PORT[n] + 1) for n in NAMES if (n[:4] == name[:4]) == same) for same in (True, False))
        ports = [word for n, flag in enumerate(("--listen", "--peer-listen", "--etcd-listen", "--read-listen")) for word in (flag, local(PORT[name] + n))]
        launch(name, "node", "--cluster", cluster, "--name", name, "--region", name[:4], "--data-dir", name, "--certs", "certs/" + name, "--join", own, "--twin", other, *ports)
    tokens = {scope: cli("token", "--certs", "certs", "--scope", scope, *["--any-source"] * (scope == "write"), scope) for scope in ("read", "write", "pricing", "caps", "admin")}
    target = "--addr", "https://" + local(BASE), "--ca", "certs/ca.pem", "--token"
    cli("init", "--cluster", cluster, *target, tokens["admin"])
    cli("status", "--wait", "--timeout", "90s", *target, tokens["admin"])
    launch("edge", "edge", *target, tokens["admin"], "--certs", "certs/edge", "--listen", local(DOORS["edge"]), "--read-listen", local(DOORS["edge's read port"]))
    time.sleep(5)
    return tokens


def check_refusals(tokens):
    """A read port refuses the right token, and a client port the wrong ones. Each refusal of a change has one audit line."""
    for (door, port), (need, method, verb, path) in itertools.product(DOORS.items(), CHANGES):
        wrong = [scope for scope in tokens if scope != need and (scope != "admin" or need == "write")]
        before, made = len(audit_lines()), 0
        for scope in [need] if "read port" in door else wrong:
            for way, reason in attempts(port, method, verb, path, tokens[scope]):
                made += need != "write"
                expect(reason == "forbidden", f"{method} by {way} at the {door}, with the scope {scope}: {reason}")
        time.sleep(0.3)
        expect((logged := len(audit_lines()) - before) == made, f"{made} refusals of {method} at the {door} left {logged} audit lines")


def check_reads(tokens):
    for (door, port), path in itertools.product(DOORS.items(), READS):
        for scope, prefix in itertools.product(("read", "pricing", "caps"), ("", "/regions/west")):
            expect((reason := ask(port, "GET", prefix + path, tokens[scope])) == "ok", f"{prefix}{path} at the {door}, with the scope {scope}: {reason}")
        expect((reason := ask(port, "GET", path, "none")) == "unauthenticated", f"{path} at the {door}, with no token: {reason}")


def check_changes(tokens):
    before = set(audit_lines())
    for n, (door, prefix) in enumerate(itertools.product(("node", "edge"), ("", "/regions/west")), 1):
        for scope, verb, path, body in (("caps", "POST", "/v1/caps", {"id": f"{n:016x}", "max": 1.25, "reason": "a\nmsg=audit"}), ("caps", "DELETE", f"/v1/caps/{n:016x}", None),
                                        ("pricing", "PUT", "/v1/policy", {"rules": [{"max": 2 + n / 100}], "reason": "winter"})):
            expect((reason := ask(DOORS[door], verb, prefix + path, tokens[scope], json.dumps(body))) == "ok", f"{verb} {prefix}{path} at the {door}: {reason}")
    lines = set(audit_lines()) - before
    found = collections.Counter(re.search(r'\((\w+)\)".* method=(\w+) outcome=(\w+)', line).groups() for line in lines)
    expect(found == {("caps", "SetCap", "ok"): 4, ("caps", "LiftCap", "ok"): 4, ("pricing", "PutPolicy", "ok"): 4}, f"twelve changes left {found}")
    expect(not any(token in line for token in tokens.values() for line in audit_lines()), "a token was logged")


try:
    issued = start()
    for check in check_changes, check_reads, check_refusals:
        check(issued)
finally:
    for process in processes:
        process.kill()
        process.wait()
    shutil.rmtree(TOP, ignore_errors=True)
print("BROKEN" if broken else "held")
sys.exit(bool(broken))
