"""The mark of an expected failure."""

import unittest

from known_bug import known_bug


class KnownBugTest(unittest.TestCase):
    def test_only_the_stated_failure_is_excused(self) -> None:
        with self.assertRaises(unittest.SkipTest):
            known_bug("twice")(lambda case: case.fail("paid twice"))(self)
        with self.assertRaisesRegex(AssertionError, "lost"):
            known_bug("twice")(lambda case: case.fail("lost"))(self)
        with self.assertRaisesRegex(AssertionError, "no longer fails"):
            known_bug("twice")(lambda case: None)(self)
