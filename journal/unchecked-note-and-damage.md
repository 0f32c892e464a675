# The note of unchecked templates came back, got lost, or ended too soon

**Found by** an independent tester of the core, on real processes. The [note](unchecked-templates.md) was itself a fix, and the first of these was new with it.

| how it showed | cause | fix |
|---|---|---|
| One bit at five signers, in the batch that dropped the note: a sound group halted for good | The key was neither vital nor checked, so the store skipped that batch in silence. | It is vital, and each change is written in two batches. A signer that is told it forgot drops the note. |
| The same under version 4 | The note had no upper end. | Only a payment without a tag is doubted. |
| One bit at one signer, in the batch that set it: a lookalike was confirmed | As the first. | As the first. |
| With no damage, two signers of 0.3.0 had a lookalike confirmed in 3-of-5 and 4-of-7 | Two peers' vetting ended the doubt there, and 0.3.0 vets a lookalike. | It takes as many peers as report an entry, as it did in 5-of-7. |

**Why both guards.** The tables keep a vital key through any loss of batches. If the tables are damaged too, the store tells only of several lost batches, so one must not matter.

**Why a sound group goes on.** An epoch is decided by a quorum of blocks two rounds later, and their authors have stored a quorum of the round between. So a later start matches a top above that epoch, and doesn't note it. The signers of the ledger's latest payment therefore doubt nothing, and they are always more than may lie. Once they are up, they end every other's wait. One that lost its disk has no note.

**Decision.** Dropping the note when version 4 begins would be simpler, and wrong. A restored group keeps running rounds, so version 4 begins soon after its operators stop the earlier signers. The lookalike is still in flight then, and would be confirmed. So the note has no effect on anything planned under version 4, but outlasts the change for what was planned before.

**Wrong guess.** We suspected that a forecast lets a signer sign an epoch that its next start notes. It doesn't, by the argument above. `TestASoundGroupUnderRules3OutlivesAPowerLossJustAfterItSigns` guards that, and passed before too.

**Tests.** `TestDamageNeitherLosesNorRevivesTheNote`, `TestASignerThatForgotDropsTheNote`, `TestTwoPeersDoNotEndTheDoubt` and `TestNoNoteDoubtsAPaymentOfRules4` each fail without their part of the fix. `TestALookalikeStaysInDoubtOnceRules4HaveBegun` fails with the simpler rule. The tester's scripts pass.

**Twins.** The other keys that are new since 0.3.0 are vital (the halt, the store's flags), or carry a certificate (the spare proof).

**What is left.** A signer that drops the note because it forgot can be a lookalike's third reporter. And a change of the note is still lost in silence if the tables lose that key and both batches are damaged, but can still be read. That is three faults on one disk, and such a signer counts as one with an old disk. The case `both batches and the tables` of `TestDamageNeitherLosesNorRevivesTheNote` is expected to fail. The store could say that it forgot whenever two batches are damaged beside lost tables. We didn't make it: any two bits would then cost a signer its integrity, and the same at four signers stops a group for good, under every version of the plan.

**Cost.** Two flushes of the index at a start before version 4, unless peers have vetted the ledger already. Where fewer than three of a payment's signers may be in a quorum, as in 3-of-5 or 4-of-7, a signer that planned it unchecked and was down meanwhile can wait until another of them is back. It can't tell that from a restore.
