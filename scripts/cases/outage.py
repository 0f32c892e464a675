#!/usr/bin/env python3
"""Times the return from an outage, with `quorate bench` and its audit.

    scripts/cases/outage.py                        # a 4-3 split leaves 200,000 requests to pay
    scripts/cases/outage.py --five                 # and only five signers return
    scripts/cases/outage.py --neighbour            # a second treasury has no backlog
    scripts/cases/outage.py --deposits 2600000     # as many as ten minutes leave
    scripts/cases/outage.py --ledger               # the ledger restarts with 200,000 in flight
    scripts/cases/outage.py --share-up-to 100 --share-backlog 1000

The outage lasts only seconds: what a long one leaves is sent in a burst. 2,000 requests a second go
on throughout. Other flags go to `quorate bench`. Each signer gets one core, so it needs nine.
"""

import argparse
import csv
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

HERE = Path(__file__).resolve().parent
BEGINS, BURST, RETURNS, ENDS = 1000, 2000, 10_000, 17_000  # ms
Rows = list[list[str]]


def edit(path: Path, change: Callable[[Rows], Rows]) -> None:
    with path.open(newline="") as file:
        head, *rows = csv.reader(file)
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([head, *sorted(change(rows), key=lambda row: int(row[0]))])


def write_workload(args: argparse.Namespace, folder: Path) -> None:
    steady = 2 * (RETURNS - BEGINS)
    flags = f"--rate 2000 --duration {ENDS}ms --coins 50000 --treasuries {1 + args.neighbour}"
    flags += f" --skew 20 --burst {max(args.requests - steady, 0)} --burst-at {BURST}ms"
    command = [args.quorate, "bench", *flags.split(), "--write-workload", str(folder)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    faults = [f"{BEGINS},partition,0 1 2|3 4 5 6,", f"{RETURNS},heal,,"]
    amounts = [str(round(100_000 * 1.01**i)) for i in range(1000)]
    coins = [["0", "0", amount, "1000"] for amount in amounts]
    if args.ledger:
        faults = [f"{RETURNS - 500},kill,ledger,", f"{RETURNS},restart,ledger,"]
    elif args.deposits >= 1000:
        coins += [[str(BURST), "0", amount, str(args.deposits // 1000)] for amount in amounts]
    edit(folder / "coins.csv", lambda rows: rows + coins)
    if args.five:
        faults.insert(0, f"{BEGINS},kill,5 6,")
    (folder / "faults.csv").write_text("\n".join(["at_ms,action,target,arg", *faults, ""]))
    edit(
        folder / "withdrawals.csv",
        lambda rows: [row for row in rows if row[1] == "0" or int(row[0]) >= RETURNS],
    )


def print_figures(answers: Path, delay: int) -> None:
    """Times run from the return, or from a later request's sending, less the ledger's delay."""
    with answers.open(newline="") as file:
        rows = [row for row in csv.DictReader(file) if row["outcome"] == "confirmed"]
    waited = [r for r in rows if BURST <= float(r["at_ms"]) < RETURNS]
    saved = sorted(t for r in waited if (t := float(r["saved_ms"]) - RETURNS) > 0)
    if len(saved) > 1000:
        print(f"acknowledged: the first after {saved[0]:.0f} ms, 1,000 after {saved[1000]:.0f}")
    last = max(float(r["done_ms"]) for r in waited) - delay - RETURNS
    print(f"the last of {len(waited)} was paid after {last:.0f} ms")
    for treasury in sorted({r["treasury"] for r in rows}):
        new = [r for r in rows if r["treasury"] == treasury and float(r["at_ms"]) >= RETURNS]
        ack = max(float(r["saved_ms"]) - float(r["at_ms"]) for r in new)
        paid = max(float(r["done_ms"]) - float(r["at_ms"]) for r in new) - delay
        print(f"treasury {treasury}, new: acknowledged within {ack:.0f} ms, paid within {paid:.0f}")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False,
    )
    parser.add_argument("--quorate", default=str(HERE.parents[1] / "bin" / "quorate"))
    parser.add_argument("--requests", type=int, default=200_000)
    parser.add_argument("--deposits", type=int, default=420_000, help="made during the outage")
    for name in ("--five", "--neighbour", "--ledger"):
        parser.add_argument(name, action="store_true")
    args, others = parser.parse_known_args()
    delay = RETURNS if args.ledger else 1000  # so that nothing is confirmed before the restart
    with tempfile.TemporaryDirectory(prefix="quorate-case-") as scratch:
        workload, out = Path(scratch) / "workload", Path(scratch) / "results"
        write_workload(args, workload)
        flags = ["--signer-cores", "1", "--ledger-delay", f"{delay}ms", *others]
        command = [args.quorate, "bench", *flags, "--workload", str(workload), "--out", str(out)]
        code = subprocess.run(command, check=False).returncode
        if code == 0:
            print_figures(out / "answers.csv", delay)
    return code


if __name__ == "__main__":
    sys.exit(main())
