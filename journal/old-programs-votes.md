# An old program's vote removed safeguards unseen

**Found by** a review of the manual, which only warned of it.

**How it showed.** Five operators changed a fee rate with release 0.4.0. That program shows and proposes a policy without the settings that it doesn't know. A large request was then paid with no review.

**Cause.** Its vote has the same bytes as one that removes those settings on purpose. Releases before `share_up_to` and `min_amount` do the same to those.

**Fix.** Policies are ranked by their newest setting. Plan 6 refuses one of a lower rank than the policy in force, unless the vote is marked as informed. The command sets the mark only in that case, so every other vote keeps its digest, and counts together with those of 0.5.0.

The mark is a high bit in the stored count of released requests. A new kind of change would be plainer, but signers of 0.5.0 would reject a block that upgraded ones accept. A check at the API alone would not bind a lying signer.

**Cost.** A vote that removes the last of the newer settings needs this release's command. A group that is still on plan 5 stays exposed.

**Test.** `TestAnEarlierProgramsVoteRemovesNoSettingUnseen`.
