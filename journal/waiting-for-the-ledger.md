# What a restart during an outage of the ledger stops

Two earlier fixes make calls wait for the ledger: new requests, if fewer than three running signers [have read it](restored-lookalike.md), and statuses of payments in flight, if fewer than [five](lost-marks.md). I looked for a safe way to lift either, and kept both.

| idea | why not |
|---|---|
| Admit requests, now that [tags](tagged-payments.md) keep a lookalike from being confirmed | A restored group would acknowledge them, halt, and lose them when the newer disks go back. It could also refuse an id that the lost history paid. |
| Store that the ledger was vetted, or that the signer stopped cleanly | A backup has that note too. |
| Trust the stored mark after a restart | Likewise. Three disks that were old in turn then give `submitted` after `confirmed`. |
| Answer lookups that show nothing in flight | Safe, but it helps only unknown and refused ids. Not built. |

Health said only that the ledger was out of reach. Its reason now adds which of the two is being turned away: `TestHealthSaysWhichCallsWaitForTheLedgerAfterRestarts`.

**Cost.** None beyond those fixes'. Neither wait delays a payment, since none can be made without the ledger.
