"""Fair shares in a flood of single reads. The program in flooder/ is the greedy client. It needs Go."""

import collections
import contextlib
import http.client
import os
import subprocess
from time import sleep

from rig import HOT, now
from scenarios import E1, EASTS, scenario

PATH = f"/v1/cells/{HOT[0]}/multiplier"


def build_flooder(run):
    subprocess.run(["go", "build", "-o", run.top + "/flooder", "./flooder"], cwd=os.path.dirname(os.path.abspath(__file__)), check=True)


def read_modestly(address, reconnect, until, answers):
    connection = http.client.HTTPConnection(address, timeout=10)
    while now() < until:
        began, status = now(), 0
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", PATH)
            response = connection.getresponse()
            status = response.read() and response.status
        answers.append((status, now() - began))
        if reconnect or not status:
            connection.close()
        sleep(0.1)


def flood(run, port, flags):
    run.step(f"a flood at each {port} of east: {flags}")
    began, modest = now(), {"a kept connection": [], "new connections": []}
    readers = [run.spawn(read_modestly, run.known[E1][port][7:], n, began + 15_000, answers) for n, answers in enumerate(modest.values())]
    with run.owe("P56", "acks east", "reads east", "fresh east", "prices east"):
        run.say(subprocess.check_output([run.top + "/flooder", "-for", "15s", *flags.split(), *(run.known[name][port] + PATH for name in EASTS)], text=True).strip())
    for reader in readers:
        reader.join()
    for way, answers in modest.items():
        statuses, waits = collections.Counter(status for status, _ in answers), sorted(wait for _, wait in answers)
        text = f"a modest reader on {way} had {dict(statuses)}, after {waits[len(waits) // 2]:.0f} ms in the median and {waits[-1]:.0f} at most"
        run.say(text)
        run.expect(statuses[200] >= 0.95 * len(answers) and waits[-1] < 5000, "P56", "unfair", text)
    refused = collections.Counter(path for t, _, path, status, *_ in run.refusals if t > began and status == 429)
    run.say(f"the other modest clients were refused {dict(refused)}")
    sleep(4)


@scenario(prepare=build_flooder)
def read_floods(run, only=None):
    """One address floods the read ports and then the client ports, on kept and on new connections. The other must be served. With :url, only the client ports."""
    for port in [only] if only else ["read_url", "url"]:
        for flags in "-readers 1000", "-readers 1000 -reconnect":
            flood(run, port, flags)
    run.finish()
