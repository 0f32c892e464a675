"""Carrying several callers' withdrawals to their acknowledgement or refusal."""

import time
from collections.abc import Callable

from .call import Item
from .group import Group, Question
from .judge import Ballot, Judge
from .model import Error, Result
from .testimony import Testimony

_MAX_REST = 5.0  # seconds
_MAX_EVICTIONS = 2  # since a signer that is full for everyone names one treasury after another

#: One signer's words, and the items that they are about.
_Answer = tuple[list[Item], Testimony]

#: Takes the result that is believed, and whether it proves that this batch admitted the request.
Settle = Callable[[Item, Result, bool], None]

#: Takes items out of a batch that treasuries share, with the signer that has no room for them.
#: It returns False if they must stay.
Evict = Callable[[list[Item], dict[int, float]], bool]


class Batch:
    """Every try leaves out what is settled, cancelled or past its deadline."""

    def __init__(
        self,
        group: Group,
        judge: Judge,
        items: list[Item],
        settle: Settle,
        full_until: dict[int, float],
        evict: Evict | None,
    ) -> None:
        self._full_until, self._evict, self._evictions = full_until, evict, 0
        self._group, self._judge, self._settle = group, judge, settle
        self.items = items  # those still open; replaced and never changed, since tries share it
        self._question: Question[_Answer] | None = None
        self._ballots: dict[Item, Ballot] = {}  # of those whose answers had no receipt

    async def deliver(self) -> None:
        self._judge.learn_names(item.asked.treasury for item in self.items)
        await self._group.consult(self._ask, self._hear, self._need, self._ballots.clear)

    def _need(self) -> int:
        now = time.monotonic()
        wanted = {call for call in {item.call for item in self.items} if call.wanted(now)}
        self._keep([item for item in self.items if item.open and item.call in wanted])
        needs = (self._judge.need(self._ballots[i]) for i in self.items if i in self._ballots)
        return max(needs, default=1) if self.items else 0

    def _keep(self, items: list[Item]) -> None:
        if len(items) < len(self.items):
            self.items, self._question = items, None

    def _ask(self) -> Question[_Answer]:
        if not self._question:
            items, requester = self.items, self._group.requester
            calls = {item.call for item in items}

            def withdrawn() -> bool:
                now = time.monotonic()
                return any(call.withdrawn(now) for call in calls)

            message, signature = requester.batch((item.text for item in items), withdrawn)
            asked, verifier = [item.asked for item in items], requester.verifier
            self._question = Question(
                message,
                lambda v: (items, Testimony.of_submission(v, asked, signature, verifier)),
                self._full_until,
                self._objected,
            )
        return self._question

    def _objected(self, signer: int, error: Error) -> None:
        """One treasury's share says nothing of the signer's room for the others."""
        full = {signer: time.monotonic() + min(error.retry_after_ms / 1000, _MAX_REST)}
        over = [item for item in self.items if item.open and item.call.treasury == error.treasury]
        named = over and (error.code, error.field) == ("overloaded", "treasury")
        if named and self._evict and self._evictions < _MAX_EVICTIONS and self._evict(over, full):
            self._evictions += 1
            self._keep([item for item in self.items if item.call.treasury != error.treasury])
        else:
            self._full_until.update(full)

    async def _hear(self, signer: int, answer: _Answer) -> None:
        items, testimony = answer
        await self._judge.examine(signer, testimony)
        unsettled = set(self.items)
        for item, r in zip(items, testimony.results, strict=True):
            if item not in unsettled or not item.open:
                continue
            ballot = self._ballots.pop(item, {})
            if truth := self._judge.weigh(ballot, signer, r, only_final=False):
                unsettled.remove(item)
                self._settle(item, truth, bool(truth.receipt) and r.ref in testimony.fresh)
            else:
                self._ballots[item] = ballot
        self._keep([item for item in self.items if item in unsettled])
