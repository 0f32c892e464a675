#!/usr/bin/env python3
"""Samples the signers of a running `promises --soak --out FOLDER`, until its group is gone.

Usage: soak.py FOLDER

It writes FOLDER/samples.csv, and heap profiles of the signer that never restarts. It also times
its own syncs on the same disk, which tells the host's stalls from the signers'.
"""

import contextlib
import csv
import os
import re
import sys
import threading
import time
import urllib.request
from pathlib import Path

SIGNERS, VETERAN = 7, 6
PERIOD, PROFILE_PERIOD = 15, 300
METRICS = {
    "resident": "process_resident_memory_bytes",
    "open_files": "process_open_fds",
    "goroutines": "go_goroutines",
    "sync_seconds": "quorate_disk_sync_seconds",
    "screened": "quorate_screened_deposits_total",
}
COLUMNS = [
    "time",
    "signer",
    *METRICS,
    "data_files",
    "data_bytes",
    "backup_files",
    "backup_bytes",
    "manifest",
    "host_sync_seconds",
]


def get(cluster: Path, signer: int, path: str) -> bytes:
    address = re.findall(r'admin.listen = "(.*)"', (cluster / f"signer-{signer}.toml").read_text())[
        0
    ]
    token = (cluster / f"data-{signer}/admin.token").read_text().strip()
    call = urllib.request.Request(
        f"http://{address}/{path}", headers={"Authorization": f"Bearer {token}"}
    )
    with urllib.request.urlopen(call, timeout=1) as answer:
        return bytes(answer.read())


def files_and_bytes(folder: Path) -> tuple[int, int]:
    sizes = []
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                sizes.append(os.stat(f"{parent}/{name}").st_size)
    return len(sizes), sum(sizes)


def manifest_size(backup: Path) -> int:
    """The backup's newest checkpoint has it as a varint, after a byte of format and a digest."""
    root = max(
        backup.glob("*/*/checkpoints/[0-9a-f]*"), key=lambda path: path.stat().st_mtime
    ).read_bytes()[33:]
    length = next(i for i, byte in enumerate(root) if byte < 128) + 1
    return sum((byte & 127) << 7 * i for i, byte in enumerate(root[:length]))


def sample(cluster: Path, signer: int) -> dict[str, object]:
    row: dict[str, object] = {"time": round(time.time()), "signer": signer}
    backup = cluster / f"data-{signer}.store"
    row["data_files"], row["data_bytes"] = files_and_bytes(cluster / f"data-{signer}")
    row["backup_files"], row["backup_bytes"] = files_and_bytes(backup)
    with contextlib.suppress(OSError, ValueError):  # it has none yet, or is replacing it
        row["manifest"] = manifest_size(backup)
    with contextlib.suppress(OSError, IndexError):  # it is down or frozen
        text = get(cluster, signer, "metrics").decode()
        for column, name in METRICS.items():
            row[column] = float(re.findall(rf"^{name}\b.* (\S+)$", text, re.MULTILINE)[0])
    return row


def time_syncs(path: Path, seconds: list[float]) -> None:
    with path.open("wb", buffering=0) as probe:
        while True:
            time.sleep(0.2)
            start = time.monotonic()
            os.pwrite(probe.fileno(), bytes(4096), 0)
            os.fsync(probe.fileno())
            seconds.append(time.monotonic() - start)


def main(out: Path) -> None:
    cluster = out / "cluster"
    while not (out / "record.jsonl.gz").exists():
        time.sleep(1)
    syncs: list[float] = []
    threading.Thread(target=time_syncs, args=(out / "probe", syncs), daemon=True).start()
    start, profiles = time.monotonic(), 0
    with (out / "samples.csv").open("w", buffering=1) as file:
        table = csv.DictWriter(file, COLUMNS)
        table.writeheader()
        while cluster.exists():
            slowest = round(max([syncs.pop() for _ in range(len(syncs))], default=0), 3)
            table.writerows(
                [
                    sample(cluster, signer) | {"host_sync_seconds": slowest}
                    for signer in range(SIGNERS)
                ]
            )
            if time.monotonic() - start >= profiles * PROFILE_PERIOD:
                with contextlib.suppress(OSError):  # the next sample tries again
                    (out / f"heap-{profiles:02}.pprof").write_bytes(
                        get(cluster, VETERAN, "debug/pprof/heap")
                    )
                    profiles += 1
            time.sleep(PERIOD - (time.monotonic() - start) % PERIOD)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
