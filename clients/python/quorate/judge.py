"""What to believe: an answer with a receipt, or from enough signers to include an honest one."""

import asyncio
import json
import time
from collections.abc import Callable, Hashable, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any, TypeVar

from .ballot import believed_result, contradicts
from .group import Group, Question
from .model import Balance, Rejected, Result, Status, UnknownOutcome, take
from .testimony import Testimony

T = TypeVar("T", bound=Hashable)

#: Signers' latest words on one request.
Ballot = dict[int, Result]


class Judge:
    """Its calls go on until they have an answer, so callers give them a timeout."""

    def __init__(self, group: Group) -> None:
        self._group, self._requester, self._vouchers = group, group.requester, group.vouchers
        self._learning: asyncio.Task[None] | None = None

    def weigh(self, ballot: Ballot, signer: int, r: Result, provable: Status) -> Result | None:
        """Returns the truth, if r has a receipt for `provable` or more, or completes the ballot."""
        truth: Result | None = r
        if not (r.status >= provable and self.proves(r)):
            ballot[signer] = r if self.proves(r) else replace(r, receipt="")
            truth = believed_result(ballot.values(), self._vouchers)
        for other, word in ballot.items():
            if truth and contradicts(word, truth):
                self._group.router.lied(other)
        return truth

    def need(self, ballot: Ballot) -> int:
        """Returns how many more signers to ask. One with a receipt is enough."""
        return max(1, self._vouchers - len(ballot)) if ballot else 1

    def proves(self, r: Result) -> bool:
        """Another requester may have used the same id. A key's name never changes."""
        return bool(r.receipt and self._requester.name) and r.requester == self._requester.name

    async def examine(self, signer: int, testimony: Testimony) -> None:
        """Comes before an answer's results are weighed."""
        if testimony.faulty:
            self._group.router.lied(signer)
        if any(r.receipt for r in testimony.results) and (learning := self.learn_name()):
            await asyncio.shield(learning)

    def learn_name(self) -> asyncio.Task[None] | None:
        """The question takes no round, so if it goes out beside a batch, it is answered first."""
        if self._requester.name:
            return None
        if not self._learning or self._learning.done():
            self._learning = self._group.tasks.start(self._learn_name())
        return self._learning

    async def status(self, ids: Sequence[str]) -> list[Result]:
        """Is `look_up` for callers, who might take an ambiguous id for one that was never sent."""
        results = await self.look_up(ids)
        for r in results:
            if r.ambiguous:
                unsettled = UnknownOutcome(f"{r.id!r}: {r.error}", r.error)
                unsettled.results = results
                raise unsettled
        return results

    async def look_up(self, ids: Sequence[str]) -> list[Result]:
        message = self._requester.read("status?receipts=true", json.dumps({"ids": ids}).encode())
        verifier = self._requester.verifier
        question = Question(message, lambda v: Testimony.of_status(v, ids, verifier))
        ballots: dict[int, Ballot] = {i: {} for i in range(len(ids))}
        believed: dict[int, Result] = {}
        heard = False  # the signers are to say what is wrong with an empty list

        async def hear(signer: int, testimony: Testimony) -> None:
            nonlocal heard
            await self.examine(signer, testimony)
            heard = True
            for i, ballot in list(ballots.items()):
                # A receipt shows that a status was reached, and not that it is the latest.
                if truth := self.weigh(ballot, signer, testimony.results[i], Status.CONFIRMED):
                    believed[i] = truth
                    del ballots[i]

        def need() -> int:
            return max(map(self.need, ballots.values()), default=int(not heard))

        await self._group.consult(lambda: question, hear, need)
        return [believed[i] for i in range(len(ids))]

    async def balance(self) -> Balance:
        while not isinstance(present := await self._present(), Balance):
            # Signers soon forget an epoch's figures, so after a while it takes a later one.
            with suppress(TimeoutError, UnknownOutcome):
                began = time.monotonic()
                async with asyncio.timeout(self._vouchers * self._requester.patience):
                    return await self._agreed(f"balance?epoch={present}", Balance.from_json)
            await asyncio.sleep(began + self._requester.patience - time.monotonic())
        return present

    async def _learn_name(self) -> None:
        with suppress(Rejected, UnknownOutcome, TimeoutError):  # other calls will say why
            async with asyncio.timeout(self._vouchers * self._requester.patience):
                self._requester.name = await self._agreed(
                    "requester", lambda v: take(v, "name", str)
                )

    async def _agreed(self, path: str, read: Callable[[Any], T]) -> T:
        said: dict[int, T] = {}

        async def hear(signer: int, answer: T) -> None:
            said[signer] = answer

        question = Question(self._requester.read(path), read)
        await self._group.consult(lambda: question, hear, lambda: self._lacking(said))
        return _commonest(said)

    async def _present(self) -> Balance | int:
        """Returns the balance if enough signers give the same. Otherwise it returns an epoch that
        one honest signer was at or below, and one at or above."""
        said: dict[int, Balance] = {}
        epochs: dict[int, list[int]] = {}
        found: list[Balance | int] = []

        async def hear(signer: int, answer: tuple[Balance, int]) -> None:
            said[signer], epoch = answer
            epochs.setdefault(signer, []).append(epoch)
            if not self._lacking(said):
                found.append(said[signer])
            elif len(epochs) >= self._vouchers:
                middle = sorted(map(min, epochs.values()))[self._vouchers - 1]
                if sum(max(seen) >= middle for seen in epochs.values()) >= self._vouchers:
                    found.append(middle)

        question = Question(
            self._requester.read("balance"), lambda v: (Balance.from_json(v), take(v, "epoch", int))
        )
        await self._group.consult(
            lambda: question, hear, lambda: 0 if found else max(1, self._vouchers - len(said))
        )
        return found[0]

    def _lacking(self, said: dict[int, T]) -> int:
        """Returns how many more signers must give the commonest answer."""
        agreeing = list(said.values()).count(_commonest(said)) if said else 0
        return max(0, self._vouchers - agreeing)


def _commonest(said: dict[int, T]) -> T:
    return max(said.values(), key=list(said.values()).count)
