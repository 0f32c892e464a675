"""Puts load on a group through the Python client, for main.go.

It prints "measuring" once it is warm. At the end it prints its CPU seconds since then, and a line
of JSON for each answer. The form `threads` uses only what release 0.2.0's client has.
"""

import argparse
import asyncio
import gc
import hashlib
import itertools
import json
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future
from functools import partial
from pathlib import Path

import bech32m
import quorate
from quorate import Result, Status, Withdrawal

AMOUNT = 10_000
PAYEES = 50_000  # more than the client remembers
FIELDS = "id", "status", "address", "amount", "txid", "vout", "requester", "number", "receipt"


class Load:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.until = args, Status[args.until.upper()]
        folder = Path(args.dir)
        key = quorate.load_key(folder / "requester.pem")
        self.group = folder / "directory.toml", args.treasury, key
        programs = (hashlib.sha256(b"%d" % n).digest()[:20] for n in range(PAYEES))
        self.payees = tuple(bech32m.encode("bcrt", 0, program) for program in programs)
        self.numbers = itertools.count()
        # Plain tuples, which the collector soon stops looking at.
        self.answers: list[tuple[object, ...]] = []
        self.began = self.cpu = 0.0

    def next_call(self) -> list[Withdrawal]:
        numbers = [next(self.numbers) for _ in range(self.args.size)]
        return [Withdrawal(f"w-{n}", self.payees[n % PAYEES], AMOUNT) for n in numbers]

    def begin(self) -> None:
        print("measuring", flush=True)
        self.began, self.cpu = time.monotonic(), time.process_time()

    def note(self, due: float, results: list[Result]) -> None:
        times = due - self.began, time.monotonic() - self.began
        for r in results:
            request = r.id, r.status.name.lower(), r.address, r.amount, r.txid, r.vout
            self.answers.append((*request, r.requester, r.number, r.receipt, *times))

    def schedule(self) -> Iterator[float]:
        """Yields when each call is due, whatever becomes of earlier ones."""
        gap = self.args.size / self.args.rate
        return (self.began + n * gap for n in range(round(self.args.seconds / gap)))

    def threads(self) -> None:
        client = quorate.Client.from_directory(*self.group)
        client.withdraw([Withdrawal("warm", self.payees[0], AMOUNT)])

        def work() -> None:
            while (due := time.monotonic()) < self.began + self.args.seconds:
                self.note(due, client.withdraw(self.next_call(), self.until))

        threads = [threading.Thread(target=work) for _ in range(self.args.threads)]
        self.begin()
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def futures(self) -> None:
        client, answered = quorate.Client.from_directory(*self.group), threading.Semaphore(0)
        client.withdraw([Withdrawal("warm", self.payees[0], AMOUNT)])

        def done(due: float, future: Future[list[Result]]) -> None:
            try:
                self.note(due, future.result())
            finally:
                answered.release()

        self.begin()
        for due in self.schedule():
            if due > time.monotonic():
                time.sleep(max(due - time.monotonic(), 0.001))
            client.submit(self.next_call(), self.until).add_done_callback(partial(done, due))
        for _ in self.schedule():
            answered.acquire()

    async def tasks(self) -> None:
        client = quorate.AsyncClient.from_directory(*self.group)
        await client.withdraw([Withdrawal("warm", self.payees[0], AMOUNT)])

        async def call(due: float) -> None:
            self.note(due, await client.withdraw(self.next_call(), self.until))

        self.begin()
        async with asyncio.TaskGroup() as group:
            for due in self.schedule():
                if due > time.monotonic():
                    await asyncio.sleep(due - time.monotonic())
                group.create_task(call(due))

    def report(self) -> None:
        print(time.process_time() - self.cpu)
        for *result, due, heard in self.answers:
            fields = {name: value for name, value in zip(FIELDS, result, strict=True) if value}
            print(json.dumps({"Result": fields, "Due": due, "Heard": heard}))
        if len(self.answers) != next(self.numbers):
            raise SystemExit("some calls failed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in "form", "dir", "treasury", "until":
        parser.add_argument(name)
    for name in "rate", "size", "threads", "seconds", "threshold":
        parser.add_argument(name, type=int)
    load = Load(parser.parse_args())
    gc.set_threshold(load.args.threshold or gc.get_threshold()[0])
    forms = {"threads": load.threads, "futures": load.futures}
    forms.get(load.args.form, lambda: asyncio.run(load.tasks()))()
    load.report()


if __name__ == "__main__":
    main()
