"""Following withdrawals from their acknowledgement to the status that each caller wants.

The feed brings every confirmation of a request that was admitted during its present run. Any other
request is in doubt, and is looked up: that shows the confirmation, or that it is still to come.
What the feed can't bring is looked up again and again. Against liars, so is what is overdue.
"""

import asyncio
import itertools
import time
from collections.abc import Callable, Iterable
from dataclasses import replace

from .book import Book
from .call import Call, Item
from .feed import Feed
from .group import Group
from .judge import Judge
from .model import Rejected, Result, Status, UnknownOutcome
from .survey import survey
from .testimony import conflicts

_LOOK_UP, _OVERDUE = 1000, 64  # ids in a look-up: at most, and while the feed is trusted

# In seconds.
_SWEEP = 0.25
_SURVEY = 1.0  # between surveys, and the wait of a call that sets them off
_LONGEST_POLL = 0.25
_LONGEST_TRUST = 5.0  # in the feed, though a stall has made the usual wait long
_IDLE = 10.0  # without a call, after which the stream is closed


class Follower:
    def __init__(
        self, group: Group, judge: Judge, book: Book, resend: Callable[[Item], None]
    ) -> None:
        self._group, self._judge, self._book, self._resend = group, judge, book, resend
        self.feed = Feed(group, judge, book, self._confirm)
        self.feed.on_run = lambda: self._doubt(book.waiting)
        self._doubts: dict[Item, None] = {}
        self._looking = self._watching = False
        self._active = 0.0

    def expect(self, call: Call) -> None:
        """Comes before a call is sent."""
        self._active = time.monotonic()
        if any(item.asked.treasury for item in call.items):
            self.feed.widen()
        if call.until == Status.CONFIRMED:
            self.feed.start()
        if not self._watching:
            self._watching = True
            self._group.tasks.start(self._watch())

    def follow(self, item: Item, r: Result, fresh: bool, run: int) -> None:
        """Takes the answer to a batch that was signed during `run`. It is `fresh` if it proves that
        the batch admitted the request. Any other receipt may be older than the call."""
        if r.receipt and not fresh and not r.status.final:
            self._wait(item, covered=False)
        elif _arrived(item):
            self._book.finish(item)
        else:
            self._wait(item, covered=fresh and self._covers(item, run))

    def _wait(self, item: Item, covered: bool) -> None:
        self._book.waiting[item] = item.since = time.monotonic()
        if not covered:
            self._doubt([item])

    def _covers(self, item: Item, run: int) -> bool:
        streamed = item.call.until == Status.CONFIRMED and item.call.plain and not item.rumoured
        return streamed and run != 0 and run == self.feed.run

    def _confirm(self, results: list[Result]) -> None:
        book, now = self._book, time.monotonic()
        for r in results:
            for item in book.with_ref(r.ref):
                if not self._judge.proves(r) or conflicts(r, item.asked):
                    item.rumoured = True
                    self._doubt([item])
                elif item.open:
                    book.usual += (now - item.since - book.usual) / 64 if item.since else 0
                    item.result = r
                    book.finish(item)

    def _doubt(self, items: Iterable[Item]) -> None:
        self._doubts.update((item, None) for item in items if item in self._book.waiting)
        if self._doubts and not self._looking:
            self._looking = True
            self._group.tasks.start(self._look_up_doubts())

    async def _look_up_doubts(self) -> None:
        try:
            while self._doubts:
                items = list(itertools.islice(self._doubts, _LOOK_UP))
                for item in items:
                    del self._doubts[item]
                await self._look_up([item for item in items if item in self._book.waiting])
        finally:
            self._looking = False

    async def _look_up(self, items: list[Item]) -> list[Item]:
        """Returns those that it found confirmed."""
        if not items:
            return []
        run = self.feed.run
        try:
            async with asyncio.timeout(self._group.vouchers * self._group.requester.patience):
                results = await self._judge.look_up([item.ref for item in items])
        except TimeoutError:
            self._doubt(items)
            return []
        except (Rejected, UnknownOutcome) as e:
            for item in items:
                self._book.abandon(item.call, e)
            return []
        found = [(i, r) for i, r in zip(items, results, strict=True) if i in self._book.waiting]
        for item, r in found:
            if item.open:
                self._advance(item, r)
        again = [i for i, _ in found if i in self._book.waiting and not self._covers(i, run)]
        if again:
            pause = min(_LONGEST_POLL, *(call.pause() for call in {item.call for item in again}))
            asyncio.get_running_loop().call_later(pause, self._doubt, again)
        return [item for item, r in found if r.status == Status.CONFIRMED]

    def _advance(self, item: Item, r: Result) -> None:
        if r.status == Status.UNKNOWN and r.error and not r.ambiguous:
            self._book.abandon(item.call, Rejected(r.error))  # the key can't read that treasury
            return
        known = item.result
        proved = bool(known and known.receipt)
        if r.status == Status.UNKNOWN and not proved:
            del self._book.waiting[item]
            item.learn(r)
            self._resend(item)
            return
        # A receipt for `received` is worth keeping, and a slower look-up takes no status back.
        if (
            not known
            or r.status.stage > known.status.stage
            or (r.status == known.status and not proved)
        ):
            item.learn(r)
        elif r.status == known.status and r.waiting:
            item.result = replace(known, waiting=r.waiting)
        if _arrived(item):
            self._book.finish(item)

    async def _watch(self) -> None:
        """Runs while there are calls, and for a while after."""
        book, surveying = self._book, self._group.tasks.start(self._survey())
        while book.calls or time.monotonic() - self._active < _IDLE:
            await asyncio.sleep(_SWEEP)
            size = _OVERDUE
            while missed := await self._look_up(self._overdue(size)):
                self.feed.missed(missed[0].ref)
                size = _LOOK_UP  # where there was one surprise, there are more
        surveying.cancel()
        self.feed.stop()
        self._watching, book.stall = False, None

    def _overdue(self, most: int) -> list[Item]:
        """A call that ran out of time before it was overdue would never show a liar up."""
        waiting, now = self._book.waiting, time.monotonic()
        limit = min(2 * self._book.usual + 1, _LONGEST_TRUST)
        # Behind a slow ledger a turn is long. One that a liar withheld is soon among the oldest.
        by_age = itertools.islice((i for c in self._book.calls for i in c.items), _LOOK_UP)
        oldest = itertools.islice((i for i in by_age if i in waiting), _OVERDUE)
        items = [
            item
            for item in dict.fromkeys([*oldest, *itertools.islice(waiting, most)])
            if now - waiting[item] > min(limit, (item.call.deadline - item.since) / 2)
        ][:_LOOK_UP]
        for item in items:
            waiting[item] = now
            waiting.move_to_end(item)
        return items

    async def _survey(self) -> None:
        """Finds out why calls are slow: the group has stalled, or the feed's signer lags."""
        position = 0
        while True:
            await asyncio.sleep(_SURVEY / 2)
            oldest = next(iter(self._book.calls), None)
            if not oldest or time.monotonic() - oldest.began < _SURVEY / 4:
                self._book.stall, position = None, 0
                continue
            self.feed.should_be_at(position)
            began = time.monotonic()
            found = await survey(self._group, _SURVEY / 2, self.feed.scope)
            self._book.stall, position = found.stall, found.position
            await asyncio.sleep(began + _SURVEY / 2 - time.monotonic())


def _arrived(item: Item) -> bool:
    r = item.result
    return r is not None and (r.error is not None or r.status >= item.call.until)
