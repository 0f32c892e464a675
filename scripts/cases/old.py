#!/usr/bin/env python3
"""Runs a new group and then an old one, and prints a line for each. See docs/performance.md.

The first 4 s are left out. Signer 0 is killed and restarted 3 s before the load ends, which ends
the measured stretch. The signers' files of filters are kept out of the kernel's cache, as one of
day 100 would be.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from datetime import datetime
from pathlib import Path

WARM_UP_MS = 4000


def evict(folder: Path) -> None:
    for path in folder.glob("cluster/hosts/*/data/*/current/filters"):
        try:
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:  # the run has ended
            pass


def restart_seconds(out: Path, at_ms: int) -> float:
    start = datetime.fromisoformat(json.loads((out / "report.json").read_text())["start"])
    ready = re.findall(r"time=(\S+) level=INFO msg=ready", (out / "logs/signer0.log").read_text())
    took = (datetime.fromisoformat(ready[-1]) - start).total_seconds() - at_ms / 1000
    return took if took > 0 else float("nan")


def run(args: argparse.Namespace, ids: int) -> None:
    with tempfile.TemporaryDirectory(dir=args.past_dir) as name:
        out, end_ms = Path(name), (args.seconds - 3) * 1000
        faults = out / "marks.csv"
        faults.write_text(
            f"at_ms,action,target,arg\n{WARM_UP_MS},resume,0,\n{end_ms},kill,0,\n{end_ms},restart,0,\n"
        )
        command = [
            args.quorate,
            "bench",
            "--signer-cores=1",
            "--coins=1000000",
            "--answers=false",
            f"--out={out}",
            f"--faults={faults}",
        ]
        command += [
            f"--rate={args.rate}",
            f"--duration={args.seconds}s",
            f"--past-ids={ids}",
            f"--past-dir={args.past_dir}",
        ]
        with (out / "summary").open("w+") as summary:
            bench = subprocess.Popen(command, stdout=summary, stderr=subprocess.STDOUT)
            while bench.poll() is None:
                evict(out)
                time.sleep(0.2)
            summary.seek(0)
            text = summary.read()
        if bench.returncode != 0:
            raise SystemExit(text)
        stretch = next(
            line.split()
            for line in text.splitlines()
            if line.startswith(f"{WARM_UP_MS / 1000:.1f} ")
        )
        signer = next(line.split() for line in text.splitlines() if line.startswith("signer "))
        print(
            f"{ids} ids, {args.rate}/s offered: {stretch[1]}/s, "
            f"p50 {stretch[2]} ms, p99 {stretch[3]} ms, busiest {signer[3]} cores, "
            f"{signer[4]} MiB, ready again in {restart_seconds(out, end_ms):.2f} s",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quorate", default="bin/quorate")
    parser.add_argument(
        "--past-dir", required=True, help="an existing folder, which keeps the past for later runs"
    )
    parser.add_argument("--ids", type=int, nargs="+", default=[0, 500_000_000])
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--seconds", type=int, default=15)
    args = parser.parse_args()
    for ids in args.ids:
        run(args, ids)


if __name__ == "__main__":
    main()
