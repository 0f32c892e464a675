# A converted ledger gave old payments to a retired treasury again

**Found by** our own review of [the conversion](payments-to-unknown-addresses.md).

**How it showed.** A treasury on another node was paid, and left the directory. After the payer's node had converted its folder, one call that named the address made those payments its coins there too.

**Cause.** An old folder doesn't record which payments were delivered, so all went back to the outbox. That is harmless only if each goes where the first one went, and an unlisted address is served by whichever node is asked.

**Fix.** Payments from the history wait in a queue of their own, which is sent only while the directory lists the address. Two kinds need no directory: those that the old outbox still held, and those to an address that has spent on this node.

Moving them to the ordinary queue once the address is listed was rejected on paper. A retired treasury's node may be down, and they would be free to claim as soon as it was dropped again.

**Tests.** `TestAnOldFolderDoesNotRepayATreasuryThatLeftTheDirectory` and `TestAnOldOutboxIsDeliveredWithoutADirectory`.

**Cost.** A lone node gives back what an earlier release dropped for an address that never spent only once it is started with `--directory`. Copies of delivered payments to unlisted addresses stay on disk.
