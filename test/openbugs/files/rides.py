"""A file of 20 requests, its mappings, and a cluster whose link can be cut."""

import time

from kit import Cluster, Proxy, need, now, save, verdict, wait

AT, HEADING = "40.758,-73.9855", "at,rider,lat,lng\n"
PLAIN = "time: {from: at, format: unix_ms}\nlat: lat\nlng: lng\nkind: {always: RIDE_REQUEST}\nactor: {from: rider}\n"
links = []
cluster = Cluster("--ranges", "8", wan=lambda port: links.append(Proxy(port)) or links[-1].address).ready()
rows = [f"{now()},{1000 + n},{AT}\n" for n in range(20)]


def events(*more):
    """A mapping whose further events take none of the rows."""
    return PLAIN + "events:\n  a: {}\n" + "".join(f"  {name}: {{where: [{{from: rider, min: {9000 + n}}}]}}\n" for n, name in enumerate(more))


def send(region, lines, mapping, *flags):
    done = cluster.command(
        "send", save(region + ".csv", "".join(lines)), "--mapping", save(region + ".yaml", mapping), "--region", region, *flags, node=region + "-1"
    )
    print(region, "exits with", done.returncode, done.stdout.partition("\n")[0])
    return done.returncode == 0


def cut():
    time.sleep(2)
    for link in links:
        link.cut = True
        link.drop()
    time.sleep(6)


def heal_and_judge(least=20):
    for link in links:
        link.cut = False
    healed = now()
    need(wait(lambda: min(map(int, cluster.get("/v1/cells/" + AT)["watermarks"].values())) > healed, 60), "the regions did not merge")
    counted = cluster.total(AT)
    verdict(least <= counted <= 20, f"20 rows count as {counted}")
