"""A charter's fingerprint, as `quorate charter show` prints it: the hash of all that it says."""

import hashlib
import re
from collections.abc import Iterable
from fractions import Fraction
from typing import Any

_DEFAULT_DEPTH, _DEFAULT_MIN_FEE_RATE, _DEFAULT_MAX_FEE_RATE = 256, 1, 500
_DEFAULT_MAX_FEE_PERCENT = 10
_TAG_MIN_AMOUNT, _TAG_SHARE, _TAG_MAX_FEE, _TAG_ADDRESSES = 257, 258, 259, 260
_TAG_CHILD_BUDGET, _DEFAULT_CHILD_BUDGET = 261, 10_000_000
_TAG_CONTROLS, _TAG_LEVEL = 262, 263
_TAG_READERS, _TAG_SCREENING = 264, 265
_NANOSECONDS = {"ns": 1, "us": 10**3, "\u00b5s": 10**3, "\u03bcs": 10**3, "ms": 10**6, "s": 10**9}
_NANOSECONDS |= {"m": 60 * 10**9, "h": 3600 * 10**9}

#: The keys that are hashed here, by table. With any other, the hash would not be the charter's.
_KEYS = {
    "": "version network threshold depth plan_version member policy opening bitcoin predecessor",
    "member.": "name identity wallet",
    "opening.": "position digest",
    "bitcoin.": "start_height start_hash confirmations cluster_count cluster_vsize",
    "predecessor.": "address requests digest treasuries salvage earlier unproven",
    "policy.": "max_amount min_amount volume_limit volume_window min_fee_rate max_fee_rate"
    " max_fee_percent child_fee_budget share_up_to share_wait share_backlog addresses allow deny"
    " review_above approvals delay expiry if_short exempt max_coins merge_fee_rate"
    " screen_deposits requester approver reader",
    "policy.requester.": "name key max_amount volume_limit allow",
    "policy.approver.": "name key",
    "policy.reader.": "name key",
}


def fingerprint_of(charter: dict[str, Any]) -> bytes:
    """Takes a charter's file, parsed."""
    _check_keys(charter, "")
    opening, plan = charter.get("opening", {}), charter.get("plan_version", 0)
    parts = [
        _text("quorate charter 1") + _text(charter["network"]) + _uvarint(charter["threshold"]),
        _list(
            _text(m["name"]) + bytes.fromhex(m["identity"] + m["wallet"]) for m in charter["member"]
        ),
        _policy(charter.get("policy", {})),
        _uvarint(opening.get("position", 0)) + bytes.fromhex(opening.get("digest", "00" * 32)),
        _uvarint(charter.get("depth") or _DEFAULT_DEPTH),
        _uvarint(plan) if plan > 1 else b"",
    ]
    if before := charter.get("predecessor"):
        if unproven := before.get("unproven"):
            parts += [_text("unproven"), _uvarint(unproven)]
        if earlier := before.get("earlier"):
            parts += [_text("earlier"), _text(earlier)]
        if salvage := before.get("salvage"):
            parts += [_text("salvage"), _text(salvage)]
        if before.get("treasuries"):
            parts += [_text("inherited treasuries"), _uvarint(before["treasuries"])]
        parts += [_text("predecessor"), _text(before["address"])]
        parts += [_uvarint(before.get("requests", 0)), bytes.fromhex(before["digest"])]
    if chain := charter.get("bitcoin"):
        parts += [_text("bitcoin"), _uvarint(chain["start_height"])]
        parts += [bytes.fromhex(chain["start_hash"]), _uvarint(chain["confirmations"])]
        parts += [_uvarint(chain["cluster_count"]), _uvarint(chain["cluster_vsize"])]
    return hashlib.sha256(b"".join(parts)).digest()


def tables(v: Any) -> list[dict[str, Any]]:
    """Signers read a lone `[table]` as an array of one."""
    return [v] if isinstance(v, dict) else list(v)


def _check_keys(table: dict[str, Any], path: str) -> None:
    for key, value in table.items():
        if key not in _KEYS[path].split():
            raise ValueError(f"this client doesn't know the charter's {path}{key}: upgrade it")
        if f"{path}{key}." in _KEYS:
            for inner in tables(value):
                _check_keys(inner, f"{path}{key}.")


def _policy(p: dict[str, Any]) -> bytes:
    parts = []
    if p.get("min_amount"):
        parts += [_uvarint(_TAG_MIN_AMOUNT), _sized(_uvarint(p["min_amount"]))]
    if p.get("share_up_to"):
        sharing = _uvarint(p["share_up_to"]) + _duration(p.get("share_wait", "0"))
        if p.get("share_backlog"):
            sharing += _uvarint(p["share_backlog"])
        parts += [_uvarint(_TAG_SHARE), _sized(sharing)]
    if (percent := p.get("max_fee_percent", _DEFAULT_MAX_FEE_PERCENT)) != _DEFAULT_MAX_FEE_PERCENT:
        parts += [_uvarint(_TAG_MAX_FEE), _sized(_uvarint(round(percent * 100)))]
    if p.get("addresses"):
        parts += [_uvarint(_TAG_ADDRESSES), _sized(_uvarint(p["addresses"]))]
    if (budget := p.get("child_fee_budget", _DEFAULT_CHILD_BUDGET)) != _DEFAULT_CHILD_BUDGET:
        parts += [_uvarint(_TAG_CHILD_BUDGET), _sized(_uvarint(budget))]
    requesters = tables(p.get("requester", []))
    if any(controls := _controls(p, requesters)):
        parts += [_uvarint(_TAG_CONTROLS), _sized(controls)]
    if p.get("max_coins"):
        level = _uvarint(p["max_coins"]) + _uvarint(p["merge_fee_rate"])
        parts += [_uvarint(_TAG_LEVEL), _sized(level)]
    if readers := tables(p.get("reader", [])):
        listed = _list(_text(r["name"]) + bytes.fromhex(r["key"]) for r in readers)
        parts += [_uvarint(_TAG_READERS), _sized(listed)]
    if p.get("screen_deposits"):
        parts += [_uvarint(_TAG_SCREENING), _sized(b"")]
    least = p.get("min_fee_rate") or _DEFAULT_MIN_FEE_RATE
    most = p.get("max_fee_rate") or max(_DEFAULT_MAX_FEE_RATE, least)
    parts += [
        _list(_text(r["name"]) + bytes.fromhex(r["key"]) for r in requesters),
        *map(_uvarint, (p.get("max_amount", 0), p.get("volume_limit", 0), least, most)),
        _duration(p.get("volume_window", "0")),
        *(_list(map(_text, p.get(key, []))) for key in ("allow", "deny")),
    ]
    return b"".join(parts)


def _controls(p: dict[str, Any], requesters: list[dict[str, Any]]) -> bytes:
    """Gives only zeros for a policy that has none."""
    parts = [
        *(_uvarint(p.get(key, 0)) for key in ("review_above", "approvals")),
        *(_duration(p.get(key, "0")) for key in ("delay", "expiry")),
        _list(_text(a["name"]) + bytes.fromhex(a["key"]) for a in tables(p.get("approver", []))),
        _list(map(_text, p.get("exempt", []))) + bytes([p.get("if_short") == "retry"]),
    ]
    for r in requesters:
        parts += [_uvarint(r.get(key, 0)) for key in ("max_amount", "volume_limit")]
        parts += [_list(map(_text, r.get("allow", [])))]
    return b"".join(parts)


def _uvarint(n: int) -> bytes:
    return bytes([n]) if n < 0x80 else bytes([n & 0x7F | 0x80]) + _uvarint(n >> 7)


def _sized(data: bytes) -> bytes:
    return _uvarint(len(data)) + data


def _text(text: str) -> bytes:
    return _sized(text.encode())


def _list(items: Iterable[bytes]) -> bytes:
    listed = list(items)
    return _uvarint(len(listed)) + b"".join(listed)


def _duration(text: str) -> bytes:
    """Encodes a duration such as `1h30m0s`."""
    terms = re.findall(r"([\d.]+)([^\d.]+)", text)
    return _uvarint(sum(int(Fraction(n) * _NANOSECONDS[unit]) for n, unit in terms))
