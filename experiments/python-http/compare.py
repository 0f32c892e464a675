"""The CPU that each HTTP library takes for one small POST, eight at a time, on kept connections.

    pip install aiohttp httpx urllib3 uvloop
    python compare.py http://127.0.0.1:PORT    # a signer of `quorate dev`, which answers 404

journal/python-client.md has the figures.
"""

import asyncio
import http.client
import sys
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import aiohttp
import httpx
import urllib3
import uvloop

URL, BODY, CALLS, WIDTH = sys.argv[1], b"x" * 1000, 250, 8


async def tasks(call: Callable[[], Awaitable[object]]) -> None:
    async def work() -> None:
        for _ in range(CALLS):
            await call()

    await asyncio.gather(*(work() for _ in range(WIDTH)))


def threads(call: Callable[[], object]) -> None:
    with ThreadPoolExecutor(WIDTH) as pool:
        list(pool.map(lambda _: [call() for _ in range(CALLS)], range(WIDTH)))


async def with_aiohttp() -> None:
    async with aiohttp.ClientSession() as session:

        async def call() -> None:
            async with session.post(URL, data=BODY) as answer:
                await answer.read()

        await tasks(call)


async def with_httpx_tasks() -> None:
    async with httpx.AsyncClient(verify=False, trust_env=False) as client:
        await tasks(lambda: client.post(URL, content=BODY))


def with_httpx_threads() -> None:
    with httpx.Client(verify=False, trust_env=False) as client:
        threads(lambda: client.post(URL, content=BODY))


def with_urllib3() -> None:
    with urllib3.PoolManager(maxsize=WIDTH) as pool:
        threads(lambda: pool.request("POST", URL, body=BODY))


def on_a_new_connection() -> None:
    with closing(http.client.HTTPConnection(URL.removeprefix("http://"))) as link:
        link.request("POST", "/", BODY)
        link.getresponse().read()


CANDIDATES: dict[str, Callable[[], None]] = {
    "aiohttp": lambda: asyncio.run(with_aiohttp()),
    "aiohttp on uvloop": lambda: uvloop.run(with_aiohttp()),
    "httpx, asyncio": lambda: asyncio.run(with_httpx_tasks()),
    "httpx, threads": with_httpx_threads,
    "urllib3, threads": with_urllib3,
    "http.client, new connections": lambda: threads(on_a_new_connection),
}
costs: dict[str, list[int]] = {name: [] for name in CANDIDATES}
for _ in range(3):
    for name, run in CANDIDATES.items():
        began = time.process_time()
        run()
        costs[name].append(round((time.process_time() - began) / CALLS / WIDTH * 1e6))
for name, micros in costs.items():
    print(f"{name}: {micros} µs")
