#!/usr/bin/env python3
"""A small exchange on SQLite and `quorate gateway`. It needs only Python's standard library.

It may be killed at any moment, because of three rules:

1. A withdrawal is stored, and its customer debited, before it is sent. It is then sent under the
   same id until the group acknowledges it. Only the status `refused` refunds it.
2. A webhook is answered only once its change is committed.
3. A repeated webhook changes nothing: a deposit's key is its coin, and a final status stays.

An id belongs to one requester, and another may use the same. So it heeds only its own name's.
"""

import argparse
import base64
import hmac
import http.client
import json
import sqlite3
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

Json = dict[str, Any]

SCHEMA = """
CREATE TABLE IF NOT EXISTS customers (
    address_index INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT NOT NULL UNIQUE, address TEXT UNIQUE
);
-- A customer's addresses in the group's earlier wallets. A payment to one is still theirs.
CREATE TABLE IF NOT EXISTS earlier_addresses (address TEXT PRIMARY KEY, name TEXT NOT NULL);
CREATE VIEW IF NOT EXISTS owners AS
    SELECT address, name FROM customers UNION ALL SELECT address, name FROM earlier_addresses;
CREATE TABLE IF NOT EXISTS deposits (
    txid TEXT, vout INTEGER, amount INTEGER NOT NULL,
    customer TEXT,  -- NULL for the exchange's own money
    PRIMARY KEY (txid, vout)
);
CREATE TABLE IF NOT EXISTS withdrawals (
    id TEXT PRIMARY KEY, customer TEXT NOT NULL, address TEXT NOT NULL,
    amount INTEGER NOT NULL CHECK (amount > 0),
    status TEXT NOT NULL DEFAULT 'unsent', txid TEXT, problem TEXT
);
CREATE INDEX IF NOT EXISTS unsent ON withdrawals (status) WHERE status = 'unsent';
CREATE INDEX IF NOT EXISTS deposits_of ON deposits (customer);
CREATE INDEX IF NOT EXISTS withdrawals_of ON withdrawals (customer);
CREATE VIEW IF NOT EXISTS balances AS SELECT name,
    (SELECT coalesce(sum(amount), 0) FROM deposits WHERE customer = name) -
    (SELECT coalesce(sum(amount), 0) FROM withdrawals WHERE customer = name AND status != 'refused')
    AS balance FROM customers;
"""

BATCH = 250  # withdrawals; so many fit in a call, even if JSON escapes every character
MAX_WEBHOOK = 2 << 20  # bytes, which is enough for a full batch
MAX_WEBHOOK_AGE = 300  # seconds


class Problem(Exception):
    """Something to tell the user."""


class BackEnd:
    def __init__(self, database: Path, gateway: str, state: Path) -> None:
        self.database, self.gateway, self.state = database, gateway, state
        self.requester = ""  # the name of the gateway's key, once a status has shown it
        with closing(sqlite3.connect(database, timeout=60)) as db:
            db.executescript(SCHEMA)

    @contextmanager
    def transaction(self) -> Iterator[sqlite3.Connection]:
        """Commits to disk at its end. It takes the write lock first, so what it reads holds."""
        with closing(sqlite3.connect(self.database, timeout=60)) as db, db:
            db.execute("PRAGMA synchronous = EXTRA")
            db.execute("BEGIN IMMEDIATE")
            yield db

    def call(self, path: str, body: Json | None = None) -> Json:
        try:
            headers = {"Authorization": "Bearer " + (self.state / "token").read_text().strip()}
            with closing(http.client.HTTPConnection(self.gateway, timeout=60)) as connection:
                method, text = ("POST", json.dumps(body)) if body else ("GET", None)
                connection.request(method, "/v1/" + path, text, headers)
                answer: Json = json.load(connection.getresponse())
        except (OSError, http.client.HTTPException, ValueError) as e:
            raise Problem(f"no answer from the gateway: {e}") from e
        if "error" in answer:
            raise Problem(answer["error"]["message"])
        return answer

    def pages(self, path: str, field: str) -> Iterator[Json]:
        page: Json = {"next": 0, "more": True}
        while page["more"]:
            page = self.call(f"{path}?limit=1000&after={page['next']}")
            yield from page[field]

    def address(self, name: str) -> str:
        """Returns a customer's deposit address, which is stored before anybody sees it. The gateway
        is asked each time, since the group may have changed its wallet."""
        find = "SELECT address_index, address FROM customers WHERE name = ?"
        with self.transaction() as db:
            if not db.execute(find, (name,)).fetchone():
                db.execute("INSERT INTO customers (name) VALUES (?)", (name,))
            index, _ = db.execute(find, (name,)).fetchone()
        address = self.call(f"addresses?index={index}")["addresses"][0]["address"]
        with self.transaction() as db:
            _, stored = db.execute(find, (name,)).fetchone()
            if stored and stored != address:
                db.execute("INSERT OR IGNORE INTO earlier_addresses VALUES (?, ?)", (stored, name))
            db.execute("UPDATE customers SET address = ? WHERE name = ?", (address, name))
        return str(address)

    def withdraw(self, name: str, id: str, address: str, amount: int) -> None:
        """Debits a customer. `serve` sends the withdrawal."""
        if not (0 < len(id) <= 128 and id.isascii() and id.isprintable()):
            raise Problem("an id is 1 to 128 printable ASCII characters")
        if not (len(address) <= 90 and address.isascii()):  # or its whole batch could be too large
            raise Problem("an address is at most 90 ASCII characters")
        asked = name, address, amount
        with self.transaction() as db:
            find = "SELECT customer, address, amount FROM withdrawals WHERE id = ?"
            if earlier := db.execute(find, (id,)).fetchone():
                if earlier != asked:
                    raise Problem(f"the id {id!r} belongs to another withdrawal")
                return
            funds = db.execute("SELECT balance FROM balances WHERE name = ?", (name,)).fetchone()
            if not funds or not 0 < amount <= funds[0]:
                raise Problem(f"{name!r} can't withdraw {amount} satoshis")
            add = "INSERT INTO withdrawals (id, customer, address, amount) VALUES (?, ?, ?, ?)"
            db.execute(add, (id, *asked))

    def send_unsent(self) -> None:
        with self.transaction() as db:
            find = "SELECT id, address, amount FROM withdrawals WHERE status = 'unsent'"
            unsent = [{"id": id, "address": to, "amount": n} for id, to, n in db.execute(find)]
        for start in range(0, len(unsent), BATCH):
            batch = unsent[start : start + BATCH]
            answer = self.call("withdrawals?timeout_ms=5000", {"withdrawals": batch})
            with self.transaction() as db:
                for asked, result in zip(batch, answer["results"], strict=True):
                    record_result(db, asked["id"], result)

    def is_signed(self, id: str, timestamp: str, signatures: str, body: bytes) -> bool:
        """Checks a webhook, as any library for Standard Webhooks would."""
        if not timestamp.isdecimal() or abs(int(time.time()) - int(timestamp)) > MAX_WEBHOOK_AGE:
            return False
        secret = (self.state / "webhook-secret").read_text().split()[0].removeprefix("whsec_")
        mac = hmac.digest(base64.b64decode(secret), f"{id}.{timestamp}.".encode() + body, "sha256")
        expected = b"v1," + base64.b64encode(mac)
        return any(hmac.compare_digest(s, expected) for s in signatures.encode().split())

    def take(self, webhook: Json) -> None:
        events = webhook["data"] if webhook["type"] == "batch" else [webhook]
        ours = [
            e for e in events if not e["type"].startswith("withdrawal.") or self.is_ours(e["data"])
        ]
        with self.transaction() as db:
            for event in ours:
                record_event(db, event)

    def is_ours(self, result: Json) -> bool:
        name = self.requester
        if not name:
            own = self.call("status?timeout_ms=5000", {"ids": [result["id"]]})["results"][0]
            name = self.requester = own.get("requester", "")
        return bool(name == result["requester"])

    def serve(self, port: int) -> None:
        back_end = self

        class Webhooks(BaseHTTPRequestHandler):
            timeout = 10

            def do_POST(self) -> None:
                size = self.headers.get("Content-Length", "")
                body = self.rfile.read(min(int(size), MAX_WEBHOOK) if size.isdecimal() else 0)
                id, timestamp, signatures = (
                    self.headers.get(f"webhook-{h}", "") for h in ("id", "timestamp", "signature")
                )
                if not back_end.is_signed(id, timestamp, signatures, body):
                    self.send_error(401)
                    return
                try:
                    back_end.take(json.loads(body))
                except Problem as e:
                    self.send_error(503, explain=str(e))
                    return
                self.send_response(204)
                self.end_headers()

        server = ThreadingHTTPServer(("127.0.0.1", port), Webhooks)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        while True:
            try:
                self.send_unsent()
            except Problem as e:
                print(f"withdrawals will be sent again: {e}", file=sys.stderr)
            time.sleep(0.2)

    def reconcile(self) -> str:
        """Compares these books with the group's, and returns the totals. A payment that is under
        way can show as a difference for a moment."""
        moves = list(self.pages("statement", "rows"))
        theirs: set[tuple[object, ...]] = {
            ("deposit", m["txid"], m["vout"], m["amount"]) for m in moves if m["kind"] == "deposit"
        }
        for r in self.pages("withdrawals", "results"):
            state = r["status"] if r["status"] in ("confirmed", "refused") else "sent"
            txid = r["txid"] if state == "confirmed" else None
            theirs.add((state, r["id"], txid, 0 if state == "refused" else r["amount"]))
        with self.transaction() as db:
            ours = set(db.execute("SELECT 'deposit', txid, vout, amount FROM deposits"))
            owed = "SELECT status, id, txid, amount * (status != 'refused') FROM withdrawals"
            ours.update(db.execute(owed))
        only = {"the group has": theirs - ours, "the database has": ours - theirs}
        if differences := [f"only {who} {row}" for who, rows in only.items() for row in rows]:
            raise Problem("\n".join(sorted(differences)))
        deposited, paid = (
            sum(row[3] for row in ours if row[0] == kind) for kind in ("deposit", "confirmed")
        )
        # A payment to the treasury's own home costs it only the fee, and is no deposit.
        payments = [m for m in moves if m["kind"] == "payment"]
        paid -= sum(m["amount"] for m in payments if "id" in m and m["change"] == -m["fee"])
        # What has left without this back end's asking. Another requester's row shows no id.
        unasked = {
            "paid for others": [m for m in payments if "id" not in m and m["change"] != -m["fee"]],
            "swept": [m for m in moves if m["kind"] == "sweep"],
            "written off": [m for m in moves if m["kind"] == "write_off"],
        }
        gone = {how: sum(m["amount"] for m in rows) for how, rows in unasked.items()}
        opening = self.call("statement?limit=1")["opening"]
        # A return's fee comes out of its frozen deposit, which was never in the balance.
        fees = sum(m["fee"] for m in moves if m["kind"] != "return")
        closing = moves[-1]["balance"] if moves else opening
        sums = f"{opening} at first + {deposited} deposited - {paid} paid - {fees} in fees"
        sums += "".join(f" - {amount} {how}" for how, amount in gone.items() if amount)
        if opening + deposited - paid - fees - sum(gone.values()) != closing:
            raise Problem(f"the treasury holds {closing}, and not {sums}")
        return f"{sums} = {closing}"


def record_event(db: sqlite3.Connection, event: Json) -> None:
    data = event["data"]
    if event["type"] == "deposit.confirmed":
        # A predecessor's sweep moves money that was credited already. One from before release
        # 0.5.0 says `outside`, but pays the group's own address, which is no customer's.
        address = None if data["origin"] == "predecessor" else data["address"]
        db.execute(
            "INSERT OR IGNORE INTO deposits"
            " VALUES (?, ?, ?, (SELECT name FROM owners WHERE address = ?))",
            (data["txid"], data["index"], data["amount"], address),
        )
    elif event["type"].startswith("withdrawal."):
        record_result(db, data["id"], data)


def record_result(db: sqlite3.Connection, id: str, result: Json) -> None:
    """A row goes from `unsent` to `sent`, and on to `confirmed` or `refused`. One that is `stuck`
    needs a person, and stays debited until its id is refused: something may have been paid."""
    status, error = result["status"], result.get("error", {})
    asked = db.execute("SELECT lower(address), amount FROM withdrawals WHERE id = ?", (id,))
    paid_otherwise = "txid" in result and asked.fetchone() != (
        result["address"].lower(),
        result["amount"],
    )
    if paid_otherwise or error.get("code") in ("conflict", "ambiguous"):
        status = "stuck"
    elif status == "unknown":
        status = "stuck" if error["final"] else "unsent"
    elif status not in ("confirmed", "refused"):
        status = "sent"
    db.execute(
        "UPDATE withdrawals SET status = ?1, txid = ?2, problem = ?3"
        " WHERE id = ?4 AND (status IN ('unsent', 'sent') OR status = 'stuck' AND ?1 = 'refused')",
        (status, result["txid"] if status == "confirmed" else None, error.get("message"), id),
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="A small exchange on SQLite and quorate gateway.")
    parser.add_argument("--db", type=Path, default=Path("backend.db"))
    parser.add_argument("--gateway", default="127.0.0.1:7800", help="its --listen")
    parser.add_argument("--state", type=Path, default=Path("dev/gateway"), help="its --state")
    commands = parser.add_subparsers(dest="command", required=True)
    serve = commands.add_parser("serve", help="take webhooks, and send withdrawals")
    serve.add_argument("--port", type=int, default=8000)
    commands.add_parser("address", help="print a customer's address").add_argument("name")
    withdraw = commands.add_parser("withdraw", help="debit a customer, and queue the payment")
    for name in "name", "id", "address":
        withdraw.add_argument(name)
    withdraw.add_argument("amount", type=int, help="in satoshis")
    commands.add_parser("show", help="print the balances and the withdrawals")
    commands.add_parser("reconcile", help="compare the books with the group's")
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    back_end = BackEnd(args.db, args.gateway, args.state)
    match args.command:
        case "serve":
            back_end.serve(args.port)
        case "address":
            print(back_end.address(args.name))
        case "withdraw":
            back_end.withdraw(args.name, args.id, args.address, args.amount)
        case "show":
            with back_end.transaction() as db:
                db.row_factory = sqlite3.Row
                rows = db.execute("SELECT * FROM balances").fetchall()
                rows += db.execute("SELECT * FROM withdrawals")
            for row in rows:
                print(json.dumps(dict(row)))
        case "reconcile":
            print(back_end.reconcile())


if __name__ == "__main__":
    try:
        main()
    except Problem as e:
        sys.exit(str(e))
    except KeyboardInterrupt:
        sys.exit(130)
