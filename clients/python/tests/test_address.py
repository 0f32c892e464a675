"""Bech32, against the library that holds the reference code."""

import random
import unittest

import bech32m  # type: ignore[import-untyped]
from bech32m.codecs import CHARSET, Encoding, bech32_encode  # type: ignore[import-untyped]

from quorate.address import script_of


def reference(address: str) -> bytes | None:
    try:
        version, program = bech32m.decode("bcrt", address)
    except (ValueError, IndexError):
        return None
    return bytes([version and 0x50 + version, len(program), *program])


class AddressTest(unittest.TestCase):
    def test_it_takes_what_the_reference_takes(self) -> None:
        rng, taken = random.Random(1), 0
        for version in range(32):
            for length in range(72):
                for encoding in Encoding:
                    values = [version, *rng.choices(range(32), k=length), rng.choice([0, 16, 1])]
                    sound = bech32_encode("bcrt", bytes(values), encoding)
                    at = rng.randrange(5, len(sound))
                    changed = sound[:at] + rng.choice(CHARSET + "1bQ _é") + sound[at + 1 :]
                    for address in sound, changed, sound[:at], sound + "\n":
                        if want := reference(address):
                            self.assertEqual(script_of(address, "bcrt1q"), want)
                            taken += 1
                        else:
                            self.assertRaises(ValueError, script_of, address, "bcrt1q")
        self.assertGreater(taken, 300)
