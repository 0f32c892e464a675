"""Chooses a small set of tapes that reaches every branch, and notices every inverted rule, that all do.

    choose.py COVER_TEST OUT TAPES...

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
from dataclasses import dataclass
from pathlib import Path

PLAN = 7  # the one to freeze
LEAST_TAPE = 2048  # a smaller one has little but its charter
TRIES = 150  # tapes for each inverted check, besides the chosen ones
program, out, raw = sys.argv[1], Path(sys.argv[2]), [Path(name) for name in sys.argv[3:]]
work = Path(tempfile.mkdtemp())
pool = ThreadPoolExecutor(len(os.sched_getaffinity(0)) * 2 // 3)


@dataclass(frozen=True, eq=False)
class Tape:
    folder: Path
    size: int
    line: str  # its name and hash
    blocks: frozenset[str]
    checks: frozenset[str]  # as PLAN:FILE:LINE


def replay(folder: Path, *flags: str, **env: str) -> str | None:
    command = [program, "-test.run", "^TestFrozenPlansReplayTheirTapes$", "-tapes", str(folder), *flags]
    try:
        run = subprocess.run(command, capture_output=True, text=True, env=os.environ | env | {"GOMAXPROCS": "1"}, timeout=20)
    except subprocess.TimeoutExpired:
        return None
    return run.stdout.splitlines()[0] if run.returncode == 0 else None


def study(file: Path) -> Tape | None:
    folder = work / hashlib.sha256(file.read_bytes()).hexdigest()[:10]
    try:
        folder.mkdir()
    except FileExistsError:
        return None
    packed, profile, reached = folder / f"{folder.name}.zst", folder / "cover", folder / "reached"
    subprocess.run(["zstd", "-q", "-6", file, "-o", packed], check=True)
    line = replay(folder, f"-test.coverprofile={profile}", REACHED=str(reached))
    if line is None or not reached.exists():  # it goes on to a plan that the release lacks, or has no epoch
        return None
    blocks = frozenset(sys.intern(row.split()[0]) for row in profile.read_text().splitlines()[1:] if not row.endswith(" 0"))
    profile.unlink()
    return Tape(folder, packed.stat().st_size, line, blocks, frozenset(reached.read_text().split()))


tapes = [t for t in pool.map(study, (f for folder in raw for f in folder.iterdir() if f.stat().st_size >= LEAST_TAPE)) if t]
latest = [t for t in tapes if any(check.startswith(f"{PLAN}:") for check in t.checks)]
left, chosen = set().union(*(t.blocks for t in latest)), []
print(len(tapes), "tapes, of which", len(latest), f"run plan {PLAN} and reach", len(left), "blocks", flush=True)
while left:
    best = max(latest, key=lambda t: len(left & t.blocks) / (t.size + 2000))
    chosen.append(best)
    left -= best.blocks
print(len(chosen), "reach them all", flush=True)


def notice(check: str) -> Tape | None:
    """Tries the chosen tapes, and then those that reach the most of the check's file."""
    source = f"treasury/{check.split(':')[1]}:"
    near = {block for t in chosen for block in t.blocks if source in block}
    others = sorted((t for t in tapes if check in t.checks and t.size < 200_000), key=lambda t: (-len(near & t.blocks), t.size))
    candidates = [t for t in chosen if check in t.checks] + others[:TRIES]
    return next((t for t in candidates if replay(t.folder, INVERT=check) != t.line), None)


sites = [
    f"{source.name}:{n}"
    for source in sorted(Path().glob("*.go"))
    for n, text in enumerate(source.read_text().splitlines(), 1)
    if re.search(r"(\bg|agreed|group\(\))\.has\(", text) and not source.name.endswith("_test.go")
]
checks = [f"{plan}:{site}" for plan in (PLAN, PLAN - 1) for site in sites]
noticed = dict(zip(checks, pool.map(notice, checks), strict=True))
for plan in PLAN, PLAN - 1:
    missed = [site for site in sites if not noticed[f"{plan}:{site}"]]
    print(f"plan {plan}: {len(sites) - len(missed)} of {len(sites)} inverted checks are noticed; not", *missed)

out.mkdir(parents=True, exist_ok=True)
kept = sorted(set(chosen) | {t for t in noticed.values() if t}, key=lambda t: t.line)
for tape in kept:
    name = f"{tape.folder.name}.zst"
    text = subprocess.run(["zstd", "-dc", tape.folder / name], capture_output=True, check=True).stdout
    subprocess.run(["zstd", "-q", "-19", "-o", out / name], input=text, check=True)
(out / "hashes").write_text("".join(tape.line + "\n" for tape in kept))
shutil.rmtree(work)
