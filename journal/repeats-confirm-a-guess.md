# Why a requester can still confirm a guess at another's request

Two promises collide. A requester reads only its own requests. And a row that another key has paid stops a file before anything is sent.

**No guard keeps both.** Whoever holds a paid file of one row knows an id, an address and an amount. So does whoever has guessed them. A guard that stops the first tells the second that the guess was right.

| option, all on paper | why not |
|---|---|
| Ask with a hash of the whole file | A long file can't be guessed, but a copy with one row added, or with `--only`, is paid again. A short one can still be guessed. |
| Answer only if several rows match | One known row then serves as the rest, and a single row is paid again. |
| Compare only the address and amount, which a statement and the ledger show anyway | Signers have no index by payment, and next month's wages would all be repeats. |
| Drop the read, and keep only [the check on arrival](two-copies-at-once.md) | A wrong guess would be a real request. But a cancel in the same batch ends that unpaid, so it costs only a record. A dry run would pass a paid file, a real run would send part of one, and the plan can't read old records. |
| A secret column in the file | Files come from the users' own programs, and a new export would have a new secret. |
| Undo the guard | A second payment can't be taken back. |

**What the read adds.** A requester has the charter, and its statement has the others' txids. With [tags](guessed-ids-stay-testable.md) it could already test ids of paid, unshared requests, with no call at all. `POST repeats` extends that to waiting and shared ones, for a caller who also has the exact address and amount. It names no requester or status, and stays within the treasury.

So the guard stays, and this is a known issue: `TestARequesterCannotConfirmAGuessAtAnothersRequest`. Random digits in ids defeat the guess, and leave the guard whole.
