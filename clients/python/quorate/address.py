"""Addresses and their scripts."""

import base58
import bech32m  # type: ignore[import-untyped]

_MAX_ADDRESS = 90

# What comes before and after the hash in a script, by the version byte on the main network and off.
_KEY_HASH, _SCRIPT_HASH = (b"\x76\xa9\x14", b"\x88\xac"), (b"\xa9\x14", b"\x87")
_MAIN, _TEST = {0x00: _KEY_HASH, 0x05: _SCRIPT_HASH}, {0x6F: _KEY_HASH, 0xC4: _SCRIPT_HASH}


def spell(address: str) -> str:
    """Returns an address as signers write it: bech32 in lower case."""
    return address.lower() if address.startswith(("BC1", "TB1", "BCRT1")) else address


def script_of(address: str, treasury: str) -> bytes:
    """Returns the script of an address on the treasury's network.

    Raises ValueError unless it is spelt as signers do, so no two addresses give the same script.
    """
    prefix = treasury.rpartition("1")[0]
    if len(address) > _MAX_ADDRESS:
        raise ValueError("the address is too long")
    if address.startswith(prefix + "1"):
        version, program = bech32m.decode(prefix, address)
        return bytes([version and 0x50 + version, len(program), *program])
    data = base58.b58decode_check(address)
    ends = (_MAIN if prefix == "bc" else _TEST).get(data[0]) if len(data) == 21 else None
    if not ends or base58.b58encode_check(data).decode() != address:
        raise ValueError("the address is not one of this network's")
    return ends[0] + data[1:] + ends[1]
