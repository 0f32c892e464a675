"""HTTP calls to single signers, over connections that are kept."""

import json
import math
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from dataclasses import dataclass, replace
from typing import Any

import aiohttp

from .loop import Loop
from .pinning import ANY_KEY, PinnedConnector, WrongKey
from .receipt import Verifier
from .signer import Signer, server_name

MAX_ANSWER = 32 << 20
MAX_VALUES = 1 << 18  # a list of tiny ones takes many times its size once decoded

_ERA, _ERA_ENDED = "Quorate-Era", "Quorate-Era-Ended"
_MILESTONE = "Quorate-Milestone"
_MILESTONE_PARTS = [_MILESTONE + suffix for suffix in ("", "-2", "-3", "-4")]
_PART = 7 << 10  # common proxies pass no longer header on
_SHOW_EVERY = 1.0  # seconds, for each signer that answers

_CALL_TIMEOUT = aiohttp.ClientTimeout()  # none: the caller sets one
# A signer sends a line ten times a second. A connection that has died silently gives no other sign.
_STREAM_TIMEOUT = aiohttp.ClientTimeout(connect=5, sock_read=5)

#: What a broken connection, or an answer of any wrong shape, can raise.
BROKEN = (
    OSError,
    aiohttp.ClientError,
    aiohttp.http.HttpProcessingError,
    ValueError,
    RecursionError,
)

#: A moment, by the monotonic clock and by the wall's.
Stamp = tuple[float, float]


def stamp() -> Stamp:
    return time.monotonic(), time.time()


@dataclass(frozen=True)
class Message:
    """An HTTP call that any signer can be sent, any number of times."""

    path: str
    headers: dict[str, str]
    body: bytes | None = None
    #: Whether a caller has given up, so that the body must not leave, however long connecting took.
    withdrawn: Callable[[], bool] = lambda: False
    #: What follows the group's address in the path, to name another treasury than 0.
    place: str = ""
    #: False only for the chain of eras, which proves itself.
    pinned: bool = True


class Transport:
    def __init__(self, loop: Loop, treasury: str, verifier: Verifier | None = None) -> None:
        self._verifier = verifier  # it keeps the milestone
        self._proxied = False  # a proxy has failed, perhaps on a long milestone in an answer
        self._shown_at: dict[str, float] = {}
        self._loop, self._prefix = loop, f"/v1/treasuries/{treasury}"
        self._session: aiohttp.ClientSession | None = None
        #: Takes the era that each answer names, or None for a wrong key. Unless that era has ended,
        #: it also gets when the call began.
        self.on_era: Callable[[Signer, int | None, Stamp | None], Awaitable[None]] | None = None

    async def call(self, signer: Signer, m: Message) -> Any:
        """Returns the answer's JSON, whatever its HTTP status."""
        if shown := self._milestone_for(signer):
            m = replace(m, headers=m.headers | shown)
        async with self._answer(signer, m, _CALL_TIMEOUT) as answer:
            self._hear_milestone(signer, answer)
            return await _whole(answer)

    async def eras(self, signer: Signer, after: int) -> tuple[Any, bool]:
        """Asks for the chain of eras, which takes no credential. With no identity, any key will
        do. It also returns whether the signer's era has ended."""
        m = Message(f"eras?after={after}", {}, pinned=bool(signer.identity))
        async with self._request(signer, m, _CALL_TIMEOUT) as answer:
            return await _whole(answer), _ERA_ENDED in answer.headers

    async def lines(self, signer: Signer, m: Message) -> AsyncGenerator[Any, None]:
        """Yields the JSON of each line of a stream, or of the error that comes in its place."""
        text = bytearray()
        async with self._answer(signer, m, _STREAM_TIMEOUT) as answer:
            async for piece in answer.content.iter_any():
                text += piece
                _check_size(text)
                if b"\n" in piece:
                    *whole, text = text.split(b"\n")
                    for line in whole:
                        yield _decode(line)
        if text:
            yield _decode(text)

    async def close(self) -> None:
        if self._session:
            await self._session.close()
        self._loop.residents.discard(self)

    def _milestone_for(self, signer: Signer) -> dict[str, str]:
        due = time.monotonic() - self._shown_at.get(signer.url, -math.inf) >= _SHOW_EVERY
        if not (due and self._verifier):
            return {}
        text = self._verifier.milestone or "none"
        parts = (text[at : at + _PART] for at in range(0, len(text), _PART))
        long = {} if self._proxied else {"Quorate-Long-Milestone": "true"}
        return dict(zip(_MILESTONE_PARTS, parts, strict=False)) | long

    def _hear_milestone(self, signer: Signer, answer: aiohttp.ClientResponse) -> None:
        by_proxy = not answer.ok and answer.content_type != "application/json"
        self._proxied |= by_proxy
        text = "".join(answer.headers.get(name, "") for name in _MILESTONE_PARTS)
        if text and self._verifier:
            self._verifier.learn(text)
        # A proxy may find the call's headers too long. The retry then goes without the milestone.
        if (by_proxy and answer.status < 500) or (answer.ok and text):
            self._shown_at[signer.url] = time.monotonic()

    @asynccontextmanager
    async def _answer(
        self, signer: Signer, m: Message, timeout: aiohttp.ClientTimeout
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        began = stamp()
        try:
            async with self._request(signer, m, timeout) as answer:
                # An error without the header may not be the group's.
                if self.on_era and (answer.status == 200 or _ERA in answer.headers):
                    named, ended = int(answer.headers.get(_ERA, 0)), _ERA_ENDED in answer.headers
                    await self.on_era(signer, named, None if ended else began)
                yield answer
        except WrongKey:
            if self.on_era:
                await self.on_era(signer, None, None)
            raise

    def _request(
        self, signer: Signer, m: Message, timeout: aiohttp.ClientTimeout
    ) -> AbstractAsyncContextManager[aiohttp.ClientResponse]:
        if not signer.url:
            raise ConnectionError("a member's address is not known: list it in the directory")
        self._session = self._session or aiohttp.ClientSession(
            connector=PinnedConnector(limit=0, socket_factory=self._loop.open_socket),
            headers={
                "Quorate-Item-Errors": "true",
                "Quorate-Whole-Reasons": "true",
                "Content-Type": "application/json",
            },
            skip_auto_headers=("Accept", "Accept-Encoding"),
            auto_decompress=False,
            cookie_jar=aiohttp.DummyCookieJar(),
        )
        self._loop.residents.add(self)
        secure = signer.url[:5].lower() == "https"
        name = server_name(signer.identity) if m.pinned else ANY_KEY
        length = {"Content-Length": str(len(m.body))} if m.body else {}
        return self._session.request(
            "POST" if m.body else "GET",
            signer.url.rstrip("/") + f"{self._prefix}{m.place}/{m.path}",
            headers=m.headers | length,
            data=_while_wanted(m.body, m.withdrawn) if m.body else None,
            allow_redirects=False,
            timeout=timeout,
            server_hostname=name if secure else None,
        )


async def _while_wanted(body: bytes, withdrawn: Callable[[], bool]) -> AsyncIterator[bytes]:
    if withdrawn():
        raise TimeoutError("a caller gave up before the batch could leave")
    yield body


async def _whole(answer: aiohttp.ClientResponse) -> Any:
    text = bytearray()
    async for piece in answer.content.iter_any():
        text += piece
        _check_size(text)
    return _decode(text)


def _check_size(text: bytearray) -> None:
    if len(text) > MAX_ANSWER:
        raise ValueError("the answer is too long")


def _values(text: bytearray) -> int:
    return text.count(b",") + text.count(b"[")


def _has_too_many_values(text: bytearray) -> bool:
    """Counts only outside strings, since ids and reasons may have any number of commas."""
    if len(text) <= MAX_VALUES or _values(text) <= MAX_VALUES:
        return False
    unescaped = text.replace(b"\\\\", b"").replace(b'\\"', b"")
    if unescaped.count(b'"') > 4 * MAX_VALUES:  # a value and its name have no more
        return True
    return sum(map(_values, unescaped.split(b'"')[::2])) > MAX_VALUES


def _decode(text: bytearray) -> Any:
    if _has_too_many_values(text):
        raise ValueError("the answer has too many values")
    return json.loads(text)
