"""Addresses and their scripts."""

import functools
import operator
import re

import base58

_MAX_ADDRESS = 90
_REMEMBERED = 1 << 15

# What comes before and after the hash in a script, by the version byte on the main network and off.
_KEY_HASH, _SCRIPT_HASH = (b"\x76\xa9\x14", b"\x88\xac"), (b"\xa9\x14", b"\x87")
_MAIN, _TEST = {0x00: _KEY_HASH, 0x05: _SCRIPT_HASH}, {0x6F: _KEY_HASH, 0xC4: _SCRIPT_HASH}

# From BIP 173 and BIP 350. The library for them takes ten times as long, which was half of a
# withdrawal's cost (journal/python-client.md). The tests compare the two.
_ALPHABET = b"qpzry9x8gf2tvdw0s3jn54khce6mua7l"
_GENERATOR = 0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3
_BECH32, _BECH32M, _CHECKSUM = 1, 0x2BC830A3, 6
_DATA = re.compile(b"[%s]{11,}" % _ALPHABET)
_VALUES = bytes.maketrans(_ALPHABET, bytes(range(32)))
_DIGITS = bytes.maketrans(_ALPHABET, b"0123456789abcdefghijklmnopqrstuv")
_FEEDBACK = [
    functools.reduce(operator.xor, (g for i, g in enumerate(_GENERATOR) if top >> i & 1), 0)
    for top in range(32)
]


def spell(address: str) -> str:
    """Returns an address as signers write it: bech32 in lower case."""
    return address.lower() if address.startswith(("BC1", "TB1", "BCRT1")) else address


class Scripts(dict[str, bytes]):
    """The scripts of recent addresses: an acknowledgement's is needed again for the confirmation.
    Unlike `lru_cache`, it makes no object for each that the collector counts."""

    def __init__(self, treasury: str) -> None:
        self._treasury = treasury

    def __missing__(self, address: str) -> bytes:
        if len(self) >= _REMEMBERED:
            self.clear()
        script = self[address] = script_of(address, self._treasury)
        return script


def script_of(address: str, treasury: str) -> bytes:
    """Returns the script of an address on the treasury's network.

    Raises ValueError unless it is spelt as signers do, so no two addresses give the same script.
    """
    prefix = treasury.rpartition("1")[0]
    if len(address) > _MAX_ADDRESS:
        raise ValueError("the address is too long")
    if address.startswith(prefix + "1"):
        return _witness_script(prefix, address[len(prefix) + 1 :])
    data = base58.b58decode_check(address)
    ends = (_MAIN if prefix == "bc" else _TEST).get(data[0]) if len(data) == 21 else None
    if not ends or base58.b58encode_check(data).decode() != address:
        raise ValueError("the address is not one of this network's")
    return ends[0] + data[1:] + ends[1]


def p2wsh_address(prefix: str, script_hash: bytes) -> str:
    """Returns the address of the witness script with this hash."""
    values = bytes(1) + _groups(int.from_bytes(script_hash) << 4, 52)
    checksum = _remainder(_expanded(prefix) + values + bytes(_CHECKSUM)) ^ _BECH32
    return prefix + "1" + "".join(chr(_ALPHABET[v]) for v in values + _groups(checksum, _CHECKSUM))


def bech32_bytes(text: str) -> bytes:
    """Returns what a lower-case text that is no address holds, or nothing if it is malformed."""
    prefix, _, data = text.encode().rpartition(b"1")
    if len(text) > _MAX_ADDRESS or not _DATA.fullmatch(data):
        return b""
    if _remainder(_expanded(prefix.decode()) + data.translate(_VALUES)) != _BECH32:
        return b""
    size, padding = divmod(5 * (len(data) - _CHECKSUM), 8)
    return (int(data[:-_CHECKSUM].translate(_DIGITS), 32) >> padding).to_bytes(size)


def _groups(number: int, count: int) -> bytes:
    return bytes(number >> 5 * i & 31 for i in reversed(range(count)))


def _witness_script(prefix: str, text: str) -> bytes:
    data = text.encode()
    if not _DATA.fullmatch(data):
        raise ValueError("the address is not in lower-case bech32")
    values = data.translate(_VALUES)
    version, (size, padding) = values[0], divmod(5 * (len(data) - 1 - _CHECKSUM), 8)
    program, spare = divmod(int(data[1:-_CHECKSUM].translate(_DIGITS), 32), 1 << padding)
    if _remainder(_expanded(prefix) + values) != (_BECH32M if version else _BECH32):
        raise ValueError("the address has a wrong checksum")
    sized = size <= 40 if version else size in (20, 32)
    if version > 16 or not sized or padding > 4 or spare:
        raise ValueError("the address holds no witness program")
    return bytes([version and 0x50 + version, size]) + program.to_bytes(size)


@functools.cache
def _expanded(prefix: str) -> bytes:
    letters = prefix.encode()
    return bytes([1, *(c >> 5 for c in letters), 0, *(c & 31 for c in letters)])


@functools.cache
def _terms() -> list[tuple[int, ...]]:
    """Returns what each value adds to the remainder, by its place from the end."""
    terms = [tuple(range(32))]
    while len(terms) < 2 * _MAX_ADDRESS:
        terms.append(tuple((t & 0x1FFFFFF) << 5 ^ _FEEDBACK[t >> 25] for t in terms[-1]))
    return terms


def _remainder(values: bytes) -> int:
    """It is linear, so the loop can be C's."""
    remainder: int = functools.reduce(operator.xor, map(operator.getitem, _terms(), values[::-1]))
    return remainder
