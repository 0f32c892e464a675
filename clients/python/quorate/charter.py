"""Directory files and charters."""

import tomllib
from pathlib import Path
from typing import Any

from .signer import Signer


def load_group(directory: str | Path, name: str | None) -> tuple[list[Signer], int]:
    """Returns a treasury's signers, in the order of their names, and its threshold."""
    entries = [t for t in _load(Path(directory))["treasury"] if name in (None, t["name"])]
    if len(entries) != 1:
        raise ValueError(f"{directory}: {len(entries)} treasuries match the name {name!r}")
    charter = _load(Path(directory).parent / entries[0]["charter"])
    urls = {s["member"]: s["api"] for s in entries[0]["signers"]}
    members = sorted(charter["member"], key=lambda m: m["name"])
    signers = [Signer(urls[m["name"]], bytes.fromhex(m["identity"])) for m in members]
    return signers, charter["threshold"]


def _load(path: Path) -> dict[str, Any]:
    v = tomllib.loads(path.read_text())
    if v.get("version") != 1:
        raise ValueError(f"{path}: this client reads only version 1")
    return v
