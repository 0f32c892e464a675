"""A connection can die with no sign, as when a firewall loses its table."""

import asyncio
import socket
import unittest

from quorate import Signer
from quorate.loop import process
from quorate.transport import BROKEN, Message, Transport


class SilenceTest(unittest.TestCase):
    def test_a_silent_stream_ends_so_that_another_is_opened(self) -> None:
        mute = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        signer = Signer(f"http://127.0.0.1:{mute.getsockname()[1]}", bytes(32))
        loop = process.current()

        async def ends() -> bool:
            transport = Transport(loop, "group")
            try:
                await anext(transport.lines(signer, Message("events", {})))
            except BROKEN:
                return True
            finally:
                await transport.close()
            return False

        self.assertTrue(asyncio.run_coroutine_threadsafe(ends(), loop).result(30))
