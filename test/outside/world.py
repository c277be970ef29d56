"""The cells that the load uses, and the little of H3 that it takes to name them. A cell of a product is named "HEX/PRODUCT"."""

EAST, WEST = REGIONS = ("east", "west")
HOMES = {"832a10fffffffff": EAST, "832664fffffffff": EAST, "8328d5fffffffff": WEST, "8329a1fffffffff": WEST}
KINDS = ("DRIVER_AVAILABLE", "DRIVER_BUSY", "RIDE_REQUEST", "TRIP_COMPLETED")
AVAILABLE, BUSY, REQUEST, TRIP = range(4)
WINDOWS = (60, 300, 900)
PRODUCTS = ("pool", "xl")
PING_LIFE_MS = 5000
NODE_FLAGS = ["--zone-home", ",".join("%s=%s" % home for home in HOMES.items()), "--products", ",".join(PRODUCTS), "--ping-life", "%dms" % PING_LIFE_MS]
NODE_FLAGS += ["--range-resolution", "9"]  # by default the few cells below would lie in eight ranges


def place(cell):
    return cell.partition("/")[0]


def product(cell):
    return cell.partition("/")[2]


def name_of(answer):
    return answer["cell"] + "/" + answer["product"] if answer["product"] else answer["cell"]


def resolution(cell):
    return int(cell, 16) >> 52 & 15


def child(cell, *digits):
    index, res = int(cell, 16), resolution(cell)
    for digit in digits:
        res += 1
        index = index & ~(7 << 3 * (15 - res)) | digit << 3 * (15 - res)
    return "%x" % (index & ~(15 << 52) | res << 52)


def holds(area, cell):
    res = resolution(area)
    return int(place(cell), 16) & ~(15 << 52) | res << 52 | (1 << 3 * (15 - res)) - 1 == int(area, 16)


def covers(scope, cell):
    """Whether a cap or a rule applies to the cell."""
    return scope.get("product") in (None, product(cell) or "default") and any(holds(area, cell) for area in scope["areas"])


def zone_of(cell):
    return next(zone for zone in HOMES if holds(zone, cell))


# Caps and rules go on STEERED_AREAS alone, so the price of a PLAIN cell follows from its events and nothing else.
STEERED_AREAS = [child(zone, 1) for zone in HOMES]
PLAIN = [child(zone, 0, 0, 0, 0, 0, n) for zone in HOMES for n in range(4)]
CROWDED = set(PLAIN[::4])
PLAIN += [cell + "/pool" for cell in PLAIN[1::4]]

# The seven children of a cell are a centre, 0, and a ring around it. In each region one area has all seven, for smoothing.
RING = (1, 5, 4, 6, 2, 3)
FLOWERS = [[child(area, 0, 0, 0, 0, n) for n in range(7)] for area in STEERED_AREAS]
STEERED = [cell for flower, size in zip(FLOWERS, (7, 2, 7, 2)) for cell in flower[:size]] + [cell + "/xl" for flower in FLOWERS[::2] for cell in flower[:2]]
WATCHED = PLAIN + STEERED
QUIET = {flower[6] for flower in FLOWERS}  # these get no events, so only smoothing can move their prices
BUSY_CELLS = [cell for cell in WATCHED if cell not in QUIET]


def neighbours(cell):
    """Those of a steered cell's six that get events."""
    flower = next(flower for flower in FLOWERS if place(cell) in flower)
    n = flower.index(place(cell))
    around = (0, RING[RING.index(n) - 1], RING[RING.index(n) - 5]) if n else RING
    return [name for name in (flower[i] + cell[len(place(cell)):] for i in around) if name in BUSY_CELLS]


# Each bulk batch has one event for every cell of one block. Only their totals are checked, at the end.
BLOCKS = [[child(zone, 2, n, 0, a, b, c) for a in range(7) for b in range(7) for c in range(7)] for zone in HOMES for n in range(3)]

# Every event for REFUSED is in a request that must be refused, so it must stay empty. SCRATCH is never read.
REFUSED, SCRATCH = (child("832a10fffffffff", 3, 0, 0, 0, 0, n) for n in range(2))

# The faults that may stop a region's logs, so that its twin may take over.
REGION_FAULTS = {"region_kill", "region_freeze", "region_loss", "stale_majority", "blackout", "power_cut", "dormancy", "isolate"}


def twin(region):
    return WEST if region == EAST else EAST
