"""The price rule, worked out from the documents without CEL. Targets are in tenths, and None is one that fails."""

import collections
import itertools
import math
import re

from world import *

Rule = collections.namedtuple("Rule", "max step weights cushion target deadband smoothing")
DEFAULT_RULE = Rule(50, 5, (3, 2, 1), 30, "", 0, 0)

# Each only rises or only falls with each variable, so its extremes are at the corners. The last fails with under three free drivers.
FORMULAS = {
    "1.0 + riders_900 / (drivers_60 + 40.0)": lambda riders_900, drivers_60: 1 + riders_900 / (drivers_60 + 40),
    "1.0 + math.sqrt(requests_60 / (trips_60 + 5.0))": lambda requests_60, trips_60: 1 + math.sqrt(requests_60 / (trips_60 + 5)),
    "free_drivers > 3.0 ? 1.0 : 1.0 + requests_300 / (trips_900 + 1.0)": lambda free_drivers, requests_300, trips_900: 1 if free_drivers > 3 else 1 + requests_300 / (trips_900 + 1),
    "(riders_900 + 30.0) / (10.0 * math.greatest(free_drivers - 2.0, 0.0))": lambda riders_900, free_drivers: (riders_900 + 30) / (10 * max(free_drivers - 2, 0)),
}


def variables(rule):
    return set(re.findall(r"[a-z]+_\w+", rule.target))


def within(rule, tenths):
    return max(10, min(rule.max, math.floor(tenths + 1e-9)))  # the double nearest to 2.3 is 23 tenths


def own_target(rule, demand, supply, values):
    if not rule.target:
        return within(rule, 10 * (demand + rule.cushion) / (supply + rule.cushion))
    if not demand and not supply and not any(values.values()):
        return 10
    try:
        return within(rule, 10 * FORMULAS[rule.target](**values))
    except (ZeroDivisionError, ValueError):
        return None


def smoothed(rule, own, mean):
    return within(rule, (1 - rule.smoothing) * own + rule.smoothing * mean)


def target_of(rule, price):
    """What a publication says that it aimed at, before any cap."""
    inputs = dict(price.inputs)
    own = own_target(rule, price.demand, price.supply, {name: inputs.get(name, 0) for name in variables(rule)})
    return own and smoothed(rule, own, 10 * inputs.get("neighbours_target", 0))


def own_span(rule, cell, must, may, start, stop):
    """The least and the most that a cell's own target may have been from start to stop, or None if it may have failed."""
    demand, supply = ((min(cell.weighed(must, kind, rule.weights, start, stop)), max(cell.weighed(may, kind, rule.weights, start, stop))) for kind in (REQUEST, AVAILABLE))
    spans = {name: cell.variable(name, must, may, start, stop) for name in variables(rule)}
    corners = {own_target(rule, d, s, dict(zip(spans, values))) for d, s, *values in itertools.product(demand, supply, *spans.values())}
    return None if None in corners else (min(corners), max(corners))
