"""Pays each line of its input, and prints each confirmed event. Usage: FOLDER TREASURY"""

import os
import sys
import threading

from quorate import Client, Status, Withdrawal, load_key


def follow(client: Client) -> None:
    try:
        for event in client.events(0, statuses=[Status.CONFIRMED], deposits=False):
            if event.request:
                os.write(1, f"event {event.request.id}\n".encode())
    except Exception as e:
        print(f"the events ended: {e!r}", file=sys.stderr, flush=True)
        os._exit(1)


def main(folder: str, treasury: str) -> None:
    key, ids = load_key(f"{folder}/requester.pem"), []
    client = Client.from_directory(f"{folder}/directory.toml", treasury, key)
    threading.Thread(target=follow, args=[client], daemon=True).start()
    for id, address, amount in map(str.split, sys.stdin):
        [result] = client.withdraw([Withdrawal(id, address, int(amount))])
        os.write(1, f"{result.status.name.lower()} {id}\n".encode())
        ids.append(id)
    for result in client.status([ids[0], ids[-1]]):
        client.verifier.check(result)
    os._exit(0)


main(*sys.argv[1:])
