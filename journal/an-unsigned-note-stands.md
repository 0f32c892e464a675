# An unsigned note keeps a second charter out

**The problem.** On the simulated ledger, a signed note of an address's charter [replaced an unsigned one](keys-serve-one-charter.md), so that no stranger could bar an address. But the manual's own systemd step runs `init` without the passphrase, and release 0.6.0 never signs. A tester founded a second charter on such keys. Both groups ran, and one halted. Release 0.6.0 had refused that.

The node can't tell a member's unsigned note from a stranger's, since both have the same bytes. So either unsigned notes go, or somebody who knows must say which it is.

| option | verdict |
|---|---|
| `init` demands the key, and the node refuses unsigned notes | It ends the class. But it breaks the documented step, and `init` of 0.6.0 at a new node. |
| Each operator keeps a `HOLDER-` file, as on Bitcoin | Release 0.6.0 wrote none for this ledger, and a copied key loses it. |
| The first note stands, signed or not | Any requester could then bar an address for good before its founding. |
| **Every note stands, until an operator disowns an unsigned one by its fingerprint** | Chosen. The default refuses. A stranger costs the operators one question and one flag, as under 0.6.0. |

The node is unchanged. A charter first takes the address with an unsigned note, which the node grants only if the address is free, and then signs it. So two racing foundings can't both win.

I first meant to change only `init`. But the manual starts the signer right after `init`, and a signer signs its charter's note at its start. An operator who ignored the refusal would have taken the address that way. So a signer goes by the same rule.

**Tests.** `TestAFoundingWithoutTheKeyKeepsASecondCharterOut`, `TestASignerReplacesNoUnsignedNoteOfAnotherCharter` and `TestAMemberCanDisownAStrangersNote`.
