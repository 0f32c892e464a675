# A salvage rested on checks that nothing enforced

**Found by** our own list of known issues, and a walk through the runbook.

**How it showed.**

- Operators who moved the funds with a wallet and skipped the checks ended no signer. The old group could run on, and refuse an id that its successor paid.
- One old folder could leave out a refusal, a treasury or an undone deposit, and nothing asked for a second.
- `resume` guessed from the ledger alone. It took a theft for a missing payment, and an empty history for the wrong node. Both taught operators to give `--unpaid-is-final`.

**Cause.** A check left nothing that the successor could verify, and a charter didn't show whether its predecessor had closed.

**Fix.** The charter names the kind of salvage. A check signs, with its wallet key, the handover's digest, whether it had a folder, the last transaction that it saw, and each treasury's addresses and least unpaid amount. It ends its signer first. Each voter's `resume`, `close`, `retire` and `treasury create` verify those files until the successor has been resumed once. They then ask the ledger only two things: has anyone but the successor been paid since, and can what is left pay an unpaid id? No flag skips that. A closed group's successor asks nothing.

## Decisions

| question | options | choice |
|---|---|---|
| How many? | Three with folders; five, to bear two liars | Three. Any three folders have each decision, and three ended signers leave no quorum. Five folders would put every salvage after a loss of three disks in doubt. `move` ends five signers anyway, and the other way to move the funds is for stolen keys, under which five signatures prove no more. |
| With fewer folders | Refuse; go on as before; a salvage *in doubt* | In doubt, with five checks of any kind. Further treasuries begin paused. On Bitcoin no inherited id passes for unpaid. A salvage marks itself so if it has no folder, or one that lacks a tagged payment. |
| Who verifies? | The plan; each voter's command | The commands. Votes count together only if they are equal, so voters with different sets of files would never agree. And the plan can't read the predecessor's ledger. Three of five voters are honest. |
| What marks the ledger? | A position in the handover; a txid in each check | The txid. On Bitcoin a position depends on which addresses were searched. A later theft needs only new checks, and no new founding. |
| Checks before the move? | Always; where the move fixes the handover | The runbook always has them first. `move` demands them for several treasuries, whose homes follow from the charter. Treasury 0's follows from the keys, so its successor can be founded anew, and an urgent move needn't wait. |

**Cost.** A file from each checker must reach each voter. In doubt, each further treasury needs a vote to resume, and on Bitcoin every id without an outcome stays `ambiguous` for that group's life. A successor founded before plan 6 keeps the old guess and its flag, since its charter shows nothing.

**What stays open.** One of three checkers who lies can hide what only its folder had. Five keys can run the old group on purpose. A refusal that every checked folder and the records lack is new to the successor. The simulated ledger won't found a successor anew once it watches that one's deposit addresses, so there too the checks should come first. The doubt about unpaid ids doesn't pass to a second successor.

**Tests.** `statements_test.go`, `TestTheCheckRefusesAHandoverThatLacksAFoldersVote`, `TestOnBitcoinASalvageInDoubtCallsNoIDUnpaid`, and in `test/cli`, `salvage-of-many.txtar` and `salvaged-deposits.txtar`.
