# The tag has a key, and is no lock time

**Problem.** The [tag](tagged-payments.md) was an unkeyed hash of a name and an id, so anyone could find who was paid for `order-17`. It also sat in the lock time, where 1,386 of 2,008 tags lay in the future. Nodes ignore that while every input is final, but some payees' software skips such a transaction.

## Where it goes

| place | fee | why not |
|---|---|---|
| An `OP_RETURN` output | 7% more, for 8 bytes | The fee |
| A lock time in the past | none | A past height has under 20 bits, and a past date is still above the chain's height, which is what one scanner tests. |
| The change's low digits, or the order of outputs | some | Too few bits, and not every payment has change. |
| The signatures' nonces | none | The txid doesn't cover them, and the tag exists to change the txid. |
| **The first input's sequence** | none | Chosen |

Bit 31 is set, so BIP 68 sees no lock, and the lock time is 0. The three highest values are left out, since wallets use them. That leaves 31 bits in place of 32.

The price: such a sequence signals replacement under BIP 125. The group never replaces a transaction, but a payee's wallet may label an unconfirmed one as replaceable. In return the lock time is free for later use.

## Where the key comes from

The plan needs one key at all signers, before its first payment, and a salvage needs it after every data folder is lost.

| source | why not |
|---|---|
| The fingerprint | Health and every receipt show it. So does HMAC with the charter as its key, in effect: a long key is first hashed, and that hash is the fingerprint. |
| A secret from each requester | It needs every requester to act at the upgrade. |
| A random key in the state | It is lost with the folders. |
| Shares that the signers derive from their keys, and order | The key then depends on who was up, a liar's share can't be derived again, and one lost key file loses it. Threshold recovery needs stored corrections. |
| **A second hash of the whole charter** | Chosen |

All but the last were judged on paper. The secret part is the first requesters' public keys, which neither the ledger nor any call without a credential shows.

**The limit.** Whoever has the charter can still test guessed ids. That includes a payee who was given it to check a receipt. Random ids remain the defence against such a reader.

Templates that were planned earlier keep their lock time, and a salvage reads both kinds.

**Tests.** `TestATagLocksNothingAndNeedsTheCharter`, `TestATagOfVersion4StillProvesItsID`, and `test/judge`, in which btcd relays and mines the group's transactions.
