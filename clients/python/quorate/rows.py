"""Believing a page whose rows keep their places, and each change only a few times."""

from dataclasses import replace
from typing import Generic, TypeVar

from .records import Page

T = TypeVar("T")


class _Accord(Generic[T]):
    """Once enough signers have said the same of a thing, that stands, though it may move on."""

    def __init__(self) -> None:
        self.said: dict[int, T] = {}
        self.value: T | None = None

    def add(self, signer: int, word: T, vouchers: int) -> None:
        self.said[signer] = word
        if list(self.said.values()).count(word) >= vouchers:
            self.value = word


class Rows(Generic[T]):
    """In a long page some row may always be changing, so that no two honest pages are equal. So
    each row is agreed by itself, and so is the rest. An honest signer gave each during the call."""

    def __init__(self, vouchers: int) -> None:
        self._vouchers = vouchers
        self.forget()

    def forget(self) -> None:
        self._outline: _Accord[tuple[Page[T], int]] = _Accord()
        self._rows: list[_Accord[T]] = []
        self.agreed: Page[T] | None = None

    def need(self) -> int:
        """Returns how many more signers to ask."""
        return max(1, self._vouchers - len(self._outline.said)) if self.agreed is None else 0

    def hear(self, signer: int, page: Page[T]) -> None:
        self._outline.add(signer, (replace(page, items=()), len(page.items)), self._vouchers)
        self._rows += [_Accord() for _ in page.items[len(self._rows) :]]
        for row, word in zip(self._rows, page.items, strict=False):
            row.add(signer, word, self._vouchers)
        if self._outline.value:
            frame, length = self._outline.value
            items = tuple(row.value for row in self._rows[:length] if row.value is not None)
            if len(items) == length:
                self.agreed = replace(frame, items=items)
