"""Lies, generated from what honest signers said.

Every value is removed, given each other type, pushed to its limits, and swapped for the other
values seen under its name. Every object gains each field that its like had elsewhere.
"""

import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

Place = tuple[str | int, ...]

REMOVED = object()
_ANY_TYPE: list[Any] = [REMOVED, None, True, 1.5, float("inf"), "", [], [[]], {}]
_NUMBERS = [0, -1, 2**63 - 1, 2**64, 10**400]
_TEXTS = ["\x1b[2J" + "x" * 3000, "\ud800"]


def _walk(v: Any, place: Place = (), name: str = "") -> Iterator[tuple[Any, Place, str]]:
    yield v, place, name
    if isinstance(v, dict):
        for field, child in v.items():
            yield from _walk(child, (*place, field), field)
    if isinstance(v, list):
        for i, child in enumerate(v):
            yield from _walk(child, (*place, i), name + "[]")


@dataclass(frozen=True)
class Lie:
    """Puts a value at one place, in any answer that has the place's parent."""

    place: Place
    value: Any

    def tell(self, answer: Any) -> Any:
        root = [json.loads(json.dumps(answer))]
        parent: Any = root
        *way, last = (0, *self.place)
        try:
            for step in way:
                parent = parent[step]
            if self.value is REMOVED:
                del parent[last]
            else:
                parent[last] = self.value
        except (LookupError, TypeError):
            return answer
        return root[0] if root else None


class Corpus:
    """The values and fields seen under each name."""

    def __init__(self, answers: list[Any]) -> None:
        self.values: dict[str, set[str]] = defaultdict(set)
        self.fields: dict[str, set[str]] = defaultdict(set)
        for v, _, name in (found for answer in answers for found in _walk(answer)):
            self.values[name].add(json.dumps(v))
            self.fields[name].update(v if isinstance(v, dict) else ())

    def lies(self, answer: Any) -> Iterator[Lie]:
        for v, place, name in _walk(answer):
            for value in [*_distortions(v), *self._others(name)]:
                yield Lie(place, value)
            for field in sorted(self.fields[name] - set(v)) if isinstance(v, dict) else ():
                yield from (Lie((*place, field), value) for value in self._others(field))
        for error in self._others("error"):
            for hint in _NUMBERS:
                yield Lie((), {"error": {**error, "retry_after_ms": hint}})

    def _others(self, name: str) -> list[Any]:
        seen = sorted(self.values[name])
        step = 1 if name in ("error", "code", "status") else 1 + len(seen) // 4
        return [json.loads(text) for text in seen[::step]]


def _distortions(v: Any) -> list[Any]:
    if isinstance(v, bool):
        return [*_ANY_TYPE, False]
    if isinstance(v, int):
        return [*_ANY_TYPE, *_NUMBERS, v + 1, v - 1, float(v)]
    if isinstance(v, str):
        half = len(v) // 2
        return [*_ANY_TYPE, *_TEXTS, 7, v.upper(), v + " ", v[:half] + "0" + v[half + 1 :]]
    if isinstance(v, list):
        return [*_ANY_TYPE, v * 2, v[::-1]]
    return _ANY_TYPE
