"""Marks a test as expected to fail, because it shows a bug that is still open."""

import functools
import re
import unittest
from collections.abc import Callable
from typing import TypeVar

Case = TypeVar("Case", bound=unittest.TestCase)


def known_bug(reason: str) -> Callable[[Callable[[Case], None]], Callable[[Case], None]]:
    """The test is skipped if it raises something that matches `reason`, and fails otherwise."""

    def mark(test: Callable[[Case], None]) -> Callable[[Case], None]:
        @functools.wraps(test)
        def run(case: Case) -> None:
            try:
                test(case)
            except Exception as e:
                if not re.search(reason, str(e)):
                    raise
                case.skipTest(f"failed as expected: {reason}")
            case.fail("it no longer fails: remove its mark, and its known issue from the README")

        return run

    return mark
