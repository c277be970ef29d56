"""The cells that the load uses, and the little of H3 that it takes to name them."""

EAST, WEST = REGIONS = ("east", "west")
HOMES = {"832a10fffffffff": EAST, "832664fffffffff": EAST, "8328d5fffffffff": WEST, "8329a1fffffffff": WEST}
KINDS = ("DRIVER_AVAILABLE", "DRIVER_BUSY", "RIDE_REQUEST", "TRIP_COMPLETED")
AVAILABLE, BUSY, REQUEST, TRIP = range(4)
WINDOWS = (60, 300, 900)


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
    return int(cell, 16) & ~(15 << 52) | res << 52 | (1 << 3 * (15 - res)) - 1 == int(area, 16)


def covers(areas, cell):
    return not areas or any(holds(area, cell) for area in areas)


def zone_of(cell):
    return next(zone for zone in HOMES if holds(zone, cell))


# Caps and rules go on STEERED_AREAS alone, so the price of a PLAIN cell follows from its events and nothing else.
STEERED_AREAS = [child(zone, 1) for zone in HOMES]
PLAIN = [child(zone, 0, 0, 0, 0, 0, n) for zone in HOMES for n in range(4)]
STEERED = [child(area, 0, 0, 0, 0, n) for area in STEERED_AREAS for n in range(2)]
WATCHED = PLAIN + STEERED
CROWDED = set(PLAIN[::4])

# Each bulk batch has one event for every cell of one block. Only their totals are checked, at the end.
BLOCKS = [[child(zone, 2, n, 0, a, b, c) for a in range(7) for b in range(7) for c in range(7)] for zone in HOMES for n in range(3)]

# Every event for REFUSED is in a request that must be refused, so it must stay empty. SCRATCH is never read.
REFUSED, SCRATCH = (child("832a10fffffffff", 3, 0, 0, 0, 0, n) for n in range(2))

# The faults that may stop a region's logs, so that its twin may take over.
REGION_FAULTS = {"region_kill", "region_freeze", "region_loss", "stale_majority", "blackout", "isolate"}


def twin(region):
    return WEST if region == EAST else EAST
