"""Putting a question to as many signers as it takes, and to more when some are late."""

import asyncio
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from .ballot import believed_error
from .committee import Committee
from .loop import Tasks
from .model import Error, Rejected, UnknownOutcome, printable
from .requester import Requester
from .rollcall import EraEnded, RollCall
from .router import Router
from .transport import BROKEN, Message, Transport

T = TypeVar("T")

_HOLD = 5.0  # seconds for which a signer may keep a batch, as when a refusal awaits the ledger
_REST = 0.2  # seconds before a signer is asked the same thing again

# Every honest signer would give these for a batch, though they are not final.
_ABOUT_THE_CALL = ("key_not_listed", "bad_signature", "malformed", "not_found")

_ROUNDLESS = ("requester", "health")  # their speed says nothing of other calls'


@dataclass(frozen=True)
class Question(Generic[T]):
    message: Message
    #: Raises ValueError at an answer that doesn't fit, or Rejected with an objection.
    read: Callable[[Any], T]
    #: By signer: until when it is not to be asked.
    full_until: Mapping[int, float] = field(default_factory=dict)
    #: Takes each signer's objection.
    objected: Callable[[int, Error], None] = lambda _signer, _error: None


@dataclass(frozen=True)
class _Try(Generic[T]):
    signer: int
    question: Question[T]
    began: float
    era: Committee


class Group:
    """A treasury's signers, as one requester reaches them."""

    def __init__(self, requester: Requester, transport: Transport, tasks: Tasks) -> None:
        self.requester, self.transport, self.tasks = requester, transport, tasks
        self.vouchers = requester.verifier.vouchers
        self.router = Router(requester.order, self.vouchers)
        self.roll = RollCall(requester, transport, tasks)
        self._problem, self._problem_at = "", 0.0

    async def consult(
        self,
        ask: Callable[[], Question[T]],
        hear: Callable[[int, T], Awaitable[None]],
        need: Callable[[], int],
        forget: Callable[[], None],
    ) -> None:
        """Keeps `need()` calls open and not late, until that is 0 or enough make the same
        objection. A call that lost stays open, to keep its connection and to measure its signer.

        All that was heard is void once the members have changed, and `forget` must drop it."""
        era = self.requester.verifier.committee  # of what has been heard
        tries: dict[asyncio.Task[Any], _Try[T]] = {}
        late: set[int] = set()
        objections: dict[int, Error] = {}
        resting: dict[int, float] = {}
        while wanted := need():
            self.roll.tend()
            now, hedge_after = time.monotonic(), self.router.hedge_after()
            for t in tries.values():
                age = 0 if t.signer in late else now - t.began
                if age >= self.requester.patience or (
                    age >= hedge_after and self.router.may_hedge()
                ):
                    late.add(t.signer)
            if len(tries) - len(late) < wanted:
                question = ask()
                free = self._free(question, resting, {t.signer for t in tries.values()})
                for signer in free[: wanted - len(tries) + len(late)]:
                    resting[signer] = now + _REST
                    task = self.tasks.start(self.call(signer, question.message))
                    tries[task] = _Try(signer, question, now, self.requester.verifier.committee)
            waits = [t.began + hedge_after - now for t in tries.values()]
            wait = min((w for w in waits if w > 0), default=min(hedge_after, _REST / 4))
            if not tries:
                await asyncio.sleep(wait)
                continue
            done, _ = await asyncio.wait(tries, timeout=wait, return_when=asyncio.FIRST_COMPLETED)
            for task in [task for task in tries if task in done]:
                t = tries.pop(task)
                late.discard(t.signer)
                if not (need() and await self._counts(t, task.result())):
                    continue
                if t.era is not era:
                    era, objections = t.era, {}
                    forget()
                if answer := self._read(t, task.result(), objections):
                    await hear(t.signer, *answer)

    async def _counts(self, t: _Try[T], v: Any) -> bool:
        """Waits for the roll call if an answer could be believed. False means that it is void."""
        passing = isinstance(v, Exception)
        with suppress(*BROKEN):
            if isinstance(v, dict) and "error" in v:
                passing = not _lasting(Error.from_json(v["error"]))
        with suppress(EraEnded):
            if not passing:
                await self.roll.vouch(t.era)
        return t.era is self.requester.verifier.committee

    async def call(self, signer: int, m: Message) -> Any:
        """Returns a signer's JSON, or the exception that came in its place."""
        with self.router.calling(signer) as began:
            try:
                async with asyncio.timeout(
                    self.requester.patience + (_HOLD if _is_batch(m) else 0)
                ):
                    v = await self.transport.call(self.requester.signers[signer], m)
            except EraEnded as e:
                return e
            except BROKEN as e:
                if not m.withdrawn():
                    self.router.failed(signer)
                if time.monotonic() - began >= self.requester.patience:
                    self.router.answered(signer, began)  # it takes at least so long
                return e
        if not m.path.startswith(_ROUNDLESS) and isinstance(v, dict) and "error" not in v:
            self.router.answered(signer, began)
        return v

    async def lines(self, signer: int, m: Message) -> AsyncGenerator[Any, None]:
        """Yields each line of a stream once it may be believed. It ends with the era."""
        era = self.requester.verifier.committee
        self.roll.tend()
        async with aclosing(self.transport.lines(self.requester.signers[signer], m)) as lines:
            async for line in lines:
                await self.roll.vouch(era)
                yield line

    def problem(self, since: float) -> str:
        """Returns the latest thing to go wrong at any signer, for people."""
        last = f"; the last problem was {self._problem}" if self._problem_at >= since else ""
        return last + self.roll.problem(since)

    def _free(self, question: Question[T], resting: dict[int, float], busy: set[int]) -> list[int]:
        """Those that have not been asked come first, or two liars could answer in turn."""
        now = time.monotonic()
        return [
            signer
            for signer in sorted(self.router.ranked(), key=lambda s: resting.get(s, 0))
            if signer not in busy
            and resting.get(signer, 0) <= now
            and question.full_until.get(signer, 0) <= now
        ]

    def _read(self, t: _Try[T], v: Any, objections: dict[int, Error]) -> tuple[T] | None:
        if isinstance(v, Exception):
            self.note(t.signer, str(v) or "no answer in time")
            return None
        try:
            raise_objection(v)
            return (t.question.read(v),)
        except Rejected as no:
            self.note(t.signer, str(no))
            objections[t.signer] = no.error
            t.question.objected(t.signer, no.error)
            if no.error.code != "overloaded":
                self.router.failed(t.signer)
        except BROKEN as e:
            self.note(t.signer, str(e))
            self.router.lied(t.signer)
        self._raise_if_agreed(objections)
        return None

    def note(self, signer: int, problem: str) -> None:
        self._problem = f"at {self.requester.signers[signer].url}: {printable(problem)}"
        self._problem_at = time.monotonic()

    def _raise_if_agreed(self, objections: dict[int, Error]) -> None:
        error = believed_error(list(filter(_lasting, objections.values())), self.vouchers)
        if error and error.final:
            raise Rejected(error)
        if error:
            raise UnknownOutcome(f"the batch may yet be paid, but: {error}", error)


def _lasting(e: Error) -> bool:
    """A signer that is overloaded or out of touch says nothing of the others."""
    return e.final or e.code in _ABOUT_THE_CALL


def raise_objection(v: Any) -> None:
    if isinstance(v, dict) and "error" in v:
        raise Rejected(Error.from_json(v["error"]))


def _is_batch(m: Message) -> bool:
    return m.body is not None and m.path.startswith("withdrawals")
