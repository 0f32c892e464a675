"""Replays a real cluster's answers, with every lie that lies.py makes of them."""

import asyncio
import http.client
import json
from collections.abc import AsyncIterator, Callable
from contextlib import aclosing, closing
from dataclasses import dataclass, field, replace
from typing import Any
from unittest import mock
from urllib.parse import urlsplit

from cluster import PAYEE, ClusterCase
from lies import Corpus, Lie

from quorate import Client, ConflictingReceipt, Result, Signer, Status, UnknownOutcome, Withdrawal
from quorate.survey import survey
from quorate.transport import Message, Transport

MAX_CALLS = 20  # for any call of the client, whatever the lie
BASE58 = "mipcBbFg9gMiCh81Kj8tqqdgoZub1ZJRfn"
ERRORS: list[Any] = [
    {"error": {"code": code, "message": "no", "final": final}}
    for code, final in [
        ("overloaded", False),
        ("paused", False),
        ("key_not_listed", False),
        ("unknown_requester", True),
        ("malformed", True),
    ]
]

#: An honest answer, from the call's path and body, and how many such calls came before it.
Script = Callable[[str, bytes | None, int], Any]


@dataclass
class Stage:
    """Seven signers that follow a script. The first to be asked for one path lie on it."""

    script: Script
    path: str = ""
    lie: Lie | None = None
    liars: int = 0
    calls: list[tuple[str, str]] = field(default_factory=list)
    heard: dict[str, Any] = field(default_factory=dict)

    def answer(self, signer: Signer, path: str, body: bytes | None) -> Any:
        kind = path.partition("?")[0]
        earlier = [url for asked, url in self.calls if asked == kind]
        self.calls.append((kind, signer.url))
        truth = self.script(path, body, len(earlier))
        self.heard.setdefault(kind, truth)
        lying = signer.url in list(dict.fromkeys([*earlier, signer.url]))[: self.liars]
        return self.lie.tell(truth) if self.lie and lying and kind == self.path else truth


async def no_stream(*_: object) -> AsyncIterator[Any]:
    """Leaves the client to look everything up."""
    await asyncio.Event().wait()
    yield None


async def founders(*_: object) -> tuple[Any, bool]:
    """Answers the roll call, whose lies test_members.py has."""
    return {"era": 0}, False


class LiarsTest(ClusterCase):
    def setUp(self) -> None:
        self.real, self.call = self.client(), Transport.call
        self.recorded: dict[tuple[str, bytes | None], Any] = {}

    def ask(self, path: str, body: bytes | None = None) -> Any:
        """Returns a real signer's answer. It holds the client's loop, so no call seems late."""
        requester = self.real._requester
        headers = requester.read(path).headers
        if path.startswith("withdrawals") and body:
            signature = requester._sign("withdrawals", requester._audience, body).hex()
            headers = {"Quorate-Key": requester.public, "Quorate-Signature": signature}
        target = f"/v1/treasuries/{self.treasury}/{path}"
        with closing(http.client.HTTPConnection(urlsplit(self.real.signers[0].url).netloc)) as link:
            link.request("POST" if body else "GET", target, body, headers)
            return json.load(link.getresponse())

    def replay(self, path: str, body: bytes | None, _: int = 0) -> Any:
        if (path, body) not in self.recorded:
            self.recorded[path, body] = self.ask(path, body)
        return self.recorded[path, body]

    def perform(self, stage: Stage, errand: Callable[[Client], None]) -> None:
        real = self.real
        quorum, charter = real.verifier.quorum, real.verifier.charter
        client = Client(self.treasury, real.signers, quorum, real._requester._key, charter=charter)

        async def call(_: Transport, signer: Signer, m: Message) -> Any:
            return stage.answer(signer, m.path, m.body)

        real.close()
        with mock.patch.multiple(Transport, call=call, lines=no_stream, eras=founders), client:
            errand(client)
        self.assertLessEqual(len(stage.calls), MAX_CALLS, stage.calls)

    def endure(self, script: Script, errand: Callable[[Client], None]) -> None:
        """Runs an errand under every lie, told by one signer and by two."""
        honest = Stage(script)
        self.perform(honest, errand)
        corpus = Corpus([*honest.heard.values(), *self.recorded.values(), *ERRORS])
        for path, answer in honest.heard.items():
            for lie in corpus.lies(answer):
                for liars in 1, 2:
                    try:
                        self.perform(Stage(script, path, lie, liars), errand)
                    except Exception as e:
                        e.add_note(f"{liars} liars on {path}: {lie!r:.300}")
                        raise

    def expect(self, got: list[Result], want: list[Result]) -> None:
        self.assertEqual(got, want)
        for r in got:
            if r.receipt and r.error and r.error.code == "conflict":
                self.assertRaises(ConflictingReceipt, self.real.verifier.check, r)
            elif r.receipt:
                self.real.verifier.check(r)

    def test_withdraw(self) -> None:
        self.real.withdraw([Withdrawal("taken", PAYEE, 50_000)])
        batch = [
            Withdrawal("a", BASE58, 50_000),
            Withdrawal("large", PAYEE, 2_000_000_000_000_000),
            Withdrawal("taken", PAYEE, 60_000),
            Withdrawal("dust", PAYEE, 1),
        ]
        body = json.dumps({"withdrawals": [vars(w) for w in batch]}).encode()
        fresh = self.ask("withdrawals?receipts=true", body)
        want = self.real.withdraw(batch)
        codes = [r.error and r.error.code for r in want]
        self.assertEqual(codes, [None, "insufficient_funds", "conflict", "invalid_amount"])

        def settled(path: str, asked: bytes | None, _: int) -> Any:
            return self.replay(path, asked and json.dumps(json.loads(asked)).encode())  # no salt

        def acknowledged(path: str, asked: bytes | None, earlier: int) -> Any:
            whole = path.startswith("withdrawals") and json.loads(asked or "") == json.loads(body)
            return fresh if whole and earlier < 3 else settled(path, asked, earlier)

        def errand(client: Client) -> None:
            got = client.withdraw(batch)
            error, true = got[-1].error, want[-1].error
            if error and true and error.message.startswith("signers agree"):
                got[-1] = replace(got[-1], error=replace(true, code=error.code, final=error.final))
            self.expect(got, want)

        for script in settled, acknowledged:
            self.endure(script, errand)

    def test_status_with_receipts_and_without(self) -> None:
        self.real.withdraw([Withdrawal("s", PAYEE, 50_000), Withdrawal("no", PAYEE, 10**15)])
        ids = ["s", "no", "none"]
        want = self.real.status(ids)
        self.assertEqual([r.status for r in want], [Status.CONFIRMED, Status.REFUSED, 0])

        def forgetful(path: str, body: bytes | None, _: int) -> Any:
            return self.replay(path.replace("receipts=true", "receipts=false"), body)

        for script in self.replay, forgetful:
            self.endure(script, lambda client: self.expect(client.status(ids), want))

    def test_a_sound_receipt_of_an_old_status_or_of_another_requester(self) -> None:
        w = Withdrawal("sound", PAYEE, 50_000)
        body = json.dumps({"withdrawals": [vars(w)]}).encode()
        received = self.ask("withdrawals?receipts=true", body)
        want = self.real.withdraw([w])
        stage = Stage(self.replay, "status", Lie((), received), 2)
        self.perform(stage, lambda client: self.expect(client.status([w.id]), want))

        def as_another(path: str, *_: object) -> Any:
            unknown = {"results": [{"id": w.id, "status": "unknown"}]}
            return {"name": "another"} if path == "requester" else unknown

        confirmed = self.ask(f"status?receipts=true&id={w.id}")
        stage, want = Stage(as_another, "status", Lie((), confirmed), 2), [Result(w.id, Status(0))]
        self.perform(stage, lambda client: self.expect(client.status([w.id]), want))

    def test_a_repeated_acknowledgement_does_not_take_a_status_back(self) -> None:
        w = Withdrawal("repeated", PAYEE, 50_000)
        first: list[Any] = []

        async def call(transport: Transport, signer: Signer, m: Message) -> Any:
            if not m.path.startswith("withdrawals"):
                return await self.call(transport, signer, m)
            if not first:
                first.append(await self.call(transport, signer, m))
            return first[0]

        with mock.patch.object(Transport, "call", call):
            [paid] = self.real.withdraw([w])
            for asked in w, replace(w, amount=60_000):
                for until in Status.RECEIVED, Status.CONFIRMED:
                    for client in self.real, self.client():
                        [got] = client.withdraw([asked], until)
                        self.assertEqual(replace(got, error=None), paid)
                        self.assertEqual(got.error is None, asked == w)

    def test_a_fresh_acknowledgement_takes_no_read(self) -> None:
        w = Withdrawal("fresh", PAYEE, 50_000)
        paths = []

        async def call(_: Transport, signer: Signer, m: Message) -> Any:
            paths.append(m.path.partition("?")[0])
            return self.ask(m.path, m.body)

        with mock.patch.object(Transport, "call", call):
            [got] = self.real.withdraw([w], Status.RECEIVED)
        self.real.verifier.check(got)
        self.assertEqual([p for p in paths if p != "requester"], ["withdrawals"])

    def test_every_lie_in_the_stream(self) -> None:
        """The first two streams tell the lie. Nothing else shows that the requests are paid."""
        batch = [Withdrawal("t1", BASE58, 50_000), Withdrawal("t2", PAYEE, 50_000)]
        want = self.real.withdraw(batch)
        line = {**self.ask("status?receipts=true&id=t1&id=t2"), "position": 10**6}
        for lie in Corpus([line, *ERRORS]).lies(line):
            with self.subTest(lie=f"{lie!r:.300}"):
                self.expect(self.hear(batch, [lie.tell(line)] * 2 + [line]), want)

    def test_a_stream_proves_nothing_of_another_requester_or_other_content(self) -> None:
        w = Withdrawal("streamed", PAYEE, 50_000)
        self.real.withdraw([w])
        lines = [{**self.ask(f"status?receipts=true&id={w.id}"), "position": 10**6}]
        for asked, name in (w, "another"), (replace(w, amount=60_000), "test"):
            with self.assertRaises(UnknownOutcome) as caught:
                self.hear([asked], lines, name, timeout=0.3)
            self.assertEqual(caught.exception.results, [Result(w.id, Status.UNKNOWN)])

    def hear(
        self, batch: list[Withdrawal], lines: list[Any], name: str = "test", timeout: float = 30
    ) -> list[Result]:
        """Withdraws from signers that never answer a batch, and whose streams each have a line."""
        streams = iter(lines)

        async def call(_: Transport, signer: Signer, m: Message) -> Any:
            return {"name": name} if m.path == "requester" else await asyncio.Event().wait()

        async def stream(*_: object) -> AsyncIterator[Any]:
            yield next(streams, lines[-1])

        self.real.close()
        with mock.patch.multiple(Transport, call=call, lines=stream), self.client() as client:
            return client.withdraw(batch, timeout=timeout)

    def test_a_stream_that_keeps_confirmations_back_is_left(self) -> None:
        real, streams = Transport.lines, []

        async def lines(transport: Transport, signer: Signer, m: Message) -> AsyncIterator[Any]:
            streams.append(signer)
            async with aclosing(real(transport, signer, m)) as said:
                async for line in said:
                    yield {"position": line["position"]} if signer == streams[0] else line

        with mock.patch.object(Transport, "lines", lines):
            for i in range(10):
                [r] = self.real.withdraw([Withdrawal(f"withheld{i}", PAYEE, 50_000)], timeout=20)
                self.assertEqual(r.status, Status.CONFIRMED)
                if len(streams) > 1:
                    break
        self.assertNotEqual(streams[-1], streams[0])

    def test_two_signers_cannot_plant_a_reason(self) -> None:
        down = {"ledger_connected": False, "ledger_position": 1, "stalls": [{"cause": "no-ledger"}]}
        self.want_reason(down, "no_ledger")

    def test_a_halt_is_not_blamed_on_the_ledger(self) -> None:
        halted = {"phase": "halted", "ledger_connected": False, "ledger_position": 1}
        self.want_reason(halted, "halted")

    def want_reason(self, down: Any, code: str) -> None:
        for liars, want in (2, None), (3, code):

            async def call(_: Transport, signer: Signer, m: Message, liars: int = liars) -> Any:
                return down if signer in self.real.signers[:liars] else self.ask(m.path)

            with mock.patch.object(Transport, "call", call):
                found = (
                    self.real._engine().read(lambda judge: survey(judge._group, 30), 30).result()
                )
            self.assertEqual(found.stall and found.stall.code, want)

    def test_balance_that_keeps_changing(self) -> None:
        presents, past = [], {}
        for i in range(MAX_CALLS):
            self.real.withdraw([Withdrawal(f"b{i}", PAYEE, 50_000)], Status.RECEIVED)
            presents.append(self.ask("balance"))
        for epoch in range(presents[0]["epoch"], presents[-1]["epoch"] + 1):
            past[f"balance?epoch={epoch}"] = self.ask(f"balance?epoch={epoch}")
        figures = "balance", "spendable", "coins", "cursor"
        true = [(*(v[name] for name in figures), 0, 0) for v in past.values()]  # none is frozen

        def script(path: str, _: bytes | None, earlier: int) -> Any:
            return presents[earlier] if path == "balance" else past[path]

        def errand(client: Client) -> None:
            self.assertIn(tuple(vars(client.balance()).values()), true)

        self.endure(script, errand)
