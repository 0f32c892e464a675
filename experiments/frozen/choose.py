"""Chooses a small set of tapes that reaches every branch, and notices every inverted version check, that all do.

    choose.py COVER_TEST TAPES OUT

Run it in internal/core/treasury of a checkout that has record.patch. See README.md.
"""

import hashlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LEAST_TAPE = 4096  # a smaller one has little but its charter
LATER_PLAN = "treasury/state.go:146.24,"  # a block that only plan 6 runs
program, raw, out = sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3])
work = Path(tempfile.mkdtemp())
pool = ThreadPoolExecutor(len(os.sched_getaffinity(0)) * 2 // 3)


def replay(folder: Path, *flags: str, invert: str = "") -> str | None:
    command = [program, "-test.run", "TestFrozen", "-tapes", str(folder), "-print-tapes", *flags]
    try:
        run = subprocess.run(command, capture_output=True, text=True, env=os.environ | {"INVERT": invert, "GOMAXPROCS": "1"}, timeout=20)
    except subprocess.TimeoutExpired:
        return None
    return run.stdout.splitlines()[0] if run.returncode == 0 else None


def study(tape: Path) -> tuple[Path, str, set[tuple[int, str]]] | None:
    folder = work / hashlib.sha256(tape.read_bytes()).hexdigest()[:10]
    try:
        folder.mkdir()
    except FileExistsError:
        return None
    subprocess.run(["zstd", "-q", "-6", tape, "-o", folder / f"{folder.name}.zst"], check=True)
    profile = folder / "cover"
    line = replay(folder, f"-test.coverprofile={profile}")
    if line is None:  # it goes on to a plan that the release lacks
        return None
    blocks = [sys.intern(row.split()[0]) for row in profile.read_text().splitlines()[1:] if not row.endswith(" 0")]
    profile.unlink()
    plan = 6 if any(LATER_PLAN in block for block in blocks) else 5
    return folder, line, {FEATURES.setdefault((plan, block), (plan, block)) for block in blocks}


def size(folder: Path) -> int:
    return (folder / f"{folder.name}.zst").stat().st_size


FEATURES: dict[tuple[int, str], tuple[int, str]] = {}
studied = [s for s in pool.map(study, (t for t in raw.iterdir() if t.stat().st_size >= LEAST_TAPE)) if s]
lines, reach = {s[0]: s[1] for s in studied}, {s[0]: s[2] for s in studied}
sizes, plans = {t: size(t) for t in reach}, {t: next(iter(reach[t]))[0] for t in reach}
left, chosen = set(FEATURES), []
while left:
    best = max(reach, key=lambda t: len(left & reach[t]) / (sizes[t] + 2000))
    chosen.append(best)
    left -= reach[best]
print(len(reach), "tapes;", len(chosen), "reach their", len(FEATURES), "blocks, counted under each plan", flush=True)


def notice(job: tuple[str, int]) -> Path | None:
    """Tries the chosen tapes, and then those that reach the rarest blocks of the check's file."""
    check, plan = job
    near = {f for f in FEATURES if f[0] == plan and f"treasury/{check.split(':')[0]}:" in f[1]}
    others = sorted((t for t in reach if plans[t] == plan and sizes[t] < 60_000), key=lambda t: -len(near & reach[t]))[:120]
    candidates = [t for t in chosen if plans[t] == plan] + others
    return next((t for t in candidates if replay(t, invert=check) != lines[t]), None)


checks = [
    f"{source.name}:{n}"
    for source in sorted(Path().glob("*.go"))
    for n, text in enumerate(source.read_text().splitlines(), 1)
    if re.search(r"since\(6\)", text)
]
jobs = [(check, plan) for plan in (5, 6) for check in checks]
noticed = dict(zip(jobs, pool.map(notice, jobs), strict=True))
for plan in 5, 6:
    missed = [check for check in checks if not noticed[check, plan]]
    print(f"plan {plan}: {len(checks) - len(missed)} of {len(checks)} inverted checks are noticed; not", *missed)

out.mkdir(parents=True, exist_ok=True)
kept = sorted(set(chosen) | {t for t in noticed.values() if t})
for tape in kept:
    text = subprocess.run(["zstd", "-dc", tape / f"{tape.name}.zst"], capture_output=True, check=True).stdout
    subprocess.run(["zstd", "-q", "-19", "-o", out / f"{tape.name}.zst"], input=text, check=True)
(out / "hashes").write_text("".join(lines[tape] + "\n" for tape in kept))
shutil.rmtree(work)
