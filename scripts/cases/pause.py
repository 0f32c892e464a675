#!/usr/bin/env python3
"""Times pauses under load, at seven signers whose fsyncs take longer.

    scripts/cases/pause.py dead,dead,0,0,0,0,50 [TREASURY]

The delays are those of slow_disks.py. Three operators start `quorate pause` at once.
The time runs until a signer's log says that the rules changed.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

from slow_disks import QUORATE, SIGNERS, group

PAUSES = 6


def changes(folder: Path) -> int:
    return max(log.read_text().count("the rules changed") for log in folder.glob("signer*.log"))


def vote(folder: Path, action: str, treasury: str, voters: int) -> tuple[float, float]:
    """Returns the seconds until the change took effect, and until every command had ended."""
    keys = sorted(folder.glob("fleet/hosts/*/main.key"))[:voters]
    before, began = changes(folder), time.monotonic()
    command = [QUORATE, action, "--dir", "fleet", "--treasury", treasury, "--key"]
    votes = [subprocess.Popen([*command, k], cwd=folder, stdout=subprocess.DEVNULL) for k in keys]
    while changes(folder) == before:
        if time.monotonic() > began + 30:
            sys.exit(f"the {action} did not take effect")
        time.sleep(0.005)
    in_force = time.monotonic() - began
    for process in votes:
        process.wait()
    return in_force, time.monotonic() - began


def run(folder: Path, delays: list[str], treasury: str) -> None:
    with group(folder, delays):
        flags = ["bench", "--dir", "fleet", "--out", "load", "--rate", "200", "--duration", "10m"]
        quiet = subprocess.DEVNULL
        load = subprocess.Popen([QUORATE, *flags], cwd=folder, stdout=quiet, stderr=quiet)
        try:
            time.sleep(4)
            for _ in range(PAUSES):
                in_force, ended = vote(folder, "pause", treasury, 3)
                print(f"paused after {in_force:.2f} s; the commands ended after {ended:.2f} s")
                vote(folder, "resume", treasury, 5)
                time.sleep(0.5)
        finally:
            load.kill()
            load.wait()


def main() -> None:
    if len(sys.argv) < 2 or len(sys.argv[1].split(",")) != SIGNERS:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as folder:
        run(Path(folder), sys.argv[1].split(","), sys.argv[2] if sys.argv[2:] else "main")


if __name__ == "__main__":
    main()
