"""Merging several signers' streams of events.

An event has the same number at every signer. So each stream says one thing at a time: there is
nothing up to this number, and then this event. The cursor moves only as far as enough streams say
the same to include an honest one. Liars can thus neither add an event nor leave one out.
"""

import asyncio
import time
from collections import deque
from contextlib import aclosing, suppress
from dataclasses import dataclass, field

from .ballot import believed_error
from .group import Group, raise_objection
from .model import Error, Rejected
from .records import Event
from .transport import BROKEN

_READ_AHEAD = 1024  # events of one stream
_TURN = 64  # lines, after which a stream lets other work run

# In seconds.
_STUCK = 0.5  # of waiting for streams to bear one out, before another is opened
_REST = 0.25  # before a signer whose stream has ended is asked again
_SPARE = 10.0  # without trouble, before a spare stream is closed


@dataclass
class _Source:
    at: int  # the number of its latest line
    events: deque[Event] = field(default_factory=deque)
    has_room: asyncio.Event = field(default_factory=asyncio.Event)
    spoke: bool = False  # since the caller was last told the cursor
    behind: bool = False  # it has yet to read the next events from its archive

    def clear(self) -> int:
        """Returns the number up to which it has no further event."""
        return self.events[0].cursor - 1 if self.events else self.at

    def idle(self) -> bool:
        """Returns whether it has just said that it has nothing more."""
        return self.spoke and not self.events and not self.behind


class Matcher:
    """It is made on the caller's thread, and from then on belongs to the loop's."""

    def __init__(self, group: Group, treasury: int, query: str, after: int) -> None:
        self._group, self._treasury, self._query = group, treasury, query
        self._cursor, self._vouchers, self._wanted = after, group.vouchers, group.vouchers
        self._sources: dict[int, _Source] = {}
        self._readers: dict[int, asyncio.Task[None]] = {}
        self._ended: dict[int, float] = {}  # when each signer's stream last did
        self._objections: dict[int, Error] = {}
        self._news = asyncio.Event()
        self._goal, self._waited = after, 0.0  # the furthest claim, and the wait for it so far
        self._resized = 0.0
        self._era = group.requester.verifier.committee

    async def next(self) -> list[Event]:
        """Returns the next events, or an empty one as soon as enough streams are idle."""
        while True:
            self._news.clear()
            self._follow_era()
            self._connect()
            if events := self._match():
                return events
            if error := believed_error(self._objections.values(), self._vouchers):
                raise Rejected(error)
            began = time.monotonic()
            with suppress(TimeoutError):
                async with asyncio.timeout(_REST / 2):
                    await self._news.wait()
            self._resize(began)

    def close(self) -> None:
        for signer in list(self._sources):
            self._drop(signer)

    def _follow_era(self) -> None:
        """What the streams have said is void once the members have changed."""
        if self._era is not (present := self._group.requester.verifier.committee):
            self.close()
            self._era, self._objections, self._ended = present, {}, {}

    def _connect(self) -> None:
        """Those that have not been tried come first, or two liars could answer in turn."""
        if len(self._sources) >= self._wanted:
            return
        rested = time.monotonic() - _REST
        ranked = sorted(self._group.router.ranked(), key=lambda s: self._ended.get(s, 0))
        free = [s for s in ranked if s not in self._sources and self._ended.get(s, 0) < rested]
        for signer in free[: self._wanted - len(self._sources)]:
            source = self._sources[signer] = _Source(self._cursor)
            self._readers[signer] = self._group.tasks.start(self._read(signer, source))

    def _drop(self, signer: int) -> None:
        del self._sources[signer]
        self._readers.pop(signer).cancel()
        self._ended[signer] = time.monotonic()
        self._news.set()

    async def _read(self, signer: int, source: _Source) -> None:
        requester = self._group.requester
        m = requester.read(f"events?after={source.at}&{self._query}", treasury=self._treasury)
        try:
            async with aclosing(self._group.lines(signer, m)) as lines:
                count = 0
                async for line in lines:
                    raise_objection(line)
                    event = Event.from_signer(line, source.at)
                    source.behind = line.get("behind") is True
                    await self._put(source, event)
                    if (count := count + 1) % _TURN == 0:
                        await asyncio.sleep(0)
        except Rejected as no:
            self._group.note(signer, str(no))
            outlived = count > 0 and no.error.code == "bad_credential"  # the next gets a new one
            if no.error.final and not outlived:
                self._objections[signer] = no.error
        except BROKEN as e:
            self._group.note(signer, str(e))
        if self._sources.get(signer) is source:
            self._drop(signer)

    async def _put(self, source: _Source, event: Event) -> None:
        source.at, source.spoke = event.cursor, True
        if not event.empty and event.cursor > self._cursor:
            source.events.append(event)
        self._news.set()
        while len(source.events) >= _READ_AHEAD:
            source.has_room.clear()
            await source.has_room.wait()

    def _match(self) -> list[Event]:
        events, before = [], self._cursor
        while len(sources := self._sources.values()) >= self._vouchers:
            heads = [s.events[0] for s in sources if s.events]
            if agreed := next(
                (e for e in heads if sum(map(e.same, heads)) >= self._vouchers), None
            ):
                events.append(agreed)
                self._advance(agreed.cursor)
            elif (clear := sorted(s.clear() for s in sources)[-self._vouchers]) > self._cursor:
                self._advance(clear)
            else:
                break
        idle = sum(s.idle() for s in sources) >= self._vouchers
        if not idle and self._cursor == before:
            return []
        for source in sources:
            source.spoke = False
            source.has_room.set()
        self._objections.clear()
        if self._cursor >= self._goal:
            self._goal, self._waited = max(s.at for s in sources), 0
        return events or [Event(self._cursor)]

    def _advance(self, cursor: int) -> None:
        self._cursor = cursor
        for source in self._sources.values():
            while source.events and source.events[0].cursor <= cursor:
                source.events.popleft()

    def _resize(self, began: float) -> None:
        """It can't know which stream is wrong or slow, so it opens one more."""
        now = time.monotonic()
        self._waited += now - began
        if self._waited > _STUCK:
            self._wanted = min(self._wanted + 1, len(self._group.requester.signers))
            self._goal, self._waited, self._resized = self._cursor, 0, now
        elif self._wanted > self._vouchers and now - self._resized > _SPARE:
            self._wanted, self._resized = self._wanted - 1, now
            if len(self._sources) > self._wanted:
                self._drop(min(self._sources, key=lambda s: self._sources[s].at))
