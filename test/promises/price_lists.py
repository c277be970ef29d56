"""Prices in hundredths and floors: the add-on +hundredths, and scenarios that hold silent cells to their floors through faults."""

import itertools
from time import sleep

from rig import EAST, HOMES, REGIONS, WEST, Stuck, child, now, side, tenths, twin
from scenarios import E1, EASTS, W2, WESTS, scenario

ZONES = list(HOMES)
FLOORED = {child(zone, 6, 6, 6, 6, 6): zone for zone in (ZONES[1], ZONES[2])}  # areas of seven cells, which get no events
SILENT = {child(area, digit): zone for area, zone in FLOORED.items() for digit in range(7)}
FINE_RULES = [
    {"areas": ZONES[:1], "tick": 0.01, "step": 0.47, "max": 4.33},
    {"areas": ZONES[2:3], "tick": 0.05, "step": 0.33, "smoothing": 0.25},
    {"tick": 0.03, "max": 2.77, "deadband": 0.04},
]


def put_policy(run, region, rules):
    for _ in range(100):
        code, body, *_ = run.call(run.pick(region), "PUT", "/v1/policy", {"rules": rules})
        if code == 200:
            return
        sleep(0.2)
    raise Stuck(f"{region} takes no policy: {code} {body}")


class Hundredths:
    """The hot cells' prices and caps lie between tenths."""

    flags = ()

    def __init__(self, run):
        self.run = run

    def start(self):
        self.run.cap_values = 1.0, 1.01, 1.13, 1.55
        put_policy(self.run, EAST, FINE_RULES)

    def judge(self):
        values = [p.value for prices in self.run.prices.values() for p in prices]
        fine = sum(value != int(value) for value in values)
        self.run.expect(fine, "P26", "no_hundredths", "every price was whole tenths")
        print(f"       {fine} of {len(values)} prices lay between tenths")


def set_floor(run, region, floor):
    run.step(f"{region} sets a floor of {floor}")
    put_policy(run, region, [{"areas": list(FLOORED), "min": floor}, *FINE_RULES])


def floor_faults(run, name, want, zones, product):
    """What reads and the area's read at one node give, other than the wanted price."""
    cells = [cell for cell, zone in SILENT.items() if zone in zones]
    code, read, *_ = run.call(name, "POST", "/v1/multipliers:read", {"cells": cells, "products": [product] * len(cells), "patience_ms": 400})
    areas = "&".join("area=" + area for area, zone in FLOORED.items() if zone in zones)
    area_code, area, *_ = run.call(name, "GET", f"/v1/multipliers?{areas}&product={product}")
    if (code, area_code) != (200, 200):
        return [f"{name} answers {code} and {area_code}"]
    prices, listed = ({m["cell"]: m["multiplier"] for m in body["multipliers"]} for body in (read, area))
    return [f"{name} reads {cell} as {prices.get(cell)}, and lists it as {listed.get(cell, 1)}" for cell in cells if (prices.get(cell), listed.get(cell, 1)) != (want, want)]


def rests_at(run, want, regions=REGIONS, zones=ZONES, product="", seconds=15):
    deadline = now() + seconds * 1000
    while True:
        names = [name for name in run.nodes() if side(name) in regions and run.known[name]["running"]]
        faults = [fault for name in names for fault in floor_faults(run, name, want, zones, product)]
        if not faults or now() > deadline:
            break
        sleep(0.5)
    if run.expect(not faults, "P33", "floor", f"{len(faults)} are not at {want}, for the product '{product}': {faults[:2]}"):
        run.say(f"silent cells rest at {want}")


def zones_of(region):
    return [zone for zone in ZONES if HOMES[zone] == region]


def check_histories(run):
    for cell in SILENT:
        east, west = ([(m["multiplier"], m["previous"], m["published_ms"]) for m in run.call(run.pick(region), "GET", f"/v1/cells/{cell}/multipliers")[1]["publications"]] for region in REGIONS)
        run.expect(east == west, "P34", "history_diverged", f"{cell}: {east} and {west}")
        for before, after in itertools.pairwise(east):
            run.expect(before[0] == after[1] and tenths(after[0]) - tenths(after[1]) <= 5, "P27", "floor_jumps", f"{cell}: {before}, then {after}")


@scenario(caps=True)
def floors(run):
    """Cells without events keep their floor through a crash, a move, a cap that ends, a new product, a cut and a restart."""
    set_floor(run, EAST, 1.25)
    rests_at(run, 1.25)
    run.kill(E1)
    set_floor(run, WEST, 2.07)
    rests_at(run, 2.07)
    run.start(E1)
    run.do(f"zone move {ZONES[1]} --to west --timeout 60s")
    rests_at(run, 2.07)
    run.call(run.pick(), "POST", "/v1/caps", {"max": 1, "areas": list(FLOORED), "until_ms": int(now()) + 8000})
    rests_at(run, 1, seconds=5)
    run.do(f"zone move {ZONES[1]} --to east --timeout 60s")
    rests_at(run, 2.07, seconds=25)
    run.do("product add moto")
    rests_at(run, 2.07, product="moto")
    run.do("cluster cut")
    set_floor(run, WEST, 1.51)
    rests_at(run, 1.51, [WEST], zones_of(WEST))
    rests_at(run, 2.07, [EAST], zones_of(EAST))
    run.do("cluster heal")
    rests_at(run, 1.51)
    run.kill(*EASTS, *WESTS)
    run.start(*EASTS, *WESTS)
    run.healthy()
    rests_at(run, 1.51)
    rests_at(run, 1.51, product="moto")
    set_floor(run, EAST, 1)
    rests_at(run, 1)
    rests_at(run, 1, product="moto")
    sleep(3)
    check_histories(run)
    run.finish()


@scenario()
def floors_in_a_takeover(run):
    """A floor that is set, and one that is lowered, while the zone's owner is dead. Its twin then takes over."""
    for dead, names, floor in (WEST, WESTS, 1.75), (EAST, EASTS, 1.15):
        jumps = run.excuse("price_jump")
        run.kill(*names)
        set_floor(run, twin(dead), floor)
        run.do(f"region takeover --by {twin(dead)} --yes --timeout 30s")
        rests_at(run, floor, [twin(dead)])
        jumps()
        run.start(*names)
        run.healthy()
        run.do(f"zone move {dead} --to {dead} --timeout 60s")
        rests_at(run, floor)
    run.finish()


@scenario(caps=True)
def owners_change(run):
    """For the add-ons: a crash, a frozen node, a move, a cut, and a restart of both regions. None may lose a price."""
    run.kill(E1)
    sleep(8)
    run.start(E1)
    sleep(5)
    with run.frozen(W2):
        sleep(4)
    run.do(f"zone move {ZONES[0]} --to west --timeout 60s")
    sleep(5)
    run.do("cluster cut")
    sleep(14)
    run.do("cluster heal")
    run.do(f"zone move {ZONES[0]} --to east --timeout 60s")
    sleep(5)
    run.kill(*EASTS, *WESTS)
    sleep(3)
    run.start(*EASTS, *WESTS)
    sleep(10)
    run.finish()
