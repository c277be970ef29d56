"""More for parted.py: other sets of nodes, and a check of reads against acks."""

import random
import subprocess
import time

from parted import Cluster, cell, free_ports, now

BEGAN = time.time()


def say(*words):
    print("%6.1f s " % (time.time() - BEGAN), *words, flush=True)


class Sides(Cluster):
    """The spare nodes have ports and paths, but don't start with the others."""

    def __init__(self, *flags, east=3, spare=()):
        super().__init__("--shards", "1", "--ranges", "8", *flags, hidden=True, proxied=True)
        self.names = ["east-%d" % (n + 1) for n in range(east)] + ["west-1", "west-2", "west-3"]
        self.expect, every = dict(east=east, west=3), self.names + list(spare)
        ports = free_ports(3 * len(every))
        self.ports = {name: ports[3 * i : 3 * i + 3] for i, name in enumerate(every)}
        self.urls = {name: "http://%s:%d" % (self.hosts[0], p[0]) for name, p in self.ports.items()}
        self.url = self.urls["east-1"]

    def start(self, name, beside=None):
        region, (client, peer, etcd) = name[:4], ["%s:%d" % address for address in zip(self.hosts, self.ports[name])]
        join, twin = (",".join("127.0.0.1:%d" % self.ports[n][1] for n in beside or self.names if (n[:4] == region) == own) for own in (True, False))
        command = [self.binary, "node", "--name", name, "--region", region, "--cluster", self.name, "--data-dir", self.dir + "/" + name]
        command += ["--run-dir", "", "--expect", str(self.expect[region]), "--listen", client, "--peer-listen", peer, "--etcd-listen", etcd]
        command += ["--advertise", "127.0.0.1", "--join", join, "--twin", twin, *self.flags]
        with open("%s/%s.log" % (self.dir, name), "a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        print("group", self.processes[name].pid, name, file=self.proxy.stdin, flush=True)

    def part(self, some, others=None):
        a, b = "(%s)" % "|".join(some), "(%s)" % "|".join(others or [n for n in self.ports if n not in some])
        self.block("^(%s>%s|%s>%s)$" % (a, b, b, a))

    def run(self, nodes, *args):
        done = subprocess.run(
            [self.binary, *args, "--addr", ",".join(self.urls[n] for n in nodes)], text=True, capture_output=True, stdin=subprocess.DEVNULL
        )
        say(*args[:3], "exits", done.returncode, (done.stdout + done.stderr).strip()[-1500 if done.returncode else -200 :])
        return done.returncode == 0

    def ask(self, node, path, body=None, **more):
        try:
            return self.call(path, body, node=node, timeout=4, **more)
        except (OSError, ValueError) as error:
            return 0, dict(message=str(error))

    def send(self, node):
        """Returns the commit time of one new event, or False."""
        event = dict(time_ms=now(), cell=cell(1), kind="RIDE_REQUEST", actor=random.getrandbits(30))
        code, answer = self.ask(node, "/v1/events", dict(batches=[dict(source="s-%x" % random.getrandbits(60), first_seq=0, events=[event])]))
        return code == 200 and int(answer["commit_ms"])

    def lacks(self, node, region, acks, quiet=False):
        code, read = self.ask(node, "/v1/cells/" + cell(1))
        if code != 200:
            return None if quiet else say(node, code, read)
        spans = [(int(g["after_ms"]), int(g["through_ms"])) for g in read["gaps"] if g["region"] == region]
        owed = [at for at in acks if at <= int(read["watermarks"][region]) and not any(a < at <= b for a, b in spans)]
        counted = int(read["totals"]["ride_request"])
        if not quiet:
            say(node, "counts", counted, "with partial", read["partial"], read["watermarks"], "and the gaps", read["gaps"])
        if counted < len(owed):
            return "%s counts %d events, but %d were acknowledged under its watermark and outside its %d gaps; partial is %s" % (
                node,
                counted,
                len(owed),
                len(spans),
                read["partial"],
            )


def until(test, seconds):
    deadline = time.time() + seconds
    while not (found := test()) and time.time() < deadline:
        time.sleep(0.5)
    return found
