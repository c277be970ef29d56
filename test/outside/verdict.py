#!/usr/bin/env python3
"""Checks a record against the promises. It exits with 1 if an answer was wrong, and with 2 if some were only late."""

import argparse
import collections
import functools
import gc
import multiprocessing
import sys

import check_events
import check_inputs
import check_prices
import check_steering
import check_timing
from evidence import *
from recount import Cell
from world import *

SAFETY = """lost invented bulk shard_sum window_end watermark partial min_watermark ack refusal error_form good_request diverged stuck
    two_owners two_values went_back stream_order across_cut previous takeover_price step rate inputs still_right named
    cap cap_in_time max_in_time policy policy_conflict steering_same steering_kept history_order history_whole history_same history_at history_scan
    free_drivers right_cell receipt variables neighbours deadband answered_once fair greed_refused bounded as_of during_read dormant""".split()
TIMING = "fresh paused failover served waited delivered recovered takeover_in_time moved home stream_answers drained checkpointed".split()


def judge_cell(name):
    record, steering, cells = shared
    tally, cell = Tally(), cells(name)
    check_events.check_windows(record, tally, name, cell)
    if name in WATCHED:
        check_prices.check_order(record, tally, name)
        check_prices.check_steps(record, tally, name, steering)
        check_inputs.check_publications(record, tally, name, cells, steering)
        check_inputs.check_rest(record, tally, name, cells, steering)
        check_prices.check_history(record, tally, name)
        check_steering.check_obeyed(record, tally, name, steering)
        check_timing.check_cell_timing(record, tally, name)
    return tally


def judge(record, cells=(*WATCHED, REFUSED)):
    global shared  # the pool's processes inherit it, which saves a copy for each
    tally, steering = Tally(), check_steering.Steering(record)
    shared = record, steering, functools.cache(lambda name: Cell(record.events[name]))
    gc.freeze()
    with multiprocessing.get_context("fork").Pool(8) as pool:
        for part in pool.imap(judge_cell, cells):
            tally.add(part)
    check_events.check_acks(record, tally)
    check_events.check_dormancy(record, tally)
    check_events.check_refusals(record, tally)
    check_events.check_streams(record, tally)
    check_events.check_greed(record, tally)
    check_events.check_end(record, tally)
    check_steering.check_kept(record, tally, steering)
    check_timing.check_service(record, tally)
    tally.add(record.tally)
    return tally


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir")
    parser.add_argument("--witness", action="store_true", help="the cluster had one")
    parser.add_argument("--examples", type=int, default=2, help="to print for each rule and fault")
    args = parser.parse_args()
    gc.disable()  # a record is millions of objects, and no garbage
    record = Evidence(rows_of(args.dir), faults_of(args.dir), args.witness)
    tally = judge(record)
    acked = sum(bool(e.acked) for events in record.events.values() for e in events) + sum(len(BLOCKS[0]) for e in record.bulk.values() if e.acked)
    print("%d s, %d events acknowledged, %d cell reads, %d multipliers" % (
        (record.run["t1"] - record.run["t0"]) / 1000, acked, sum(map(len, record.reads.values())), sum(map(len, record.prices.values()))))
    print("faults:", dict(collections.Counter(fault["kind"] for fault in record.faults)))
    print("judged:", ", ".join("%s %d" % (rule, tally.judged[rule]) for rule in SAFETY + TIMING if tally.judged[rule]))
    print("nothing to judge:", ", ".join(rule for rule in SAFETY + TIMING if not tally.judged[rule]) or "none")
    print("excuses:", ", ".join("%s %d" % pair for pair in sorted(tally.excuses.items())) or "none")
    print("worst, in ms:", "; ".join("%s: %d" % pair for pair in sorted(tally.worst.items())))
    for rule, found in tally.broken.items():
        by_fault = collections.defaultdict(list)
        for when, text in sorted(found):
            by_fault[", ".join("%s %s from %s" % (f["kind"], f["region"], clock(f["start_ms"])) for f in record.during(when, when)[-1:]) or "calm"].append((when, text))
        for faults, cases in by_fault.items():
            print("%s %s: %d in %s" % ("WRONG" if rule in SAFETY else "LATE", rule, len(cases), faults))
            for when, text in cases[:args.examples]:
                print("   ", clock(when), text)
    wrong, late = (sum(len(tally.broken.get(rule, ())) for rule in rules) for rules in (SAFETY, TIMING))
    print("safety: %d violations; timing: %d" % (wrong, late))
    sys.exit(1 if wrong else 2 if late else 0)


if __name__ == "__main__":
    main()
