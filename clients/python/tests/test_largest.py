"""Whatever the signers accept, the client can read. The Go package test/largest makes the cases."""

import asyncio
import gzip
import json
import tomllib
import unittest
from collections.abc import AsyncIterator
from dataclasses import asdict
from datetime import datetime
from pathlib import Path
from typing import Any
from unittest import mock

from cluster import ClusterCase

from quorate import Result, Signer, records
from quorate.charter import charter_of
from quorate.model import format_time
from quorate.records import Event
from quorate.transport import MAX_VALUES, Message, Transport, _check_size, _decode

CASES = json.loads(gzip.decompress(Path(__file__).with_name("largest.json.gz").read_bytes()))

#: What the client leaves out of a result: it explains errors itself, and `adopted` is for audits.
LEFT_OUT = {"error", "adopted"}
EVENTS = CASES["events"]


def received(answer: Any) -> Any:
    text = bytearray(json.dumps(answer, separators=(",", ":")).encode())
    _check_size(text)
    return _decode(text)


def plain(record: Any) -> dict[str, Any]:
    if isinstance(record, Result):
        return record.to_json()
    return {k: format_time(v) if isinstance(v, datetime) else v for k, v in asdict(record).items()}


def with_reasons(result: Any, text: str) -> Any:
    reasons = [{**no, "reason": text * len(no["reason"])} for no in result["rejections"]]
    return {**result, "rejections": reasons}


class LargestTest(ClusterCase):
    def assert_kept(self, sent: dict[str, Any], record: Any) -> None:
        kept = plain(record)
        for name in sent.keys() - LEFT_OUT:
            self.assertEqual(kept.get(name), sent[name], name)

    def answer(self, path: str, answer: Any) -> None:
        real, decoded = Transport.call, received(answer)

        async def call(transport: Transport, signer: Signer, m: Message) -> Any:
            return decoded if m.path.startswith(path) else await real(transport, signer, m)

        self.enterContext(mock.patch.object(Transport, "call", call))

    def test_events_keep_every_field(self) -> None:
        async def lines(*_: object) -> AsyncIterator[Any]:
            for line in EVENTS:
                yield received(line)
            await asyncio.Event().wait()

        self.enterContext(mock.patch.object(Transport, "lines", lines))
        events = (e for e in self.client().events(0, 60) if not e.empty)
        for line, event in zip(EVENTS, events, strict=False):
            self.assertEqual(event.cursor, line["sequence"])
            for kind in line.keys() - {"sequence"}:
                self.assert_kept(line[kind], getattr(event, kind))

    def test_records_keep_every_field(self) -> None:
        for name, sent in CASES["records"].items():
            self.assert_kept(sent, getattr(records, name).from_json(sent))

    def test_a_page_of_rejections(self) -> None:
        for text in '"', ",", "[":
            rejected = with_reasons(EVENTS[0]["request"], text) | {"treasury": 0}
            results = [{**rejected, "number": n + 1} for n in range(CASES["page"])]
            self.answer("withdrawals", {"results": results, "next": len(results), "more": False})
            page = self.client().requests(limit=len(results))
            self.assertEqual(len(page.items), len(results))
            self.assert_kept({**results[-1], "treasury": None}, page.items[-1])


class WithoutClusterTest(unittest.TestCase):
    def test_charters_have_the_programs_fingerprints(self) -> None:
        self.assertTrue(CASES["charters"])
        for fingerprint, text in CASES["charters"].items():
            self.assertEqual(charter_of(tomllib.loads(text)).fingerprint.hex(), fingerprint)

    def test_the_largest_rules_pass(self) -> None:
        quotes = CASES["cancel"]
        commas = json.loads(json.dumps(quotes).replace('\\"', ","))
        for cancel in quotes, commas:
            rules = {"pending_decisions": [cancel] * CASES["cancels"]}
            self.assertTrue(received(rules) == rules)

    def test_too_many_values_do_not(self) -> None:
        for value in 0, "\\", '"', [0]:
            with self.assertRaisesRegex(ValueError, "too many values"):
                received([value] * (MAX_VALUES + 2))

    def test_one_signer_can_change_no_field_of_an_event(self) -> None:
        for line in EVENTS:
            [kind] = line.keys() - {"sequence"}
            truth, sent = Event.from_signer(line, 0), line[kind]
            self.assertTrue(truth.same(Event.from_signer(line, 0)))
            lies = [{**sent, "undated": True}] if kind == "request" else []
            lies += [with_reasons(sent, "x")] if "rejections" in sent else []
            lies += [
                {k: v for k, v in sent.items() if k != name} for name in sent.keys() - LEFT_OUT
            ]
            for lie in lies:
                try:
                    told = Event.from_signer({**line, kind: lie}, 0)
                except ValueError:
                    continue
                self.assertFalse(truth.same(told), sent.keys() ^ lie.keys())
