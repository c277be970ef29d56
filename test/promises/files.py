"""What `send` does with files that overlap, and with many that don't."""

import json
import random
from time import gmtime, sleep, strftime

from rig import HOMES, child, now
from scenarios import E1, scenario

ZONE = list(HOMES)[3]


def trips(place, count, start, step_ms=1, first=0):
    return [{"time_ms": start + n * step_ms, "cell": child(ZONE, 4, 0, 0, 0, place // 7, place % 7), "kind": "TRIP_COMPLETED", "actor": first + n} for n in range(count)]


def send(run, events, *flags):
    path = f"{run.top}/{random.getrandbits(32):x}.ndjson"
    with open(path, "w") as file:
        file.writelines(json.dumps(e) + "\n" for e in events)
    return run.cli("send", path, *flags, check=False, show=True).returncode == 0


def counted(run, events):
    return int(run.call(E1, "GET", f"/v1/cells/{events[0]['cell']}?min_watermark_ms={int(now())}")[1]["totals"]["trip_completed"])


def counts_once(run, events, what):
    run.expect((got := counted(run, events)) <= len(events), "P63", "file_counted_twice", f"{what}: {got} of {len(events)}")


@scenario(load=False)
def overlapping_files(run):
    """Slices of a small and of a large file, files that race, and files on both sides of a cut."""
    for place, size in (0, 3000), (1, 60_000):
        events = trips(place, size, int(now()) - 600_000 * (place + 1))
        run.expect(send(run, events), "P63", "file_refused", f"a new file of {size}")
        for part in events[:1], events[-1:], events[size // 2:size // 2 + 1], events[::-1], trips(9, 5, events[0]["time_ms"] - 9000) + events[1000:1001]:
            send(run, part)
        send(run, events[7:9], "--source", "named")
        counts_once(run, events, f"parts of a file of {size}")
    for place in range(2, 6):
        events = trips(place, 40, int(now()))
        for racer in [run.spawn(send, run, events[n:n + 20], "--region", region) for n, region in ((0, "east"), (10, "west"), (19, "east"))]:
            racer.join()
        run.expect(counted(run, events) in (0, 20), "P63", "file_counted_twice", f"files that race count {counted(run, events)}")
    run.do("cluster cut")
    events = trips(6, 40, int(now()))
    run.expect(send(run, events[:30], "--region", "west"), "P63", "file_refused", "a new file in a cut")
    send(run, events[20:], "--region", "east")
    run.do("cluster heal")
    run.healthy()
    counts_once(run, events, "files in a cut")


@scenario(load=False, flags=("--max-age", "20s", "--max-ahead", "10s"))
def files_with_old_marks(run):
    """A file's marks must last for as long as its events can be sent: those dated ahead, and those of a long replay."""
    ahead, replayed, start = trips(0, 5, int(now()) + 9000), trips(4, 8, 1700000000000, 10_000), ("--start", strftime("%FT%TZ", gmtime()))
    send(run, ahead)
    replay = run.spawn(send, run, replayed, "--replay", *start)
    sleep(max(ahead[0]["time_ms"] + 15_000 - now(), 0) / 1000)
    send(run, ahead[1:])
    counts_once(run, ahead, "events dated ahead")
    replay.join()
    send(run, replayed[:1] + replayed[-1:], "--replay", *start, "--dead-letters", run.top + "/dead")
    counts_once(run, replayed, "a long replay")


@scenario(load=False, flags=("--memory", "4GiB"))
def unrelated_files(run, count=30):
    """Thirty files of 40,000 events, one for each minute, must all be taken by small nodes."""
    start = int(now()) - 2400_000
    for n in range(int(count)):
        events = trips(n, 40_000, start + n * 60_000)
        taken = send(run, events)
        if not run.expect(taken, "P63", "file_refused", f"file {n}"):
            break
    run.say("status: " + run.problems())
