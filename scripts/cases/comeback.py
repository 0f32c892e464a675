#!/usr/bin/env python3
"""Times the return of signers that are far behind, many times over from one long absence.

    scripts/cases/run.py --out gap away --keep-cluster    # ten minutes, once
    scripts/cases/comeback.py gap/cluster                 # half a minute

After the case two-away, add --away 2 --rate 15000. With --empty they return with no data.
Each run works on a copy of the cluster. It gives each signer one core, so it needs at least nine.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
BEFORE = 8  # seconds of load before the return


def metric(host: Path, name: str) -> float:
    """Returns the sum of a signer's series, or 0 while it doesn't answer."""
    admin = tomllib.loads((host / "signer.toml").read_text())["admin"]["listen"]
    with contextlib.suppress(OSError):
        with urllib.request.urlopen(f"http://{admin}/metrics", timeout=5) as page:
            values = re.findall(rf"^quorate_{name}\S* (\S+)$", page.read().decode(), re.MULTILINE)
        return sum(map(float, values))
    return 0


def wait_for(host: Path, name: str) -> float:
    """Returns the time at which a metric was first above zero."""
    deadline = time.time() + 60
    while not metric(host, name):
        if time.time() > deadline:
            raise TimeoutError(f"{host.name} has no {name}")
        time.sleep(0.1)
    return time.time()


def start(stack: contextlib.ExitStack, cores: list[int], log: Path, *command: Any) -> Any:
    output = stack.enter_context(log.open("w"))
    pinned = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
    process = stack.enter_context(subprocess.Popen(pinned, stdout=output, stderr=output))
    stack.callback(process.kill)
    return process


def play(stack: contextlib.ExitStack, quorate: str, cluster: Path, args: Any) -> None:
    cores = sorted(os.sched_getaffinity(0))
    signers = [cluster / "hosts" / f"signer{i}" for i in range(7)]
    ledger, directory = cluster / "hosts" / "ledger0", cluster / "directory.toml"
    address = re.findall(r"ledger = '(\S+)'", directory.read_text())[0]
    flags = f"--listen {address} --address {address} --delay 1s".split()
    flags += ["--data", f"{ledger}/data", "--key", f"{ledger}/ledger.pem"]
    flags += ["--directory", str(directory)]
    start(stack, cores[7:], ledger / "log", quorate, "ledger", *flags)

    def start_signer(i: int) -> None:
        config = signers[i] / "signer.toml"
        start(stack, [cores[i]], signers[i] / "log", quorate, "signer", "--config", config)

    stayed = len(signers) - args.away
    for i in range(stayed):
        start_signer(i)
    for host in signers[stayed:] if args.empty else []:
        shutil.rmtree(host / "data")
    for host in signers[:stayed]:
        wait_for(host, "signing")
    begin, out = int(time.time()) + 3, cluster / "results"
    flags = f"--rate {args.rate} --duration {BEFORE + args.after}s --start {begin}".split()
    flags += ["--ledger-delay", "1s"]
    flags += f"--mark 2s=before --mark {BEFORE}s=return --mark {BEFORE + 5}s=after".split()
    flags += ["--dir", str(cluster), "--out", str(out)]
    bench = start(stack, cores[7:], cluster / "log", quorate, "bench", *flags)
    time.sleep(begin + BEFORE - time.time())
    started = time.time()
    for i in range(stayed, len(signers)):
        start_signer(i)
    took = max(wait_for(host, "signatures_total") for host in signers[stayed:]) - started
    for host in signers[stayed:]:
        print((host / "log").read_text(), end="")
    bench.wait()
    lines = (cluster / "log").read_text().splitlines()
    print(*(line for line in lines if not line.startswith("msg=")), sep="\n")
    p99 = json.loads((out / "report.json").read_text())["timeline"]["p99_ms"]
    print("p99 by second:", *(f"{float(ms):.0f}" for ms in p99))
    print(f"the last to return signed after {took:.1f} s")


def copy_file(source: str, target: str) -> None:
    """Links the volumes of a state that are full, and so never change. They are most of it."""
    path = Path(source).resolve()
    if path.suffix == ".volume" and path != max(path.parent.glob("*.volume")):
        os.link(path, target)
    else:
        shutil.copy2(path, target)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--quorate", default=str(HERE.parents[1] / "bin" / "quorate"))
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--away", type=int, default=1, help="how many signers the case killed")
    parser.add_argument("--empty", action="store_true", help="delete their data first")
    parser.add_argument("--after", type=int, default=22, help="seconds of load from the return on")
    parser.add_argument("cluster", type=Path)
    args = parser.parse_args()
    with contextlib.ExitStack() as stack:
        scratch = stack.enter_context(tempfile.TemporaryDirectory(dir=args.cluster.parent))
        cluster = Path(scratch).resolve() / "cluster"
        shutil.copytree(args.cluster, cluster, copy_function=copy_file)
        os.sync()
        play(stack, args.quorate, cluster, args)


if __name__ == "__main__":
    main()
