"""An approval releases a payment for good, so none may outlive what its caller was told."""

import asyncio
import json
from typing import Any
from unittest import mock

from cluster import PAYEE
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from test_cancel import OperatedCase

from quorate import ALL, Rejection, Result, Signer, Status, UnknownOutcome, Withdrawal
from quorate.transport import Message, Transport

DESK = Ed25519PrivateKey.generate()
call = Transport.call


class ApproveTest(OperatedCase):
    def setUp(self) -> None:
        self.shop, self.desk = self.client(), self.client(DESK)
        if "approvals" not in (rules := self.quorate("rules", "show", "--toml")):
            entry = f"name = 'desk'\nkey = '{DESK.public_key().public_bytes_raw().hex()}'\n"
            path = self.folder / "policy.toml"
            path.write_text(
                f"review_above = 10_000\napprovals = 1\n{rules}"
                f"[[requester]]\n{entry}[[approver]]\n{entry}"
            )
            self.vote("rules", "propose", str(path))

    def pending(self, id: str) -> Withdrawal:
        w = Withdrawal(id, PAYEE, 50_000)
        self.shop.withdraw([w], Status.PENDING)
        return w

    def test_none_is_signed_before_its_request_has_come(self) -> None:
        asked, signed = [Withdrawal("early", PAYEE, 50_000), self.pending("due")], []

        async def note(transport: Transport, s: Signer, m: Message) -> Any:
            if m.body and m.path.startswith("withdrawals"):
                signed.extend([w["id"] for w in json.loads(m.body)["withdrawals"]])
            return await call(transport, s, m)

        with mock.patch.object(Transport, "call", note):
            early, due = self.desk.approve("test", asked)
        self.assertEqual((getattr(early.error, "code", ""), due.error), ("not_found", None))
        self.assertEqual(set(signed), {"due"})

    def test_a_rejection_is_final_and_keeps_its_reason(self) -> None:
        before = self.shop.balance().cursor
        bad, good = self.pending("bad"), self.pending("good")
        self.desk.approve("test", [good])
        for unfit in "", " ", "two\nlines", "é" * 129, "\u202e", "\ud800":
            self.assertRaises(ValueError, self.desk.reject, "test", [bad], unfit)
        ended, late = self.desk.reject("test", [bad, good], 'é "<b>')
        said = (Rejection("desk", 'é "<b>'),)
        self.assertEqual((ended.refusal, ended.rejections), ("cancelled", said))
        self.assertEqual(getattr(late.error, "code", ""), "too_late")
        self.assertEqual(self.desk.approve("test", [bad])[0].status, Status.REFUSED)
        self.assertEqual(self.shop.status(["bad"])[0].rejections, said)
        self.assertIn(said, [r.rejections for r in self.shop.requests().items])
        self.assertEqual(Result.from_json(ended.to_json()).rejections, said)
        events = self.shop.events(before)
        self.assertIn(said, (e.request.rejections for e in events if e.request))
        events.close()

    def test_an_item_that_cannot_be_looked_up_fails_alone(self) -> None:
        asked = [self.pending("sound"), Withdrawal("far", PAYEE, 1, 7), Withdrawal("", PAYEE, 1)]
        with self.assertRaises(UnknownOutcome) as caught:
            self.desk.approve("test", asked)
        results = caught.exception.results
        codes = [r.error and r.error.code for r in results]
        self.assertEqual(codes, [None, "unknown_treasury", "invalid_id"])
        self.assertGreater(results[0].status, Status.PENDING)

    def test_a_requester_that_approves_can_ask_for_everyones(self) -> None:
        before, w = self.shop.balance().cursor, self.pending("theirs")
        self.assertNotIn(w.id, [r.id for r in self.desk.requests().items])
        self.assertIn(w.id, [r.id for r in self.desk.requests(requester="*").items])
        for treasury in 0, ALL:
            events = self.desk.events(before, treasury=treasury, requester="*")
            self.assertIn(w.id, (e.request.id for e in events if e.request))
            events.close()

    def test_none_is_signed_for_the_approvers_own_request(self) -> None:
        w = Withdrawal("own", PAYEE, 50_000)
        self.desk.withdraw([w], Status.PENDING)
        with mock.patch.object(self.desk._requester, "batch", side_effect=AssertionError):
            (r,) = self.desk.approve("desk", [w])
        self.assertEqual(getattr(r.error, "code", ""), "forbidden")

    def test_none_leaves_after_its_timeout(self) -> None:
        w, held = self.pending("late"), []

        async def connect_slowly(transport: Transport, s: Signer, m: Message) -> Any:
            if m.path.startswith("withdrawals"):
                held.append(m)
                await asyncio.sleep(60)
            return await call(transport, s, m)

        with mock.patch.object(Transport, "call", connect_slowly):
            self.assertRaises(UnknownOutcome, self.desk.approve, "test", [w], 1)
            self.assertRaises(UnknownOutcome, self.shop.cancel, [w.id], 0.5)
        self.assertEqual({m.withdrawn() for m in held}, {True})

    def test_the_approvers_own_receipt_is_no_answer(self) -> None:
        w = self.pending("same")
        self.desk.cancel([w.id])
        own = self.desk._requester.read("status?receipts=true", b'{"ids":["same"]}')
        liars: list[Signer] = []

        async def swap(transport: Transport, s: Signer, m: Message) -> Any:
            if m.path.startswith("withdrawals"):
                liars.append(s)
                m = own if s == liars[0] else m
            return await call(transport, s, m)

        with mock.patch.object(Transport, "call", swap):
            [r] = self.desk.approve("test", [w])
        self.assertEqual((r.requester, r.error), ("test", None))
