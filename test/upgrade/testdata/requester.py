"""A user's program on the Python client. Usage: FOLDER TREASURY [ID ADDRESS]..."""

import sys

from quorate import Client, Withdrawal, load_key


def main(folder: str, treasury: str, *pairs: str) -> None:
    ids, addresses = list(pairs[::2]), pairs[1::2]
    key = load_key(f"{folder}/requester.pem")
    with Client.from_directory(f"{folder}/directory.toml", treasury, key) as client:
        sent = client.withdraw([Withdrawal(id, to, 50_000) for id, to in zip(ids, addresses, strict=True)])
        for result in [*sent, *client.status(ids)]:
            print(result.error or result.txid)
        print(client.balance().balance)


main(*sys.argv[1:])
