# A retirement ruled out an ended group by stale files

**Found by** a reviewer of [the earlier fix](a-successor-paid-its-predecessor.md).

**How it showed.** With `--ended`, `treasury retire` and `frozen return` accepted an address in a wallet that the voter's `charter.eras` lacked. With no folder, they accepted any address of that group which the charter doesn't name.

**Cause.** A search that found nothing counted as proof, though nothing showed that it had covered the group.

**Fix.** Each known group must be ruled out in one of three ways. It answers. Or it is an earlier group, the voter's charter bears out that the files have all its wallets, and a search finds nothing. Or the address is found among a running group's. `--ended` now only says not to ask. The search also covers every index that the voter's own group watches.

| option | verdict |
|---|---|
| Once any known group has ended, take only a running group's P2WSH address | On paper. It needs no search, but no salvage's successor could ever return a deposit to a customer's multisig. |
| Have the payee reveal its script | On paper. It settles every case but a plain multisig, and few customers could supply one. |

**Cost.** If an earlier group's files are lost, or another known group has ended, a P2WSH address outside the running groups is refused. Any other kind of address works.

**What stays.** An index beyond both the search and the successor's own counts is not found. There are too many to derive.

**Tests.** `retire-to-another-group.txtar`, `close-wallet-of-successor.txtar`, `salvaged-wallets.txtar` and `destination_test.go`.
