#!/usr/bin/env python3
"""Times each call in each way, on treasuries 0 and 1 of a running test fleet. See ../reads.sh.

A cell is the first run's time, and then the median of the later ones, which may find old records in
memory. It gives both treasuries a policy with a review, and adds a few requests to them.
"""

import argparse
import contextlib
import json
import os
import random
import re
import secrets
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives import serialization as pem
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from quorate import Client, Status, UnknownOutcome, Withdrawal
from ways import Api, Cluster, CommandLine, Gateway, Go, Http, Job, Python

ALL, LARGE = 10**9, 5_000_000
MIDDLE = "the middle of the history"
CASES = {
    "statement, first 1,000": Job("statement"),
    "statement, 1,000 from a time": Job("statement", since=MIDDLE),
    "events, first 1,000": Job("events"),
    "events, 100,000 confirmed": Job("events", 100_000, "confirmed"),
    "events, all refused": Job("events", ALL, "refused"),
    "list, first 1,000": Job("withdrawals"),
    "list, newest 1,000": Job("withdrawals", newest=True),
    "list, 1,000 from a time": Job("withdrawals", since=MIDDLE),
    "list, all refused": Job("withdrawals", ALL, "refused"),
    "list, all pending": Job("withdrawals", ALL, "pending"),
    "deposits, first 1,000": Job("deposits"),
    "rules history": Job("rules/history"),
    "cancel": Job("cancel"),
    "approve": Job("approve", amount=LARGE),
    "estimate": Job("estimate"),
    "status, 1 id": Job("status", 1),
    "status, 1,000 ids of all ages": Job("status"),
    "1,000 addresses": Job("addresses"),
    "withdraw until confirmed": Job("withdraw"),
    "balance": Job("balance"),
    "rules": Job("rules"),
    "health": Job("health"),
}


def add_review(c: Cluster) -> None:
    """Has an approver review large payments, and leaves one pending in each treasury."""
    if (c.folder / "approver.pem").exists():
        return
    key, file = Ed25519PrivateKey.generate(), c.folder / "review.toml"
    review = f"review_above = {LARGE - 1}\napprovals = 1\nexpiry = '720h'\n"
    approver = (
        f"[[approver]]\nname = 'review'\nkey = '{key.public_key().public_bytes_raw().hex()}'\n"
    )
    for n in 0, 1:
        policy = subprocess.check_output(c.command(n, "rules", "show", "--toml"), text=True)
        file.write_text(review + policy + approver)
        for voter in sorted(c.folder.glob("hosts/signer*/t0.key"))[:5]:
            vote = c.command(n, "rules", "propose", file, "--key", voter)
            subprocess.run(vote, check=True, capture_output=True)
        leave_pending(c.client("requester.pem"), n, "left-pending")
    secret = key.private_bytes(pem.Encoding.PEM, pem.PrivateFormat.PKCS8, pem.NoEncryption())
    (c.folder / "approver.pem").touch(0o600)
    (c.folder / "approver.pem").write_bytes(secret)


def leave_pending(client: Client, treasury: int, id: str) -> None:
    (result,) = client.withdraw([Withdrawal(id, Job.payee, LARGE, treasury)], Status.PENDING)
    assert result.status == Status.PENDING, result


def survey(c: Cluster, client: Client, treasury: int) -> tuple[list[str], str]:
    """Returns ids from all over the history, and its middle time. The folder keeps them."""
    file = c.folder / f"survey{treasury}.json"
    if not file.exists():
        last = client.requests(limit=1, newest=True).items[0].number
        places = range(0, last, max(1, last // 1200))
        found = [r for at in places for r in client.requests(at, 1, treasury=treasury).items]
        middle = f"{found[len(found) // 2].received_at:%Y-%m-%dT%H:%M:%SZ}"
        file.write_text(json.dumps([sorted({r.id for r in found if not r.error}), middle]))
    ids, middle = json.loads(file.read_text())
    return ids, middle


def once(way: Any, j: Job) -> tuple[float, int]:
    """Returns the seconds that a job took, and its rows."""
    if isinstance(way, Http):  # a server drops an idle connection
        way.connection.close()
        way.connection.connect()
    began, rows = time.perf_counter(), 0
    with contextlib.closing(way(j)) as parts:
        for part in parts:
            rows += part
            if rows >= j.rows or time.perf_counter() - began > j.seconds:
                break
        return time.perf_counter() - began, min(rows, j.rows)


def cell(client: Client, way: Any, j: Job, ids: list[str]) -> tuple[str, int | None]:
    """Returns the times, and the rows if the job came to its end."""
    if j.call in way.lacks:
        return "", None
    times: list[float] = []
    while len(times) < 4 and sum(times) < 1:
        asked = (
            random.sample(ids, min(j.rows, len(ids)))
            if j.call == "status"
            else ["x" + secrets.token_hex(8)]
        )
        if j.call == "approve":
            leave_pending(client, j.treasury, asked[0])
        try:
            took, rows = once(way, replace(j, ids=tuple(asked)))
        except (RuntimeError, UnknownOutcome) as e:
            print(f"{j.call}: {str(e)[:300]}", file=sys.stderr)
            return "failed", None
        if took > j.seconds:
            return f"over {j.seconds * 1000:,.0f}", None
        times.append(took)
    later = f" / {statistics.median(times[1:]) * 1000:,.0f}" if times[1:] else ""
    return f"{times[0] * 1000:,.0f}{later}", rows


def open_ways(c: Cluster, client: Client, stack: contextlib.ExitStack) -> dict[str, Any]:
    def start(command: list[Any], **options: Any) -> Any:
        p = stack.enter_context(subprocess.Popen(command, text=True, **options))
        stack.callback(p.terminate)
        return p

    state = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    serve = c.command("all", "gateway", "--listen", f"127.0.0.1:{port}", "--state", state)
    gateway = start(serve, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while gateway.poll() is None:
        with contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", port)):
            break
        time.sleep(0.05)
    go = [os.environ["READS"]] if "READS" in os.environ else ["go", "run", "."]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    return {
        "API": Api(c, client.signers[0].url),
        "gateway": Gateway(f"127.0.0.1:{port}", (state / "token").read_text().strip()),
        "Go": Go(start([*go, c.folder], cwd=Path(__file__).parent, **pipes)),
        "Python": Python(c),
        "command": CommandLine(c),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("quorate")
    parser.add_argument("cluster", type=Path)
    parser.add_argument("--cases", default="", help="a pattern for the rows' names")
    parser.add_argument("--ways", default="", help="a pattern for the columns' names")
    parser.add_argument("--seconds", type=float, default=10, help="give up on a cell after these")
    args = parser.parse_args()
    c = Cluster(args.quorate, args.cluster.resolve())
    add_review(c)
    client = c.client("requester.pem")
    with contextlib.ExitStack() as stack:
        ways = {k: w for k, w in open_ways(c, client, stack).items() if re.search(args.ways, k)}
        for way in ways.values():
            once(way, Job("balance"))  # connects
        print("| ms | rows |", " | ".join(ways), "|\n" + "|---" * (2 + len(ways)) + "|")
        for n, kind in enumerate(("busy", "quiet")):
            for name, j in CASES.items():
                if not re.search(args.cases, f"{kind}: {name}"):
                    continue
                (ids, middle), until = survey(c, client, n), client.balance().cursor
                j = replace(
                    j, treasury=n, since=j.since and middle, until=until, seconds=args.seconds
                )
                texts, counts = zip(
                    *(cell(client, way, j, ids) for way in ways.values()), strict=True
                )
                rows = " or ".join(f"{rows:,}" for rows in sorted(set(counts) - {None}))
                print(f"| {kind}: {name} | {rows} |", " | ".join(texts), "|", flush=True)


if __name__ == "__main__":
    main()
