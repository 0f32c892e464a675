# A notice from the wrong ledger halted its signer on the right one

**Found by** an independent tester of the core, on real processes 15 ms apart. It is a twin of [the mark from the wrong ledger](mark-of-another-ledger.md).

**How it showed.** One signer followed an old copy of the ledger node, which was 60 deposits ahead, and a batch was paid on both. After its directory was mended it halted at every start: `position 86 is beyond its head, 27`. With two others down nothing was paid, so the ledger never got that far.

**Cause.** A notice stores its point of the feed, which the ledger must have after a restart. A bare point doesn't say what a client may have been told on its strength.

**Fix.** The signer stores with it the templates that the notice confirms and the order had not. Once the order has confirmed them all, the point gives way to the applied one, which the ledger must have as before. A notice now ends at its last entry with a spend, so that it is about payments only. The halt's message names both causes.

**Why it is safe.** The rule takes no peer's word. If a restored ledger lacks one of those payments, either the order has not confirmed it and the point stands, or it has and the applied point is missing.

| not chosen | why, on paper |
|---|---|
| Give way to four peers that have checked the ledger | Two signers attest an entry in blocks, and three in notices. All lose power, and the ledger loses the entry. Two reports are never applied, so four find nothing wrong, and the three would give way. That takes no liar. |
| To five or six | The same, if one or two of the three lie or lose their disks. Nor does it help with five up. |
| Send a notice only for the entry after one that peers have attested | Far signers have many entries under way, so few notices would be left. |

**A second fault.** A signer could send a notice before its stream had reached the stored point, and so replace that. If a restored ledger confirmed some of the payments again, the next start found nothing wrong. Notices now wait for a vetted stream. This was seen in the simulation only.

**What is left.** If a payment reached only the wrong node, and two others are down, the signer halts and nobody can sign it again. No rule can mend that. The signer sees the same if the ledger was restored, and a client was told `confirmed` by it, the two absent signers and two liars. A point that 0.3.0 stored has no templates, and doesn't give way either. Both of the [runbook's](../docs/disasters.md#a-halted-group) ways out were tried on real processes, and each ended with 602 spends for 602 ids.

**Tests.** `TestANoticeFromAnotherLedgerGivesWayOnceItsPaymentsAreConfirmed` and `TestANoticeIsNotReplacedBeforeTheLedgerHasShownIt` each fail without their fix. `TestANoticeHaltsItsSignerAtEveryStartWhileOneOfItsPaymentsIsUndone` fails if the point always gives way. `TestANoticeFromAnotherLedgerStopsNoPaymentThatOnlyThatLedgerHas` takes [the operator's word](lifting-a-stray-notice.md). The tester's script passes, and so do 480 seeds.

**Cost.** Sixteen bytes for each run of templates, in a write that was made anyway. Speed was not measured. If a restored ledger confirms all of a notice's payments again in fewer entries, and the order applies those, a restart now ends that signer's halt. It used to once the order had passed the position.
