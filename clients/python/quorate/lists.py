"""Pages of lists, and estimates. Honest answers differ while the group works, so each kind has its
own way to find what enough signers agree on."""

import json
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import fields, replace
from datetime import date
from typing import Any, TypeVar
from urllib.parse import quote

from .ballot import itemized_result
from .judge import Judge
from .model import ALL, Result, Status, Withdrawal, format_time, take
from .records import Deposit, Estimate, Page, Treasury, UncreditedPayment

T = TypeVar("T")


def read_page(v: Any, name: str, read: Callable[[Any], T], limit: int) -> Page[T]:
    if len(items := take(v, name, list)) > limit:
        raise ValueError("the page is too long")
    return Page(tuple(map(read, items)), take(v, "next", int), take(v, "more", bool))


def _middle(said: Iterable[Collection[int]], vouchers: int) -> int | None:
    """Takes each signer's figures. Returns one that an honest signer was at or below, and one at
    or above."""
    spans = sorted((min(figures), max(figures)) for figures in said)
    if len(spans) < vouchers:
        return None
    middle = spans[vouchers - 1][0]
    return middle if sum(most >= middle for _, most in spans) >= vouchers else None


async def uncredited(
    judge: Judge, treasury: int, after: int, limit: int
) -> Page[UncreditedPayment]:
    """While payments arrive, honest pages end at different numbers. Up to one they are the same."""

    def read(v: Any) -> Page[UncreditedPayment]:
        return read_page(v, "payments", UncreditedPayment.from_json, limit)

    def merge(said: list[list[Page[UncreditedPayment]]]) -> Page[UncreditedPayment] | None:
        end = _middle(([p.next for p in pages] for pages in said), judge.vouchers)
        if end is None:
            return None
        over = _vouched(said, lambda p: not p.more and p.next <= end) >= judge.vouchers
        if not over and _vouched(said, lambda p: p.more or p.next > end) < judge.vouchers:
            return None
        latest = (pages[-1] for pages in said if pages[-1].next >= end)
        starts = [tuple(u for u in p.items if u.number <= end) for p in latest]
        agreed = (items for items in starts if starts.count(items) >= judge.vouchers)
        return next((Page(items, end, not over) for items in agreed), None)

    return await judge.merged(f"uncredited?after={after}&limit={limit}", treasury, read, merge)


async def deposits(judge: Judge, treasury: int, after: int, limit: int) -> Page[Deposit]:
    """While deposits arrive, honest pages differ in length. Up to one length they are the same."""

    def read(v: Any) -> Page[Deposit]:
        return read_page(v, "deposits", Deposit.from_json, limit)

    def merge(said: list[list[Page[Deposit]]]) -> Page[Deposit] | None:
        length = _middle(([len(p.items) for p in pages] for pages in said), judge.vouchers)
        starts = [pages[-1].items[:length] for pages in said]
        for items in starts:
            if len(items) == length and starts.count(items) >= judge.vouchers:
                ends = _vouched(said, lambda p, n=length: not p.more and len(p.items) <= n)
                if ends >= judge.vouchers or items:
                    return Page(items, after + length, ends < judge.vouchers)
        return None

    return await judge.merged(f"deposits?after={after}&limit={limit}", treasury, read, merge)


async def treasuries(judge: Judge, start: int, limit: int) -> Page[Treasury]:
    """Each balance lies between two that honest signers gave."""

    def read(v: Any) -> tuple[Page[Treasury], list[int]]:
        page = read_page(v, "treasuries", Treasury.from_json, limit)
        shape = replace(page, items=tuple(replace(t, balance=0) for t in page.items))
        return shape, [t.balance for t in page.items]

    def merge(said: list[list[tuple[Page[Treasury], list[int]]]]) -> Page[Treasury] | None:
        for shape, _ in (answers[-1] for answers in said):
            alike = [b for answers in said if (b := [b for s, b in answers if s == shape])]
            items = []
            for i, t in enumerate(shape.items):
                balance = _middle(([b[i] for b in balances] for balances in alike), judge.vouchers)
                if balance is not None:
                    items.append(replace(t, balance=balance))
            if len(alike) >= judge.vouchers and len(items) == len(shape.items):
                return replace(shape, items=tuple(items))
        return None

    return await judge.merged(f"treasuries?from={start}&limit={limit}", ALL, read, merge)


async def estimate(judge: Judge, withdrawals: Sequence[Withdrawal]) -> list[Estimate]:
    """Each figure is the middle one, since a busy treasury's coins differ between signers."""

    def read(v: Any) -> list[Estimate]:
        if len(found := take(v, "estimates", list)) != len(withdrawals):
            raise ValueError("the answer doesn't fit the question")
        return [Estimate.from_json(e) for e in found]

    def merge(said: list[list[list[Estimate]]]) -> list[Estimate] | None:
        found = []
        for i in range(len(withdrawals)):
            figures: list[Any] = [
                _middle(
                    ([getattr(a[i], f.name) for a in answers] for answers in said), judge.vouchers
                )
                for f in fields(Estimate)
            ]
            if None in figures:
                return None
            found.append(Estimate(*figures))
        return found

    outlays = [{"address": w.address, "amount": w.amount} for w in withdrawals]
    body = json.dumps({"withdrawals": outlays}).encode()
    return await judge.merged("estimate", withdrawals[0].treasury, read, merge, body)


def whose(requester: str) -> str:
    return "&requester=" + quote(requester, safe="") if requester else ""


class Listing:
    """A page of requests speaks of every number up to its `next`: that request is listed, or is
    not. So pages are compared number by number."""

    def __init__(
        self,
        treasury: int,
        after: int,
        limit: int,
        status: Status | None,
        since: date | None,
        newest: bool,
        requester: str,
    ) -> None:
        self._treasury, self._status, self._limit = treasury, status, limit
        # With the newest first, numbers are negated, so that one way of merging serves both orders.
        self._sign = -1 if newest else 1
        self._after = -(after or 2**63) if newest else after
        self._vouchers = self._panel = 0
        self._path = f"withdrawals?after={after}&limit={limit}"
        self._path += f"&status={status.name.lower()}" if status else ""
        self._path += f"&since={format_time(since)}" if since else ""
        self._path += "&order=newest" if newest else ""
        self._path += whose(requester)

    async def ask(self, judge: Judge) -> Page[Result]:
        self._vouchers, self._panel = judge.vouchers, judge.panel
        page = await judge.merged(self._path, self._treasury, self._read, self._merge)
        return replace(page, next=self._sign * page.next)

    def _read(self, v: Any) -> Page[Result]:
        page, last = read_page(v, "results", Result.from_signer, self._limit), self._after
        page = replace(page, next=self._sign * page.next)
        for r in page.items:
            fits = r.status and r.status == (self._status or r.status)
            if not fits or self._sign * r.number <= last or r.treasury != self._treasury:
                raise ValueError("the page doesn't fit the question")
            last = self._sign * r.number
        if page.next < last:
            raise ValueError("the page ends too early")
        return page

    def _merge(self, said: list[list[Page[Result]]]) -> Page[Result] | None:
        if len(said) < self._vouchers:
            return None
        items, end = self._agreed_start(said)

        def vouched(such: Callable[[Page[Result]], bool]) -> bool:
            return _vouched(said, such) >= self._vouchers

        if vouched(lambda p: not p.more and p.next <= end):
            return Page(items, end, False)
        # Liars mustn't make a page short. But where requests keep passing through the status that
        # is asked for, honest pages may never agree on a whole one.
        long = len(items) == self._limit or vouched(lambda p: p.more and p.next <= end)
        if not long and self._status and vouched(lambda p: p.more):
            long = len(said) >= self._panel and end > self._after
        goes_on = vouched(lambda p: p.more or p.next > end)
        return Page(items, end, True) if long and goes_on else None

    def _agreed_start(self, said: list[list[Page[Result]]]) -> tuple[tuple[Result, ...], int]:
        """Returns the requests up to the first number on which too few agree, and their `next`."""
        end = sorted(max(p.next for p in pages) for pages in said)[-self._vouchers]
        indexed = [
            [({self._sign * r.number: r for r in p.items}, p.next) for p in pages] for pages in said
        ]
        numbers = {n for pages in indexed for listed, _ in pages for n in listed if n <= end}
        items: list[Result] = []
        for n in sorted(numbers):
            omitting = sum(any(n <= to and n not in rs for rs, to in ps) for ps in indexed)
            if omitting >= self._vouchers:
                continue
            words = [r for ps in indexed if (r := ps[-1][0].get(n) or ps[0][0].get(n))]
            if not (truth := itemized_result(words, self._vouchers, self._panel)):
                return tuple(items), n - 1
            items.append(truth)
            if len(items) == self._limit:
                return tuple(items), n
        return tuple(items), end


def _vouched(said: list[list[T]], such: Callable[..., bool]) -> int:
    """Returns how many signers gave such an answer."""
    return sum(any(map(such, answers)) for answers in said)
