"""Directory files and charters."""

import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .fingerprint import fingerprint_of, tables
from .signer import Signer

_FIRST_BOUND = 3  # the first version of the plan whose signers know a charter as an audience
_TAG_BITS = bytes.maketrans(b"0123456789abcdef", b" " * 8 + b"\t" * 8)


@dataclass(frozen=True)
class Charter:
    """What tells a group from another with the same keys. `quorate charter show` prints both."""

    fingerprint: bytes
    plan_version: int
    #: The founders', in the order of the file. Only deposit addresses need them.
    wallet_keys: tuple[bytes, ...] = field(default=(), compare=False, repr=False)

    def audience(self, treasury: str) -> str:
        """Returns the text by which a requester's signature names the group."""
        bound = self.plan_version >= _FIRST_BOUND
        return f"{treasury}/{self.fingerprint.hex()}" if bound else treasury

    def tag(self) -> bytes:
        """Returns the white space that ends a batch and names the charter, if any is needed."""
        if self.plan_version >= _FIRST_BOUND:
            return b""
        return b"\r\r\r\r" + self.fingerprint.hex().encode().translate(_TAG_BITS)


def load_group(directory: str | Path, name: str | None) -> tuple[list[Signer], int, Charter]:
    """Returns a treasury's founders, in the charter's order, its threshold and its charter."""
    charter, urls = load_file(_charter_file(directory, name)), load_urls(directory, name)
    signers = [
        Signer(urls.get(m["name"], ""), bytes.fromhex(m["identity"])) for m in charter["member"]
    ]
    return signers, charter["threshold"], charter_of(charter)


def charter_of(file: dict[str, Any]) -> Charter:
    wallet_keys = tuple(bytes.fromhex(m["wallet"]) for m in file["member"])
    return Charter(fingerprint_of(file), file.get("plan_version", 1), wallet_keys)


def load_urls(directory: str | Path, name: str | None) -> dict[str, str]:
    """Returns the URL of each past, present or future member that is listed, by name."""
    return {s["member"]: s["api"] for s in _entry(directory, name)["signers"]}


def eras_file(directory: str | Path, name: str | None) -> Path:
    """Returns where the chain of a group's eras is kept, which is beside its charter."""
    return _charter_file(directory, name).with_suffix(".eras")


def _charter_file(directory: str | Path, name: str | None) -> Path:
    return Path(directory).parent / str(_entry(directory, name)["charter"])


def _entry(directory: str | Path, name: str | None) -> dict[str, Any]:
    listed = tables(load_file(Path(directory))["treasury"])
    entries: list[dict[str, Any]] = [t for t in listed if name in (None, t["name"])]
    if len(entries) != 1:
        raise ValueError(f"{directory}: {len(entries)} treasuries match the name {name!r}")
    return entries[0]


def load_file(path: Path) -> dict[str, Any]:
    """Returns a directory or a charter, parsed."""
    v: dict[str, Any] = _folded(tomllib.loads(path.read_text("utf-8-sig")), path)
    if v.get("version") != 1:
        raise ValueError(f"{path}: this client reads only version 1")
    return v


def _folded(v: Any, path: Path) -> Any:
    """Signers read a key in any case, and refuse two that differ only in that."""
    if isinstance(v, list):
        return [_folded(item, path) for item in v]
    if not isinstance(v, dict):
        return v
    table = {key.lower(): _folded(value, path) for key, value in v.items()}
    if len(table) < len(v):
        raise ValueError(f"{path}: two keys differ only in case, among {', '.join(v)}")
    return table
