"""An area's windows over several pages, and their export, with products and signals, a dying node and a cut. It needs pyarrow."""

import collections
import importlib.util
import random
from time import sleep

from rig import COUNTS, EAST, HOMES, KINDS, WEST, Skipped, Stuck, child, now
from scenarios import E2, W1, scenario

AREAS = [child(zone, 3) for zone in list(HOMES)[1:3]]
PLACES = [child(area, *[n // 7**i % 7 for i in range(5)]) for area in AREAS for n in range(6500)]
PRODUCTS = "", "xl"


def needs_pyarrow(_):
    if not importlib.util.find_spec("pyarrow"):
        raise Skipped("pyarrow is not installed")


def persist(run, region, *request):
    for _ in range(100):
        code, body, *_ = run.call(run.pick(region), *request, timeout=30)
        if code not in (0, 429, 503):
            break
        sleep(0.2)
    if code != 200:
        raise Stuck(f"{region} answers {request[:2]} with {code} {body}")
    return body


def fill(run):
    """Some cells have only a signal, and some only an event that is about to leave the longest window, or has left it."""
    draw, t, events = random.Random(1), int(now()), []
    for place in PLACES:
        for product in PRODUCTS:
            for _ in range(draw.choice((0, 1, 1, 1, 1, 1, 1, 1, 1, 2))):
                age = draw.choice((draw.randrange(70_000), draw.randrange(880_000), draw.randrange(880_000), draw.randrange(800_000, 1000_000)))
                what = {"signal": draw.choice(("eta", "model")), "value": draw.randrange(-1, 3)} if draw.random() < 0.3 else {"kind": draw.choice(KINDS)}
                events.append({"time_ms": t - age, "cell": place, "product": product, "actor": draw.randrange(3), **what})
    for first in range(0, len(events), 2000):
        persist(run, (EAST, WEST)[first // 2000 % 2], "POST", "/v1/events", {"batches": [{"source": "listings", "first_seq": first, "events": events[first:first + 2000]}]})
    sleep(4)
    return events


def recount(events, end):
    """The counts by kind, and of the signal eta, under (cell, product, seconds)."""
    counts = collections.defaultdict(lambda: [0] * 5)
    for e in events:
        for seconds in 60, 300, 900:
            if end - seconds * 1000 <= e["time_ms"] < end and e.get("signal") != "model":
                counts[e["cell"], e["product"], seconds][KINDS.index(e["kind"]) if "kind" in e else 4] += 1
    return dict(counts)


def compare(run, what, got, want):
    got = {key: counts for key, counts in got.items() if any(counts)}
    wrong = [(key, got.get(key), want.get(key)) for key in got.keys() | want.keys() if got.get(key) != want.get(key)]
    run.expect(not wrong, "P16", "listing_wrong", f"{what}: {len(wrong)} windows differ from a recount, such as {wrong[:3]}")
    run.say(f"{what}: {len(got)} windows")


def check_pages(run, region, events, ago, between_pages=lambda: None):
    end, got = (int(now()) // 1000 - ago) * 1000, {}
    for product in PRODUCTS:
        cells, after, pages = [], "", 0
        while not pages or after:
            page = persist(run, region, "GET", f"/v1/cells?area={AREAS[0]}&area={AREAS[1]}&product={product}&window_end_ms={end}&after={after}")
            cells, after, pages = cells + page["cells"], page["next"], pages + 1
            if pages == 1 and product:
                between_pages()
        run.expect(pages > 1 and len({c["cell"] for c in cells}) == len(cells), "P70", "listed_twice", f"{len(cells)} cells in {pages} pages")
        got |= {(c["cell"], product, w["seconds"]): [*(int(w["counts"][k]) for k in COUNTS), int(w["signals"].get("eta", {}).get("count", 0))] for c in cells for w in c["windows"]}
        some = cells[::20]
        read = persist(run, region, "POST", "/v1/cells:read", {"cells": [c["cell"] for c in some], "products": [product] * len(some), "window_end_ms": end})["cells"]
        run.expect(all(a[part] == b[part] for a, b in zip(some, read) for part in ("windows", "totals", "shards", "product")), "P16", "unlike_a_read", region)
        modelled = {e["cell"] for e in events if e.get("signal") == "model" and e["product"] == product and e["value"] and end - 900_000 <= e["time_ms"] < end}
        run.expect(len(left := modelled - {c["cell"] for c in cells}) < 1 or all(sum(e["cell"] == cell for e in events) > 1 for cell in left), "P16", "signal_unlisted", str(left))
    compare(run, f"{region}'s pages of {ago} s ago", got, recount(events, end))


def check_export(run, events, flags, meanwhile=lambda: None):
    import pyarrow.parquet

    helper = run.spawn(meanwhile)
    run.do(f"export {run.top}/windows.parquet --windows 20s {flags}")
    helper.join()
    by_end, places = collections.defaultdict(dict), set(PLACES)
    for row in pyarrow.parquet.read_table(run.top + "/windows.parquet").to_pylist():
        if row["cell"] in places:
            key = row["cell"], row["product"], row["seconds"]
            run.expect(key not in by_end[row["window_end_ms"]], "P35", "exported_twice", str(key))
            by_end[row["window_end_ms"]][key] = [*(row[k] for k in COUNTS), dict(row["signals"] or ()).get("eta_count", 0)]
    run.expect(by_end, "P35", "unexercised", "the export is empty")
    for end, got in by_end.items():
        compare(run, f"the export of {end}", got, recount(events, end))


@scenario(flags=("--products", "xl"), prepare=needs_pyarrow, load=False)
def listings(run):
    """An area's windows over several pages, and their export, equal a recount: in calm, as a node dies, and in a cut."""
    persist(run, EAST, "PUT", "/v1/signals/eta", {"keep": ["count", "sum"]})
    persist(run, EAST, "PUT", "/v1/signals/model", {"keep": ["last"]})
    events = fill(run)
    check_pages(run, EAST, events, 0)
    check_pages(run, WEST, events, 45, lambda: run.kill(W1))
    run.start(W1)
    check_pages(run, WEST, events, 30)
    check_export(run, events, "--from 40s --region east", lambda: (sleep(1), run.kill(E2)))
    run.start(E2)
    run.healthy()
    before = int(now())
    sleep(2)
    run.do("cluster cut")
    sleep(22)
    check_pages(run, EAST, events, 0)
    run.expect(persist(run, EAST, "GET", f"/v1/cells?area={child(AREAS[0], 6, 6, 6)}")["partial"], "P9", "old_called_whole", "a listing in a cut")
    run.expect(run.do(f"export {run.top}/cut.parquet --windows 20s", check=False).returncode, "P35", "export_in_cut", "it succeeded")
    check_export(run, events, f"--from {before - 20_000} --to {before}")
    run.do("cluster heal")
    run.healthy()
