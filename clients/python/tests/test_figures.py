"""A fee or a time is absent only if enough signers say so."""

import asyncio
import unittest
from dataclasses import replace
from datetime import UTC, datetime
from unittest.mock import AsyncMock, Mock, patch

from quorate import Result, Status
from quorate.ballot import itemized_result
from quorate.judge import Judge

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

    def test_a_proved_status_gets_its_reason_to_wait_from_the_second_read(self) -> None:
        proved = Result("a", Status.PENDING, receipt="proof")
        later = [Result("a", status, waiting="why") for status in (Status.PENDING, Status.RECEIVED)]
        group = Mock(vouchers=3)
        group.requester.verifier.quorum, group.requester.verifier.committee.identities = 5, range(7)
        judge = Judge(group)
        with patch.object(judge, "_itemize", AsyncMock(return_value=later)):
            got = asyncio.run(judge.itemized([proved, proved]))
        self.assertEqual([r.waiting for r in got], ["why", ""])
