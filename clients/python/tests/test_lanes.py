"""Few treasuries have lanes of their own, however many are busy."""

import unittest
from unittest import mock

from cluster import PAYEE

from quorate import Status, Withdrawal
from quorate.batcher import _MAX_ITEMS, _MAX_LANES, Batcher
from quorate.call import Call


class LanesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(mock.patch("quorate.batcher.Follower"))
        self.enterContext(mock.patch.object(Batcher, "_wake"))
        self.batcher = Batcher(mock.Mock(), mock.MagicMock(), mock.Mock())

    def call(self, treasury: int) -> Call:
        asked = [Withdrawal("a", PAYEE, 50_000, treasury)]
        return Call(asked, Status.RECEIVED, 60, mock.Mock(), None)

    def flood(self, treasury: int) -> Call:
        call = self.call(treasury)
        self.batcher._book.pending_in[treasury] = _MAX_ITEMS
        self.batcher._enqueue(call, 0, call.items)
        return call

    def test_further_busy_treasuries_join_the_backlog(self) -> None:
        batcher = self.batcher
        calls = [self.flood(treasury) for treasury in range(3 * _MAX_LANES)]
        self.assertEqual(len(batcher._own), _MAX_LANES)
        self.assertEqual(list(batcher._backlog.queue), calls[_MAX_LANES:])
        self.assertIs(batcher._lane(self.call(1000)), batcher._shared)

    def test_a_quiet_treasury_stays_ahead_while_the_group_returns(self) -> None:
        batcher, back = self.batcher, 10.0
        batcher._treasuries = {0, 1}
        for treasury in range(1, 2 * _MAX_ITEMS):
            old = self.call(treasury)
            batcher._enqueue(old, back - 5, old.items)
        quiet = [self.call(0), self.call(0)]
        for i, call in enumerate(quiet):
            batcher._enqueue(call, back + i, call.items)
        batcher._thin(back + 1.4)
        self.assertEqual(list(batcher._shared.queue)[-2:], quiet)
        self.assertEqual(len(batcher._shared.queue), _MAX_ITEMS // 2)

    def test_a_queue_of_quiet_treasuries_is_not_searched_at_every_dispatch(self) -> None:
        batcher = self.batcher
        batcher._treasuries = {0, 1}
        for treasury in range(2 * _MAX_ITEMS):
            call = self.call(treasury)
            batcher._enqueue(call, 0, call.items)
        for now, left in (2.9, 2 * _MAX_ITEMS), (3.0, 2 * _MAX_ITEMS), (3.2, _MAX_ITEMS // 2):
            batcher._thin(now)
            self.assertEqual(len(batcher._shared.queue), left)

    def test_a_lane_that_only_awaits_confirmations_is_given_to_another(self) -> None:
        batcher = self.batcher
        calls = [self.flood(treasury) for treasury in range(_MAX_LANES)]
        for sent in calls[:2]:
            batcher._dequeue(sent)
        batcher._own[0].room -= 1  # its batch is not acknowledged yet
        self.flood(100)
        self.assertEqual(set(batcher._own), {0, *range(2, _MAX_LANES), 100})

    def test_an_evicted_treasury_that_gets_no_lane_ends_in_the_backlog(self) -> None:
        batcher = self.batcher
        for treasury in range(_MAX_LANES):
            self.flood(treasury)
        fresh, behind = self.call(100), self.call(101)
        self.assertTrue(batcher._evict(batcher._shared, fresh.items, {}))
        self.assertFalse(batcher._evict(batcher._backlog, behind.items, {}))
        self.assertEqual(list(batcher._backlog.queue), [fresh])
        self.assertEqual(len(batcher._own), _MAX_LANES)
