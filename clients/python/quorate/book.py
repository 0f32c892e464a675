"""The calls in progress, and the one place where they end."""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable

from .call import Call, Item
from .group import Group
from .model import NOT_RETRIED, Error, Ref, UnknownOutcome

# Deadlines share a timer with those in the same tick. One each would be a sixth of the objects of a
# call, and the collector's pauses grow with those.
_TICK = 0.01  # seconds
_NEVER = 1e12


class Book:
    def __init__(self, group: Group, on_end: Callable[[Call], object]) -> None:
        self._group, self._on_end = group, on_end
        self.calls: dict[Call, float] = {}  # oldest first, with the tick of each one's deadline
        self._ticks: dict[float, tuple[asyncio.TimerHandle, set[Call]]] = {}
        self.pending = 0  # withdrawals in those calls
        self.pending_in: dict[int, int] = {}  # by the treasury of their call, unless it has none
        self.by_ref: dict[Ref, Item] = {}  # the oldest open one for each request
        self._repeats: dict[Ref, list[Item]] = {}  # the others
        #: Acknowledged and still open, with when each was last checked, oldest first.
        self.waiting: OrderedDict[Item, float] = OrderedDict()
        self.usual = 0.5  # seconds from an acknowledgement to the confirmation
        self.stall: Error | None = None  # what enough signers say holds payments up

    def enter(self, call: Call) -> None:
        tick = self.calls[call] = math.ceil(min(call.deadline, _NEVER) / _TICK) * _TICK
        if tick not in self._ticks:
            timer = asyncio.get_running_loop().call_at(tick, self._expire, tick)
            self._ticks[tick] = timer, set()
        self._ticks[tick][1].add(call)
        self._count(call.treasury, len(call.items))
        if call.plain:
            for item in call.items:
                if self.by_ref.setdefault(item.ref, item) is not item:
                    self._repeats.setdefault(item.ref, []).append(item)

    def confirmation_time(self, now: float) -> float:
        """Returns what a new call can expect. The usual wait may be an outage's, which is over
        unless some call has waited so long now."""
        return min(self.usual, now - next(iter(self.waiting)).since) if self.waiting else 0

    def with_ref(self, ref: Ref) -> tuple[Item, ...]:
        return (self.by_ref[ref], *self._repeats.get(ref, ())) if ref in self.by_ref else ()

    def finish(self, item: Item) -> None:
        call = item.call
        self._close(item)
        call.open -= 1
        if not call.open:
            reason = call.reason()  # one that is not final, and not worth a retry
            cause = None
            if reason:
                cause = UnknownOutcome(NOT_RETRIED.get(reason.code, reason.code), reason)
            self.end(call, cause and call.unknown(cause))

    def abandon(self, call: Call, cause: Exception) -> None:
        if not call.ended:
            self.end(call, call.unknown(cause, self.stall))

    def end(self, call: Call, failure: Exception | None) -> None:
        if call.ended:
            return
        call.ended = True
        tick = self.calls.pop(call)
        timer, due = self._ticks[tick]
        due.remove(call)
        if not due:
            timer.cancel()
            del self._ticks[tick]
        self._count(call.treasury, -len(call.items))
        self._on_end(call)
        for item in call.items if call.open else ():
            if item.open:
                self._close(item)
        call.answer(failure)
        call.items = []  # so that they are freed without the cycle collector

    def drop_if_cancelled(self, call: Call) -> None:
        if call.reply.cancelled():
            self.end(call, None)

    def _count(self, treasury: int, change: int) -> None:
        self.pending += change
        self.pending_in[treasury] = self.pending_in.get(treasury, 0) + change
        if not self.pending_in[treasury]:
            del self.pending_in[treasury]

    def _expire(self, tick: float) -> None:
        for call in list(self._ticks[tick][1]):
            self.abandon(call, UnknownOutcome("time ran out" + self._group.problem(call.began)))

    def _close(self, item: Item) -> None:
        item.open = False
        self.waiting.pop(item, None)
        if not item.call.plain:
            return
        ref = item.ref
        if not (repeats := self._repeats.get(ref)):
            del self.by_ref[ref]
        elif self.by_ref[ref] is item:
            self.by_ref[ref] = repeats.pop(0)
        else:
            repeats.remove(item)
        if repeats == []:
            del self._repeats[ref]
