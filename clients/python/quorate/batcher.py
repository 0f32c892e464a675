"""Gathering calls into batches.

Calls wait in one queue, in order, and a call's withdrawals stay together and in theirs. Offered
more than the group can pay, the queue would grow until each call used up its time there. So while
it is backed up, a call that would not finish in time is turned away, if possible before it joins.
None is during an outage, whose end nobody can foresee.
"""

import asyncio
import time
from collections import OrderedDict, deque
from functools import partial

from .batch import Batch
from .book import Book
from .call import Call, Item
from .follower import Follower
from .group import Group
from .judge import Judge
from .model import NOT_RETRIED, Error, Rejected, Result, Status, UnknownOutcome

MAX_PENDING = 200_000  # withdrawals, from their call to its answer

_MAX_ITEMS, _MAX_BYTES = 1000, (256 << 10) - 192  # of a batch, less its frame, salt and tag
_WINDOW, _FLOOR = 8192, 128  # withdrawals sent and not yet acknowledged; the least a batch counts

# In seconds.
_LEAST_GAP, _GAP_PER_RATE, _MOST_GAP = 0.001, 5e-6, 0.011  # 11 ms from 2,000 a second
_RATE_MEMORY = 0.1
_BACKED_UP = 0.05  # the wait of the oldest call in the queue, far beyond any gap
_OUTAGE = 1.0  # without an answer

_EMPTY = Error("malformed", "the list is empty", "withdrawals", final=True)
_FULL = Error("overloaded", f"the client already has {MAX_PENDING} withdrawals in progress")
_NO_TIME = Error("overloaded", "the group has more work than it can finish before the deadline")


class Batcher:
    def __init__(self, loop: asyncio.AbstractEventLoop, group: Group, judge: Judge) -> None:
        self._loop, self._group, self._judge = loop, group, judge
        self._book = Book(group, lambda call: self._queue.pop(call, None))
        self._follower = Follower(group, judge, self._book, self._resend)
        self._inbox: deque[Call] = deque()  # the only thing that callers' threads change
        self._gathering = False  # a timer will look at the inbox
        self._queue: OrderedDict[Call, tuple[float, list[Item]]] = OrderedDict()
        self._postponed: dict[Call, list[Item]] = {}
        self._room = _WINDOW
        self._rate = self._paced = 0.0
        self._answered = self._delay = 0.0  # when the last batch ended, and how long they take
        self._resumed = 0.0  # when the last outage ended
        self._closed: Exception | None = None

    def offer(self, call: Call) -> None:
        """Any thread may call it."""
        if not call.items:
            call.answer(Rejected(_EMPTY))
        elif self._book.pending + len(self._inbox) >= MAX_PENDING:
            call.answer(call.unknown(_turned_away(_FULL)))
        else:
            self._inbox.append(call)
            if not self._gathering:
                self._loop.call_soon_threadsafe(self._wake)

    def close(self, cause: Exception) -> None:
        self._closed = cause
        self._admit()
        for call in list(self._book.calls):
            self._book.abandon(call, cause)

    def _wake(self) -> None:
        if not self._gathering:
            self._dispatch()

    def _dispatch(self) -> None:
        """Sends what is queued at once, and then lets the next batch gather for a moment."""
        self._gathering = False
        arrivals, now = self._admit(), time.monotonic()
        self._rate = (self._rate * _RATE_MEMORY + arrivals) / (_RATE_MEMORY + now - self._paced)
        self._paced = now
        while items := self._take(now):
            self._room -= max(len(items), _FLOOR)
            self._group.tasks.start(self._deliver(items))
        if arrivals or self._queue:
            self._gathering = True
            gap = min(_LEAST_GAP + _GAP_PER_RATE * self._rate, _MOST_GAP)
            self._loop.call_later(gap if arrivals else _MOST_GAP, self._dispatch)

    def _admit(self) -> int:
        arrivals, now = 0, time.monotonic()
        for _ in range(len(self._inbox)):
            call = self._inbox.popleft()
            arrivals += len(call.items)
            if self._closed:
                call.answer(call.unknown(self._closed))
            elif self._book.pending + len(call.items) > MAX_PENDING:
                call.answer(call.unknown(_turned_away(_FULL)))
            elif self._too_late(call, now, queued=False):
                call.answer(call.unknown(_turned_away(_NO_TIME)))
            else:
                self._book.enter(call)
                self._follower.expect(call)
                self._queue[call] = now, call.items
        return arrivals

    def _too_late(self, call: Call, now: float, queued: bool) -> bool:
        """A new call must have a quarter of its time to spare, so that few are late in the end."""
        oldest = next(iter(self._queue.values()))[0] if self._queue else now
        waited = now - max(oldest, self._resumed)  # an outage that is over won't hold this one up
        if waited < _BACKED_UP or now - self._answered > _OUTAGE:
            return False
        takes = self._delay
        if call.until == Status.CONFIRMED:
            takes += self._book.confirmation_time(now)
        return (takes if queued else (waited + takes) * 4 / 3) > call.deadline - now

    def _take(self, now: float) -> list[Item]:
        """Returns the oldest calls that fit a batch. One that is too large goes alone, and the
        signers say what is wrong with it."""
        taken: list[Item] = []
        size = 0
        while self._queue:
            call, (_, items) = next(iter(self._queue.items()))
            if call.wanted(now):
                size += sum(len(item.text) + 1 for item in items)
                fits = len(taken) + len(items) <= _MAX_ITEMS and size <= _MAX_BYTES
                if self._room <= 0 or (taken and not (fits and call.plain)):
                    break
                if self._too_late(call, now, queued=True):
                    self._book.abandon(call, _turned_away(_NO_TIME))
                else:
                    taken += items
            else:
                self._book.drop_if_cancelled(call)
            self._queue.pop(call, None)
            if taken and not call.plain:
                break
        return taken

    async def _deliver(self, items: list[Item]) -> None:
        calls, began = {item.call for item in items}, time.monotonic()
        # Only then does the signers' refusal of the batch speak for a whole call.
        whole = len(calls) == 1 and not items[0].call.sent
        for call in calls:
            call.sent = True
        settle = partial(self._settle, self._follower.feed.run)
        batch = Batch(self._group, self._judge, items, settle)
        try:
            await batch.deliver()
            if any(item.result for item in items):
                self._measure(began)
        except Exception as e:
            for call in {item.call for item in batch.items}:
                if whole and isinstance(e, Rejected):
                    self._book.end(call, e)
                else:
                    self._book.abandon(call, e)
        finally:
            self._room += max(len(items), _FLOOR)
            for call in calls:
                self._book.drop_if_cancelled(call)

    def _measure(self, began: float) -> None:
        """A batch that waited through an outage says nothing of how long the next will take."""
        now = time.monotonic()
        if now - max(self._answered, began) > _OUTAGE:
            self._resumed = now
        if began >= self._resumed:
            self._delay += (now - began - self._delay) / 4
        self._answered = now

    def _settle(self, run: int, item: Item, r: Result, fresh: bool) -> None:
        item.learn(r)
        if r.status != Status.UNKNOWN:
            self._follower.follow(item, r, fresh, run)
        elif r.error and (r.error.final or r.error.code in NOT_RETRIED):
            self._book.finish(item)
        else:
            self._resend(item)

    def _resend(self, item: Item) -> None:
        """Sends again, in a while, what the group has not recorded."""
        if item.call not in self._postponed:
            self._loop.call_later(item.call.pause(), self._requeue, item.call)
        self._postponed.setdefault(item.call, []).append(item)

    def _requeue(self, call: Call) -> None:
        since, queued = self._queue.get(call, (time.monotonic(), []))
        due, now = self._postponed.pop(call), time.monotonic()
        for item in due:
            item.resent = now
        again = {*queued, *due}
        if not call.ended:
            self._queue[call] = since, [item for item in call.items if item in again]
            self._wake()


def _turned_away(why: Error) -> UnknownOutcome:
    return UnknownOutcome(str(why), why)
