"""The five ways to make a call. Each takes a job, and yields numbers of rows as they come."""

import dataclasses
import http.client
import json
import ssl
import subprocess
import time
from collections.abc import Generator
from datetime import datetime
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

import quorate

Rows = Generator[int, None, None]
#: The calls that come in pages, and the field that has the rows.
PAGED = {"withdrawals": "results", "deposits": "deposits", "statement": "rows"}


@dataclasses.dataclass(frozen=True)
class Job:
    call: str  # as the API's path, if it has one of its own
    rows: int = 1000  # at most
    status: str | None = None
    since: str | None = None
    newest: bool = False
    ids: tuple[str, ...] = ("",)
    amount: int = 10_000
    payee: str = "bcrt1qqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqdku202"
    requester: str = "test"
    treasury: int = 0
    until: int = 0  # the cursor at which events end
    seconds: float = 60


class Cluster:
    def __init__(self, program: str, folder: Path) -> None:
        self.program, self.folder, self.charter = program, folder, folder / "charters/t0.toml"
        shown = subprocess.check_output([program, "charter", "show", self.charter], text=True)
        self.fingerprint, self.address = (line.split()[1] for line in shown.splitlines()[:2])

    def command(self, treasury: int | str, *words: Any) -> list[str]:
        where = ["--dir", self.folder, "--treasury", f"t0.{treasury}"]
        return [str(word) for word in (self.program, *words, *where)]

    def client(self, key: str) -> quorate.Client:
        directory, secret = self.folder / "directory.toml", quorate.load_key(self.folder / key)
        return quorate.Client.from_directory(directory, self.address, secret)


class Http:
    """What the API and the gateway share."""

    connection: http.client.HTTPConnection

    def send(self, j: Job, path: str, body: bytes | None) -> None:
        raise NotImplementedError

    def ask(self, j: Job, path: str, body: Any = None, **query: Any) -> http.client.HTTPResponse:
        path += "?" + urlencode({k: v for k, v in query.items() if v is not None})
        self.send(j, path, body and json.dumps(body).encode())
        answer = self.connection.getresponse()
        if answer.status != 200:
            raise RuntimeError(answer.read().decode())
        return answer

    def submit(self, j: Job, item: dict[str, Any], **query: Any) -> int:
        body = {"withdrawals": [{"id": j.ids[0], **item}]}
        (result,) = json.load(self.ask(j, "withdrawals", body, **query))["results"]
        if result.get("error", {}).get("code") not in (None, "cancelled"):
            raise RuntimeError(result)
        return 1

    def __call__(self, j: Job) -> Rows:
        outlay = {"address": j.payee, "amount": j.amount}
        if j.call in PAGED:
            yield from self.pages(j)
        elif j.call == "events":
            yield from self.events(j)
        elif j.call == "withdraw":
            yield self.submit(j, outlay, wait="confirmed")
        elif j.call in ("status", "cancel"):
            yield len(json.load(self.ask(j, j.call, {"ids": j.ids}))["results"])
        elif j.call == "estimate":
            yield len(json.load(self.ask(j, j.call, {"withdrawals": [outlay]}))["estimates"])
        elif j.call == "addresses":
            yield len(json.load(self.ask(j, j.call, index=1, count=j.rows))["addresses"])
        else:
            yield bool(json.load(self.ask(j, j.call)))

    def pages(self, j: Job) -> Rows:
        query = {"from" if j.call == "statement" else "since": j.since, "limit": 1000}
        query.update(order="newest" if j.newest else None, status=j.status)
        page: dict[str, Any] = {"more": True}
        while page["more"]:
            query.update(after=page.get("next"), until=page.get("until"))
            page = json.load(self.ask(j, j.call, None, **query))
            yield len(page[PAGED[j.call]] or ())

    def events(self, j: Job) -> Rows:
        deposits = "false" if j.status else "true"
        try:
            for line in self.ask(j, "events", after=0, status=j.status, deposits=deposits):
                event = json.loads(line)
                if "error" in event:
                    raise RuntimeError(event)
                yield "request" in event or "deposit" in event
                if event.get("cursor", 0) >= j.until:
                    return
        finally:
            self.connection.close()


class Api(Http):
    """One signer, whose answers and certificate go unchecked."""

    lacks = ("addresses",)

    def __init__(self, c: Cluster, url: str) -> None:
        self.c, tls = c, ssl.create_default_context()
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        self.connection = http.client.HTTPSConnection(urlsplit(url).netloc, context=tls)
        self.keys = [quorate.load_key(c.folder / f) for f in ("requester.pem", "approver.pem")]

    def send(self, j: Job, path: str, body: bytes | None) -> None:
        key, group = self.keys[j.call == "approve"], f"{self.c.address}/{self.c.fingerprint}"
        public, expires = (
            key.public_key().public_bytes_raw().hex(),
            int(time.time()) // 60 * 60 + 600,
        )
        if body and path.startswith("withdrawals"):
            group += f"/{j.treasury}" if j.treasury else ""
            signature = key.sign(f"quorate withdrawals v1\n{group}\n".encode() + body).hex()
            headers = {"Quorate-Key": public, "Quorate-Signature": signature}
        else:
            signature = key.sign(f"quorate read v1\n{group}/all\n{expires}".encode()).hex()
            headers = {"Authorization": f"Bearer {public}.{expires}.{signature}"}
        place = self.c.address + (f".{j.treasury}" if j.treasury else "")
        method = "POST" if body else "GET"
        self.connection.request(method, f"/v1/treasuries/{place}/{path}", body, headers)

    def __call__(self, j: Job) -> Rows:
        if j.call == "cancel":
            yield self.submit(j, {"cancel": True})
        elif j.call == "approve":
            yield self.submit(j, {"address": j.payee, "amount": j.amount, "approve": j.requester})
        else:
            yield from super().__call__(j)


class Gateway(Http):
    lacks = ("approve",)

    def __init__(self, address: str, token: str) -> None:
        self.connection, self.token = http.client.HTTPConnection(address), token

    def send(self, j: Job, path: str, body: bytes | None) -> None:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        method = "POST" if body else "GET"
        self.connection.request(method, f"/v1/treasuries/{j.treasury}/{path}", body, headers)


class Go:
    """Hands jobs to main.go."""

    lacks = ()

    def __init__(self, process: Any) -> None:
        self.process = process

    def __call__(self, j: Job) -> Rows:
        print(json.dumps(dataclasses.asdict(j)), file=self.process.stdin, flush=True)
        yield int(self.process.stdout.readline())


class Python:
    lacks = ("health",)

    def __init__(self, c: Cluster) -> None:
        self.c, self.client, self.approver = c, c.client("requester.pem"), c.client("approver.pem")

    def __call__(self, j: Job) -> Rows:
        c, n = self.client, j.treasury
        w = [quorate.Withdrawal(j.ids[0], j.payee, j.amount, n)]
        single: dict[str, Any] = {
            "withdraw": lambda: c.withdraw(w),
            "cancel": lambda: c.cancel(j.ids, treasury=n),
            "approve": lambda: self.approver.approve(j.requester, w),
            "estimate": lambda: c.estimate(w),
            "status": lambda: c.status(j.ids, j.seconds, treasury=n),
            "balance": lambda: [c.balance(treasury=n)],
            "rules": lambda: [c.rules(treasury=n)],
            "rules/history": lambda: [c.rules_history(treasury=n)],
        }
        if j.call in single:
            yield len(single[j.call]())
        elif j.call == "addresses":
            addresses = quorate.Addresses(self.c.charter, self.c.fingerprint)
            yield len([addresses.address(1 + i, wallet=0, treasury=n) for i in range(j.rows)])
        else:
            yield from self.events(j) if j.call == "events" else self.pages(j)

    def events(self, j: Job) -> Rows:
        statuses = [quorate.Status[j.status.upper()]] if j.status else None
        for e in self.client.events(
            0, treasury=j.treasury, statuses=statuses, deposits=not statuses
        ):
            yield not e.empty
            if e.cursor >= j.until:
                return

    def pages(self, j: Job) -> Rows:
        c, n, after, until, more = self.client, j.treasury, 0, 0, True
        since = datetime.fromisoformat(j.since) if j.since else None
        status = quorate.Status[j.status.upper()] if j.status else None
        while more:
            page: Any
            if j.call == "statement":
                page = c.statement(since, after=after, until=until, treasury=n)
                until = page.until
            elif j.call == "deposits":
                page = c.deposits(after, 1000, treasury=n)
            else:
                page = c.requests(
                    after, 1000, treasury=n, status=status, since=since, newest=j.newest
                )
            after, more = page.next, page.more
            yield len(page.rows if j.call == "statement" else page.items)


class CommandLine:
    lacks = ()

    def __init__(self, c: Cluster) -> None:
        self.c = c

    def words(self, j: Job) -> list[Any]:
        outlay = ["--to", j.payee, "--amount", j.amount]
        words: dict[str, list[Any]] = {
            "withdraw": ["withdraw", "--id", j.ids[0], "--wait", *outlay],
            "approve": ["approve", j.ids[0], "--key", self.c.folder / "approver.pem", *outlay],
            "cancel": ["cancel", *j.ids],
            "status": ["status", *j.ids],
            "estimate": ["estimate", *outlay],
            "rules": ["rules", "show"],
            "addresses": ["address", 1, "--count", j.rows],
            "withdrawals": ["list", "--limit", j.rows, f"--newest={j.newest}"],
            "events": ["events", "--after", 0, "--follow=false", f"--deposits={not j.status}"],
        }
        chosen = words.get(j.call, j.call.split("/")) + (["--status", j.status] if j.status else [])
        return chosen + (
            ["--from" if j.call == "statement" else "--since", j.since] if j.since else []
        )

    def __call__(self, j: Job) -> Rows:
        command, pipe = self.c.command(j.treasury, *self.words(j)), subprocess.PIPE
        with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as p:
            assert p.stdout and p.stderr
            try:
                if j.call in (*PAGED, "events", "status", "addresses"):
                    for line in p.stdout:
                        yield (
                            not line.startswith(("confirmed_at,", ",", "cursor"))
                            and ",opening," not in line
                        )
                else:
                    yield bool(p.stdout.read())
                if p.wait():
                    raise RuntimeError(p.stderr.read())
            finally:
                p.kill()
