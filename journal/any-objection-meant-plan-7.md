# `wallet close` took any objection for plan 7

**Found by** a reviewer, before release.

**Cause.** A successor's voter previews its closing with the word that [earlier sweeps were checked](closings-that-skipped-the-earlier-groups.md), and leaves that word out if the preview is refused, as it is under plan 7. But plan 8 refuses too, as when too few signers are at work. If that objection passed, the voter was wrongly told to use another release.

**Fix.** Only plan 7's own objection counts, whose words are fixed by release 0.7.0. The plan's number would be plainer, but only `health` has it, which is one signer's word and can lag.

**Test.** `TestOnlyItsOwnObjectionShowsPlan7ToAClosing`.
