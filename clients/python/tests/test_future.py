"""The future that `submit` returns does all that a standard one does."""

import asyncio
import gc
import itertools
import sys
import threading
import unittest
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor, as_completed, wait
from types import FrameType
from typing import Any

from quorate.future import LightFuture


class Futures(unittest.TestCase):
    def test_it_has_every_field_of_a_standard_one(self) -> None:
        self.assertEqual(vars(LightFuture[int]()).keys(), vars(Future[int]()).keys())

    def test_it_is_four_objects_and_leaves_no_cycle(self) -> None:
        gc.collect()
        before = len(gc.get_objects())
        futures: list[Future[int]] = [LightFuture() for _ in range(10_000)]
        self.assertLess(len(gc.get_objects()) - before, 4.5 * len(futures))
        for future in futures:
            self.assertRaises(TimeoutError, future.result, 0)
            future.set_result(1)
        futures.clear()
        self.assertLess(gc.collect(), 5000)

    def test_every_thread_that_waits_is_woken(self) -> None:
        paid, failed, cancelled = (LightFuture[int]() for _ in range(3))
        with ThreadPoolExecutor(9) as pool:
            waits = [
                [pool.submit(f.result, 60) for _ in range(3)] for f in (paid, failed, cancelled)
            ]
            self.assertRaises(TimeoutError, paid.result, 0.05)
            paid.set_result(7)
            failed.set_exception(KeyError())
            self.assertTrue(cancelled.cancel())
            self.assertEqual([w.result(30) for w in waits[0]], [7, 7, 7])
            for same, kind in (waits[1], KeyError), (waits[2], CancelledError):
                for w in same:
                    self.assertIsInstance(w.exception(30), kind)

    def test_the_standard_library_can_wait_for_it(self) -> None:
        first, second, third = (LightFuture[int]() for _ in range(3))
        threading.Timer(0.01, first.set_result, [1]).start()
        self.assertEqual(next(as_completed([second, first], 30)), first)
        threading.Timer(0.01, second.set_result, [2]).start()
        self.assertEqual(wait([first, second], 30).done, {first, second})

        async def wrapped() -> int:
            threading.Timer(0.01, third.set_result, [3]).start()
            return await asyncio.wrap_future(third)

        self.assertEqual(asyncio.run(wrapped()), 3)

    def test_an_interrupt_anywhere_in_a_wait_leaves_no_lock_that_finishing_takes(self) -> None:
        def interrupted_wait(future: Future[int], at: int) -> bool:
            steps = itertools.count()

            def trace(frame: FrameType, event: str, _: object) -> Any:
                # Python handles a signal after a call, but not on the way into a with block.
                last = frame.f_code.co_name == "__enter__" and event == "return"
                if (last or event == "call") and next(steps) == at:
                    raise KeyboardInterrupt
                return trace

            sys.settrace(trace)
            try:
                wait([future], 0.001)
            except KeyboardInterrupt:
                return True
            finally:
                sys.settrace(None)
            return False

        async def finish(future: LightFuture[int]) -> None:
            future.finish(1)

        for at in itertools.count():
            future = LightFuture[int]()
            if not interrupted_wait(future, at):
                break
            thread = threading.Thread(target=asyncio.run, args=[finish(future)], daemon=True)
            thread.start()
            thread.join(10)
            self.assertFalse(thread.is_alive(), f"after an interrupt at step {at}")
        self.assertGreater(at, 5)
