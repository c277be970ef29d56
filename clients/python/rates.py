"""Prints what one Python process can send and read: python3 rates.py URL..."""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from twinsurge import Client, Producer

SECONDS, THREADS = 5, 16
CELLS = [f"{0x892A100D003FFFF | a << 18 | b << 21 | c << 24:x}" for a in range(7) for b in range(7) for c in range(7)]


def rate(step, threads):
    """Repeats step, which returns how much it did."""

    def repeat(_):
        done = 0
        while time.monotonic() < start + SECONDS:
            done += step()
        return done

    start = time.monotonic()
    with ThreadPoolExecutor(threads) as pool:
        return round(sum(pool.map(repeat, range(threads))) / (time.monotonic() - start))


def measure(client):
    producer = Producer(client)

    def send():
        for actor in range(20_000):
            producer.produce(time_ms=int(time.time() * 1000), cell=random.choice(CELLS), kind="DRIVER_AVAILABLE", actor=actor)
        return producer.flush().accepted

    def read():
        client.cell(random.choice(CELLS))
        return 1

    return f"{rate(send, 1)} events/s; {rate(read, 1)} reads/s on one thread, {rate(read, THREADS)} on {THREADS}"


for streams in False, True:
    with Client(sys.argv[1:], streams=streams) as client:
        print("streams:" if streams else "JSON:   ", measure(client))
