"""Answers that take both a liar and a caller's bad input."""

import unittest
from typing import Any
from unittest import mock

from cluster import PAYEE

from quorate import Withdrawal
from quorate.testimony import Testimony

RECEIVED = {"id": "x", "status": "received", "address": PAYEE, "amount": 50_000, "number": 1}


class TestimonyTest(unittest.TestCase):
    def test_a_claim_to_have_received_a_bad_address_is_only_one_word(self) -> None:
        address: Any = None
        answer = {"results": [{**RECEIVED, "requester": "test"}]}
        t = Testimony.of_submission(answer, [Withdrawal("x", address, 50_000)], b"", mock.Mock())
        self.assertFalse(t.results[0].receipt)
