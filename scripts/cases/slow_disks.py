#!/usr/bin/env python3
"""Runs `quorate bench` against seven one-core signers whose fsyncs take longer.

    scripts/cases/slow_disks.py 5,5,5,5,5,5,5 --rate 2000 --duration 25s
    scripts/cases/slow_disks.py dead,dead,0,0,0,0,50 --rate 20000 --duration 25s

The first argument gives each signer's added milliseconds, or says that it is dead.
The rest go to the benchmark. It runs $QUORATE, which may be any release.
strace adds the delays, so it needs that and Linux.
"""

import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

QUORATE = os.path.abspath(os.environ.get("QUORATE", "bin/quorate"))
CORES = sorted(os.sched_getaffinity(0))
SIGNERS = 7


def slowed(milliseconds: str) -> list[str]:
    """Returns what goes before a command, so that each of its fsyncs begins late."""
    if milliseconds in ("0", "dead"):
        return []
    delay = f"--inject=fsync,fdatasync:delay_enter={round(float(milliseconds) * 1000)}"
    return [
        "strace",
        "-Df",
        "--seccomp-bpf",
        "--output=/dev/null",
        "--trace=fsync,fdatasync",
        delay,
    ]


def place(folder: Path) -> None:
    rows = ["name,role,operator,address,port", "ledger,ledger,,127.0.0.1,7200"]
    rows += [f"signer{i},signer,operator{i},127.0.0.1,{7210 + 10 * i}" for i in range(SIGNERS)]
    (folder / "hosts.csv").write_text("\n".join(rows) + "\n")
    (folder / "treasuries.csv").write_text("name,coins\nmain,1000000\n")
    flags = "--dir fleet --hosts hosts.csv --treasuries treasuries.csv --test"
    subprocess.run(
        [QUORATE, "fleet", "place", *flags.split()],
        cwd=folder,
        check=True,
        stdout=subprocess.DEVNULL,
    )


def start(folder: Path, host: str, cores: list[int], prefix: list[str]) -> subprocess.Popen[bytes]:
    pin = ["taskset", "-c", ",".join(map(str, cores))]
    command = [
        QUORATE,
        "fleet",
        "start",
        "--dir",
        "fleet",
        "--host",
        host,
        "--data",
        host,
        "--found",
    ]
    with (folder / f"{host}.log").open("wb") as log:
        return subprocess.Popen([*pin, *prefix, *command], cwd=folder, stdout=log, stderr=log)


@contextmanager
def group(folder: Path, delays: list[str]) -> Iterator[None]:
    """Runs a ledger and the signers that are not dead."""
    place(folder)
    hosts = [start(folder, "ledger", CORES[SIGNERS:] or CORES, [])]
    try:
        for i, delay in enumerate(delays):
            hosts.append(start(folder, f"signer{i}", [CORES[i % len(CORES)]], slowed(delay)))
        subprocess.run([QUORATE, "bench", "ready", "--dir", "fleet"], cwd=folder, check=True)
        for signer, delay in zip(hosts[1:], delays, strict=True):
            if delay == "dead":
                signer.kill()
        yield
    finally:
        for host in hosts:
            host.kill()
            host.wait()


def main() -> int:
    if len(sys.argv) < 2 or len(sys.argv[1].split(",")) != SIGNERS:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as folder, group(Path(folder), sys.argv[1].split(",")):
        bench = [QUORATE, "bench", "--dir", f"{folder}/fleet", *sys.argv[2:]]
        return subprocess.run(bench, check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
