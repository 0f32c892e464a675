#!/usr/bin/env python3
"""Runs one named case with `quorate bench`, and prints its figures.

    scripts/cases/run.py two-down
    scripts/cases/run.py --timeline overload --rate 60000

Flags after the name go to `quorate bench`, and override the case's own. A case's faults are in the
CSV file of the same name. Every case gives each signer one core, so it needs at least nine.
"""

import argparse
import contextlib
import json
import re
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
COMMON = "--signer-cores 1 --rate 2000 --coins 1000000 --answers=false"
MANY = "--treasuries 10000 --skew 10000 --coin-skew 1e6 --total-coins 3000000"
FAR = f"--layout four-sites --backup {MANY}"

# By name: the case's flags, and what it shows.
CASES = {
    "steady": ("--duration 30s", "no faults"),
    "two-down": ("--duration 45s", "two signers killed, then two frozen, twice"),
    "two-slow": ("--duration 35s", "two signers 200 ms slow, twice"),
    "cuts": ("--duration 25s", "six one-way cuts"),
    "far-cuts": ("--duration 29s --coins 200000", "six one-way cuts, and 40 ms on every link"),
    "far-frozen": ("--duration 25s --coins 200000", "pairs frozen, and 40 ms on every link"),
    "stalls": (f"--duration 30s {FAR}", "two links a second stall for 200 to 600 ms"),
    "stalls-often": (f"--duration 30s {FAR}", "eight a second, and some for twice as long again"),
    "one-way": (f"--duration 32s {FAR}", "one to three links fail one way, for 1 to 7 s"),
    "rolling": (f"--duration 62s --rate 8000 {FAR}", "Tokyo is dead, and the rest restart in turn"),
    "rolling-fast": (f"--duration 50s --rate 8000 {FAR}", "the same with 5 dead, and short gaps"),
    "five-left": ("--duration 20s", "two lag, then two die and one loses its disk"),
    "split": ("--duration 30s", "4-3 splits of 10 s and 3 s"),
    "backlog": ("--duration 130s", "a 4-3 split of 100 s, which leaves 200,000 to pay"),
    "long-split": ("--duration 640s", "one signer is away for 10 minutes; two die 15 s after"),
    "away": ("--duration 610s --coins 30000000", "one signer stays away: see comeback.py"),
    "two-away": ("--duration 43s --rate 15000 --coins 3000000", "two stay away: see comeback.py"),
    "big-pool": ("--duration 175s --coins 30000000", "a restart and an empty disk, then two die"),
    "ledger-outage": ("--duration 25s", "the ledger killed for 2 s, then frozen for 2 s"),
    "in-flight": ("--duration 200s --ledger-delay 100s --patience 3m", "200,000 in flight"),
    "unbatched": ("--duration 30s --unbatched", "each request is its own signed call"),
    "burst": ("--duration 30s --burst 200000 --burst-at 5s", "200,000 more at one instant"),
    "overload": ("--duration 30s --rate 40000", "more than the group can take"),
    "flood": (f"--duration 25s --flood 27000 {MANY}", "one of 10,000 treasuries floods"),
    "four-cores": ("--duration 30s --rate 60000 --signer-cores 4", "needs about 48 cores"),
}


def last_of_each(words: list[str]) -> list[str]:
    """Keeps the last use of each flag, since the program refuses a repeated one."""
    flags: dict[str, list[str]] = {"": []}
    name = ""
    for word in words:
        if word.startswith("--"):
            name = word.partition("=")[0].replace("--total-coins", "--coins")
            flags[name] = []
        flags[name].append(word)
    return [word for flag in flags.values() for word in flag]


def print_costs(report: dict[str, Any]) -> None:
    """Prints what one confirmed request cost the signers, on average and at most."""
    confirmed = max(report["whole"]["confirmed"], 1)
    signers = [p for p in report["processes"] if p["role"] == "signer"]
    for label, key, scale in [
        ("CPU microseconds", "cpu_seconds", 1e6),
        ("bytes sent", "sent_bytes", 1),
        ("bytes written to disk", "disk_written_bytes", 1),
    ]:
        costs = [p[key] * scale / confirmed for p in signers]
        mean = sum(costs) / len(costs)
        print(f"{label} for each request: {mean:.0f} a signer, at most {max(costs):.0f}")


def print_rate_under_load(report: dict[str, Any]) -> None:
    """Prints the rate without the first second, or the drain of a backlog after the load."""
    timeline = report["timeline"]
    end = max(second for second, sent in enumerate(timeline["sent"]) if sent)
    if seconds := timeline["confirmed"][1:end]:
        print(f"confirmed a second while the load ran: {sum(seconds) / len(seconds):.0f}")


def read_counters(out: Path) -> tuple[float, float, float]:
    """Returns the requests admitted, and the signers' mean CPU seconds and bytes sent to peers."""
    pages = []
    for config in out.glob("cluster/hosts/signer*/signer.toml"):
        admin = tomllib.loads(config.read_text())["admin"]["listen"]
        with urllib.request.urlopen(f"http://{admin}/metrics", timeout=5) as page:
            pages.append(page.read().decode())

    def mean(series: str) -> float:
        values = re.findall(rf"^{series}\S* (\S+)$", "".join(pages), re.MULTILINE)
        return sum(map(float, values)) / max(len(pages), 1)

    return (
        mean(r'quorate_requests_total\S*"received"'),
        mean("process_cpu_seconds_total"),
        mean('quorate_peer_bytes_total{direction="sent"'),
    )


def measure_window(bench: subprocess.Popen[bytes], out: Path, first: int, last: int) -> str:
    """Returns the cost of requests first to last, which leaves out the start and the drain."""
    samples: list[tuple[float, float, float]] = []
    while len(samples) < 2 and bench.poll() is None:
        time.sleep(2)
        with contextlib.suppress(OSError):  # the signers have not started yet
            if (sample := read_counters(out))[0] >= (first, last)[len(samples)]:
                samples.append(sample)
    if len(samples) < 2:
        return "the run ended before the window did"
    requests, cpu, sent = (after - before for before, after in zip(*samples, strict=True))
    micros, size = cpu * 1e6 / requests, sent / requests
    return (
        f"in the window, for each request: {micros:.0f} CPU microseconds, {size:.0f} bytes to peers"
    )


def print_timeline(report: dict[str, Any]) -> None:
    for key in ("confirmed", "p99_ms"):
        values = (v if isinstance(v, str) else f"{v:.0f}" for v in report["timeline"][key])
        print(f"{key} by second:", *values)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:15}{about}" for name, (_, about) in CASES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--quorate", default=str(HERE.parents[1] / "bin" / "quorate"))
    parser.add_argument("--out", type=Path, help="keep the results in this folder")
    parser.add_argument("--timeline", action="store_true", help="print each second's figures too")
    parser.add_argument(
        "--window", type=int, nargs=2, metavar="N", help="also cost the requests from N to N"
    )
    parser.add_argument("case", choices=CASES, metavar="case")
    parser.add_argument("flags", nargs=argparse.REMAINDER)
    args = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="quorate-case-") as scratch:
        out = args.out or Path(scratch) / "results"
        flags = [*COMMON.split(), *CASES[args.case][0].split()]
        if (faults := HERE / f"{args.case}.csv").exists():
            flags += ["--faults", str(faults)]
        command = [args.quorate, "bench", *last_of_each([*flags, *args.flags])]
        with subprocess.Popen([*command, "--out", str(out)]) as bench:
            window = measure_window(bench, out, *args.window) if args.window else None
        if window:
            print(window)
        if (out / "report.json").exists():
            report = json.loads((out / "report.json").read_text())
            print_rate_under_load(report)
            print_costs(report)
            if args.timeline:
                print_timeline(report)
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
