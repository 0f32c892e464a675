"""Gathering calls into batches.

Treasuries share batches, since each batch costs every signer a signature check. But a signer queues
or turns away a whole batch, and a queue is first come, first served. So a treasury that could hold
up others gets a lane of its own, until it has nothing in progress. That is one with more than a
batch in progress, or one that a signer says is over its share.

Each lane keeps offering its batches to signers that are full, and they must read those to turn them
away. In a long overload hundreds of treasuries would qualify, and that would take the signers'
cores. So lanes are few, and the rest join the backlog.

After an outage, thousands of treasuries can each have a few calls waiting: too few for a lane, and
together far too many to wait behind. So the shared lane keeps only as much as a few batches can
take. The treasuries with the most in it move to the backlog's lane, one after another, and their
further calls follow them. Signers tell the two lanes apart by the size of their batches.
"""

import asyncio
import itertools
import time
from collections import Counter, deque
from functools import partial

from .batch import Batch
from .book import Book
from .call import Call, Item
from .follower import Follower
from .group import Group
from .judge import Judge
from .lane import WINDOW, Lane
from .model import NOT_RETRIED, Error, Rejected, Result, Status, UnknownOutcome

#: One treasury's withdrawals, from their call to its answer. All together may have twice as many.
MAX_PENDING = 200_000

_MAX_ITEMS, _MAX_BYTES = 1000, (256 << 10) - 192  # of a batch, less its frame, salt and tag
_MAX_LANES = 16  # of single treasuries
_FLOOR = 128  # the least that a batch counts in its lane's window
# The window of a treasury's own lane, in a client of several. One thread reads every answer, so all
# of a flood's window can be in front of another treasury's call.
_NARROW = 2000
_MAX_FRESH = 255  # of a shared batch, in a client of several: signers take more for a backlog's
_FEW = 4  # queued withdrawals, of a treasury that is quiet

# In seconds.
_STALE_AFTER = 3.0  # twice what a group across regions needs from its return to its first answer
_THIN_AGAIN = 0.2
_LEAST_GAP, _GAP_PER_RATE, _MOST_GAP = 0.001, 5e-6, 0.011  # 11 ms from 2,000 a second
_RATE_MEMORY = 0.1

_EMPTY = Error("malformed", "the list is empty", "withdrawals", final=True)
_FULL = Error("overloaded", f"the client already has {MAX_PENDING} withdrawals in progress")
_NO_TIME = Error("overloaded", "the group has more work than it can finish before the deadline")


class Batcher:
    def __init__(self, loop: asyncio.AbstractEventLoop, group: Group, judge: Judge) -> None:
        self._loop, self._group, self._judge = loop, group, judge
        self._book = Book(group, self._forget)
        self._follower = Follower(group, judge, self._book, self._resend)
        self._inbox: deque[Call] = deque()  # the only thing that callers' threads change
        self._gathering = False  # a timer will look at the inbox
        self._shared = Lane()
        self._backlog = Lane()
        self._behind: set[int] = set()  # the treasuries whose calls go there
        self._own: dict[int, Lane] = {}  # by treasury
        self._treasuries: set[int] = set()  # the first two that had a call
        self._queued: dict[Call, Lane] = {}
        self._postponed: dict[Call, list[Item]] = {}
        self._rate = self._paced = self._thin_at = 0.0
        self._closed: Exception | None = None

    def offer(self, call: Call) -> None:
        """Any thread may call it."""
        if not call.items:
            call.answer(Rejected(_EMPTY))
        elif self._book.pending_in.get(call.treasury, 0) + len(self._inbox) >= MAX_PENDING:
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
        self._thin(now)
        for lane in [self._shared, *self._own.values(), self._backlog]:
            while items := self._take(lane, now):
                lane.room -= max(len(items), _FLOOR)
                self._group.tasks.start(self._deliver(lane, items))
        if arrivals or self._queued:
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
            elif self._full(call):
                call.answer(call.unknown(_turned_away(_FULL)))
            elif self._too_late(self._lane(call), call, now, queued=False):
                call.answer(call.unknown(_turned_away(_NO_TIME)))
            else:
                self._book.enter(call)
                if len(self._treasuries) < 2:
                    self._treasuries.add(call.treasury)
                self._follower.expect(call)
                self._enqueue(call, now, call.items)
        return arrivals

    def _full(self, call: Call) -> bool:
        """No treasury may hold more than is left free, so floods leave room for the others."""
        own = self._book.pending_in.get(call.treasury, 0) + len(call.items)
        return own > MAX_PENDING or own + self._book.pending > 2 * MAX_PENDING

    def _lane(self, call: Call) -> Lane:
        treasury = call.treasury
        if self._book.pending_in.get(treasury, 0) >= _MAX_ITEMS and not self._own_lane(treasury):
            self._behind.add(treasury)
        return self._own.get(treasury, self._backlog if treasury in self._behind else self._shared)

    def _own_lane(self, treasury: int) -> Lane | None:
        """Returns the treasury's lane, or gives it one unless all are in use."""
        if treasury not in self._own:
            if len(self._own) == _MAX_LANES:
                idle = next((other for other, lane in self._own.items() if lane.idle()), None)
                if idle is None:
                    return None
                del self._own[idle]
            self._own[treasury] = Lane()
        return self._own[treasury]

    def _spans(self, lane: Lane) -> bool:
        return lane is self._shared or lane is self._backlog

    def _thin(self, now: float) -> None:
        """Halves the shared queue once it is too long. Among equals, the newest calls stay. So do
        a quiet treasury's, whatever else is queued, until they have waited through an outage."""
        if not self._backlog.queue:
            self._behind.clear()
        if now < self._thin_at:
            return
        queue = self._shared.queue
        queued = sum(len(items) for _, items in queue.values()) if len(self._treasuries) > 1 else 0
        if queued <= _MAX_ITEMS:
            return
        calls: dict[int, list[Call]] = {}
        loads: Counter[int] = Counter()
        for call, (_, items) in queue.items():
            calls.setdefault(call.treasury, []).append(call)
            loads[call.treasury] += len(items)
        for treasury, load in loads.most_common():
            if queued <= _MAX_ITEMS // 2:
                break
            if load <= _FEW and now - queue[calls[treasury][0]][0] < _STALE_AFTER:
                continue
            queued -= load
            self._behind.add(treasury)
            for call in calls[treasury]:
                self._backlog.queue[call] = queue.pop(call)
                self._queued[call] = self._backlog
        if queued > _MAX_ITEMS:  # all are quiet, and looking through them takes milliseconds
            self._thin_at = now + _THIN_AGAIN

    def _enqueue(self, call: Call, since: float, items: list[Item]) -> None:
        lane = self._queued[call] = self._queued.get(call) or self._lane(call)
        lane.queue[call] = since, items

    def _dequeue(self, call: Call) -> None:
        if lane := self._queued.pop(call, None):
            del lane.queue[call]

    def _forget(self, call: Call) -> None:
        self._dequeue(call)
        if call.treasury not in self._book.pending_in:
            self._own.pop(call.treasury, None)

    def _evict(self, source: Lane, items: list[Item], full_until: dict[int, float]) -> bool:
        """Takes the part of a batch whose treasury is over its share. The backlog keeps those that
        get no lane."""
        treasury = items[0].call.treasury
        if lane := self._own_lane(treasury):
            lane.full_until.update(full_until)
        elif source is self._shared:
            self._behind.add(treasury)
        else:
            return False
        for call, its in itertools.groupby(items, lambda item: item.call):
            self._requeue(call, list(its))
        return True

    def _too_late(self, lane: Lane, call: Call, now: float, queued: bool) -> bool:
        to_confirm = self._book.confirmation_time(now) if call.until == Status.CONFIRMED else 0
        return lane.too_late(call, now, to_confirm, queued)

    def _take(self, lane: Lane, now: float) -> list[Item]:
        """Returns the oldest calls that fit a batch. One that is too large goes alone, and the
        signers say what is wrong with it."""
        taken: list[Item] = []
        size = 0
        several = len(self._treasuries) > 1
        barred = WINDOW - _NARROW if several and not self._spans(lane) else 0
        most = _MAX_FRESH if several and lane is self._shared else _MAX_ITEMS
        while lane.queue:
            call, (_, items) = next(iter(lane.queue.items()))
            if call.wanted(now):
                size += sum(len(item.text) + 1 for item in items)
                fits = len(taken) + len(items) <= most and size <= _MAX_BYTES
                if lane.room <= barred or (taken and not (fits and call.plain)):
                    break
                if self._too_late(lane, call, now, queued=True):
                    self._book.abandon(call, _turned_away(_NO_TIME))
                else:
                    taken += items
            else:
                self._book.drop_if_cancelled(call)
            self._dequeue(call)
            if taken and not call.plain:
                break
        return taken

    async def _deliver(self, lane: Lane, items: list[Item]) -> None:
        calls, began = {item.call for item in items}, time.monotonic()
        # Only then does the signers' refusal of the batch speak for a whole call.
        whole = len(calls) == 1 and not items[0].call.sent
        for call in calls:
            call.sent = True
        settle = partial(self._settle, self._follower.feed.run)
        evict = partial(self._evict, lane) if self._spans(lane) else None
        batch = Batch(self._group, self._judge, items, settle, lane.full_until, evict)
        try:
            await batch.deliver()
            if any(item.result for item in items):
                lane.measure(began)
        except Exception as e:
            for call in {item.call for item in batch.items}:
                if whole and isinstance(e, Rejected):
                    self._book.end(call, e)
                else:
                    self._book.abandon(call, e)
        finally:
            lane.room += max(len(items), _FLOOR)
            for call in calls:
                self._book.drop_if_cancelled(call)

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
        if (call := item.call) not in self._postponed:
            self._loop.call_later(
                call.pause(), lambda: self._requeue(call, self._postponed.pop(call))
            )
        self._postponed.setdefault(call, []).append(item)

    def _requeue(self, call: Call, due: list[Item]) -> None:
        now = time.monotonic()
        since, queued = self._queued.get(call, self._shared).queue.get(call, (now, []))
        for item in due:
            item.resent = now
        again = {*queued, *due}
        if not call.ended:
            self._enqueue(call, since, [item for item in call.items if item in again])
            self._wake()


def _turned_away(why: Error) -> UnknownOutcome:
    return UnknownOutcome(str(why), why)
