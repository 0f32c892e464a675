"""A fee or a time is absent only if enough signers say so."""

import unittest
from dataclasses import replace
from datetime import UTC, datetime

from quorate import Result, Status
from quorate.ballot import itemized_result

NOW = datetime(2027, 1, 1, tzinfo=UTC)


class FiguresTest(unittest.TestCase):
    def test_signers_that_trail_do_not_help_a_liar_blank_a_time(self) -> None:
        blanked = Result("a", Status.CONFIRMED, txid="t", fee=300, received_at=NOW)
        dated = replace(blanked, confirmed_at=NOW)
        trailing = replace(blanked, status=Status.SUBMITTED)
        self.assertIsNone(itemized_result([blanked, dated, dated, trailing, trailing], 3, 5))
        self.assertEqual(itemized_result([blanked, dated, dated, dated, trailing], 3, 5), dated)

    def test_a_liar_cannot_hide_that_a_time_is_to_come(self) -> None:
        silent = Result("a", Status.CONFIRMED, txid="t", fee=300, received_at=NOW)
        undated = replace(silent, undated=True)
        believed = itemized_result([silent, undated, undated], 3, 5)
        self.assertTrue(believed and Result.from_json(believed.to_json()).undated)
