"""Replays a real cluster's answers, with every lie that lies.py makes of them."""

import json
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Any
from unittest import mock

from cluster import PAYEE, ClusterCase
from lies import Corpus, Lie

from quorate import Client, Result, Signer, Status, Withdrawal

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
        path = path.rpartition("/")[2]
        kind = path.partition("?")[0]
        earlier = [url for asked, url in self.calls if asked == kind]
        self.calls.append((kind, signer.url))
        assert len(self.calls) <= MAX_CALLS, self.calls
        truth = self.script(path, body, len(earlier))
        self.heard.setdefault(kind, truth)
        lying = signer.url in list(dict.fromkeys([*earlier, signer.url]))[: self.liars]
        return self.lie.tell(truth) if self.lie and lying and kind == self.path else truth


class LiarsTest(ClusterCase):
    def setUp(self) -> None:
        self.real, self.call = self.client(), Signer.call
        self.recorded: dict[tuple[str, bytes | None], Any] = {}

    def ask(self, path: str, body: bytes | None = None) -> Any:
        """Returns a real signer's answer."""
        headers = self.real._credential()
        if path.startswith("withdrawals") and body:
            signature = self.real._sign("withdrawals", body)
            headers = {"Quorate-Key": self.real._public, "Quorate-Signature": signature}
        target = f"/v1/treasuries/{self.treasury}/{path}"
        return self.call(self.real.signers[0], target, body, headers, 30)

    def replay(self, path: str, body: bytes | None, _: int = 0) -> Any:
        if (path, body) not in self.recorded:
            self.recorded[path, body] = self.ask(path, body)
        return self.recorded[path, body]

    def perform(self, stage: Stage, errand: Callable[[Client], None]) -> None:
        real = self.real
        quorum, charter = real.verifier.quorum, real.verifier.charter
        client = Client(self.treasury, real.signers, quorum, real._key, charter=charter)
        with mock.patch.object(Signer, "call", lambda s, p, b, *_: stage.answer(s, p, b)):
            errand(client)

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
            if r.receipt:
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

        def script(path: str, asked: bytes | None, earlier: int) -> Any:
            return fresh if asked == body and earlier < 3 else self.replay(path, asked)

        def errand(client: Client) -> None:
            got = client.withdraw(batch)
            error, true = got[-1].error, want[-1].error
            if error and true and error.message.startswith("signers agree"):
                got[-1] = replace(got[-1], error=replace(true, code=error.code, final=error.final))
            self.expect(got, want)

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

        def call(signer: Signer, path: str, *rest: Any) -> Any:
            if "/withdrawals" not in path:
                return self.call(signer, path, *rest)
            if not first:
                first.append(self.call(signer, path, *rest))
            return first[0]

        with mock.patch.object(Signer, "call", call):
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

        def call(signer: Signer, path: str, *rest: Any) -> Any:
            paths.append(path.rpartition("/")[2].partition("?")[0])
            return self.call(signer, path, *rest)

        with mock.patch.object(Signer, "call", call):
            [got] = self.real.withdraw([w], Status.RECEIVED)
        self.real.verifier.check(got)
        self.assertEqual([p for p in paths if p != "requester"], ["withdrawals"])

    def test_balance_that_keeps_changing(self) -> None:
        presents, past = [], {}
        for i in range(MAX_CALLS):
            self.real.withdraw([Withdrawal(f"b{i}", PAYEE, 50_000)], Status.RECEIVED)
            presents.append(self.ask("balance"))
        for epoch in range(presents[0]["epoch"], presents[-1]["epoch"] + 1):
            past[f"balance?epoch={epoch}"] = self.ask(f"balance?epoch={epoch}")
        true = [(v["balance"], v["spendable"], v["coins"]) for v in past.values()]

        def script(path: str, _: bytes | None, earlier: int) -> Any:
            return presents[earlier] if path == "balance" else past[path]

        def errand(client: Client) -> None:
            self.assertIn(tuple(vars(client.balance()).values()), true)

        self.endure(script, errand)
