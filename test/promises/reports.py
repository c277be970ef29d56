"""What operators are told: metrics, exports and the benchmark's verdict."""

import importlib
import importlib.util
import json
import re
import urllib.request
from collections.abc import Iterator
from time import sleep

from rig import HOT, REGIONS, Run, Skipped, child, twin
from scenarios import E1, E2, W1, event, scenario, send


def metric(run: Run, node: str, name: str) -> Iterator[tuple[dict[str, str], float]]:
    """The labels and value of each series of a metric."""
    with urllib.request.urlopen(run.known[node]["url"] + "/metrics", timeout=5) as response:
        text = response.read().decode()
    for labels, value in re.findall(rf"^twinsurge_{name}{{(.*)}} (\S+)$", text, re.MULTILINE):
        yield dict(re.findall(r'(\w+)="([^"]*)"', labels)), float(value)


@scenario(caps=True)
def metrics_and_export(run: Run) -> None:
    """Metrics follow a cut and a clash. After that, a crash and a move, each region's export has every price that was seen. It needs pyarrow."""
    if not importlib.util.find_spec("pyarrow"):
        raise Skipped("pyarrow is not installed")

    def expect_highest(region: str, name: str, low: float, high: float, **labels: str) -> None:
        values = [value for node in run.nodes(region) for has, value in metric(run, node, name) if labels.items() <= has.items()]
        run.say(f"{name} {labels} in {region}: {max(values, default=None)}")
        run.expect(values and low <= max(values) <= high, "P55", name, f"{region} {labels}: {values}, whose highest should be from {low} to {high}")

    run.do("cluster cut")
    for actor, node in enumerate((E1, W1)):
        send(run, node, "clash", 0, [event(child("8329a1fffffffff", 2, 0, 0, 0, 0, 0), actor=actor)])
    sleep(20)
    for region in REGIONS:
        expect_highest(region, "watermark_age_seconds", 18, 30, origin=twin(region))
        expect_highest(region, "watermark_age_seconds", -0.25, 2, origin=region)
        expect_highest(region, "shard_backlog_bytes", 1000, 1e8)
        expect_highest(region, "checkpoint_age_seconds", 0.001, 15)
        expect_highest(region, "budget_held", 1, 1e9)
        run.expect(run.status(region)["verdict"] != "healthy", "P55", "called_healthy", region + " in a cut")
    run.kill(E2)
    run.do("cluster heal")
    run.start(E2)
    run.healthy()
    run.do("zone move east --to west")
    run.do("zone move east --to east")
    run.finish()
    for region in REGIONS:
        expect_highest(region, "watermark_age_seconds", 0, 2)
        expect_highest(region, "shard_identity_clashes_total", 1, 1)
        run.do(f"export {run.top}/{region}.parquet --from {run.began:.0f} --to {run.stopped:.0f} --region {region}")
        rows = importlib.import_module("pyarrow.parquet").read_table(f"{run.top}/{region}.parquet").to_pylist()
        run.say(f"{len(rows)} rows, such as {rows[0]}")
        exported = {(row["cell"], round(row["multiplier"] * 10), row["published_ms"]) for row in rows}
        seen = {(cell, p.value, p.published) for cell in HOT for p in run.prices[cell] if run.began + 1 < p.published < run.stopped - 1}
        run.expect(seen and seen <= exported, "P35", "export_short", f"{region} lacks {len(seen - exported)} of {len(seen)}")


@scenario(narrow=True)
def bench_meets_a_wrong_sum(run: Run) -> None:
    """The benchmark runs in an area to which the rig sends too. Its recount must differ, and it must fail."""
    urls = [arg for region in REGIONS for arg in ("--" + region, run.known[run.pick(region)]["url"])]
    done = run.cli("bench", *urls, "--json", "--seed", "73", "--scale", "0.002", "--fill", "5s", "--duration", "5s", "--settle", "2s", check=False)
    wrong = json.loads(done.stdout or "{}").get("wrong")
    run.say(f"bench exits {done.returncode}, with {wrong} wrong")
    run.expect(done.returncode and wrong, "P66", "bench_passes", done.stderr[-600:])
    run.finish()
