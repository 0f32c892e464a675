# One charter holds an address

**Problem.** An address depends only on the wallet keys and the threshold. A second business unit that reused the operators' cards got the live treasury's coins with `charter create --ledger`, and its first payment halted all seven live signers for good. A successor with an ancestor's keys had the same cause: two closed groups swept the funds to each other, 142 times in 20 s.

The hard case is a live treasury that has yet to spend. On the ledger it looks exactly like coins that wait to be imported.

| option | outcome |
|---|---|
| Refuse an address that has spent | Kept, but it misses the hard case. |
| `keygen signer --succeeds CHARTER` | On paper. It ends circles only, and changes the runbook's first step. |
| Write the charter into the key file, or beside it | On paper. Key files are read-only under systemd, a copy or a backup lacks the note, and a trial on another ledger would be refused though it shares no coin. |
| Derive each charter's wallet keys from the cards (BIP 32), under a hash of its terms | **Built, landed and reverted.** |
| The ledger node notes which charter holds an address | Chosen. |

## The wrong turn

Derived keys looked like the root: a second charter simply has another address, and a circle needs a cycle of hashes. It took about 100 lines and no new format, and the second unit's script then left the live treasury `ready`.

A review found that it traded a halt for ways to lose funds. With the first policy in the hash, seven keys recover nothing without the exact charter. After a theft the runbook moves the funds before the policy is confirmed, so they would have gone to an address that no group has. And the same cards with the same policy still collided. I had seen the last two, and had taken them for matters of documentation.

## What was built

`init` claims the address at the ledger node, by compare-and-swap. A signer claims it at each start if nobody has, which covers groups that earlier releases founded. `init`, `charter create --ledger` and `succession sweep` refuse an address that has another holder, or that has spent and has none. `--other-group-ended` overrides the first two, for an imported wallet or a successor that is founded again. Nothing overrides the sweep's check.

The claim is unsigned, because `init` runs without the passphrase. So anyone who reaches the node can write one. That is why a running signer only logs a foreign holder, and never stops for it. A false claim can hold up a founding or a sweep until the note is written back.

## What went, and what stays

The sweep's search of the ledger for circles went: an ancestor that has swept has spent. The handover's list of ancestors stays. It works with no ledger, it survives `--other-group-ended`, and it alone covers an ancestor that never spent and whose signers were never upgraded.

Still undetected: a group that has never spent, and of which no signer has started under this release. One charter that is run twice before its first spend is also no different from a late `init`.

A real Bitcoin node keeps no such note. Each operator's adapter will have to, and that suffices, since a second group needs five of the same operators.

**Tests.** `TestOneCharterHoldsAnAddress`, and the second charter in `test/cli/succession.txtar`.
