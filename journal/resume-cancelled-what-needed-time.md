# A resume after a close cancelled requests that lacked only time

**Found by** an independent tester, by reading.

**How it showed.** In a pause after the close, a key was removed and listed again. Its request then waited for its requester's volume limit, and the resume cancelled it. Under the policy's own limit it was kept.

**Cause.** The resume spared one line of held requests. Three more can wait for a window: a requester's limit, an exempt payment's fees, and an older request's claim.

**Fix,** in plan 6. One function says whether a request needs only time, for the resume and for the reason that it shows.

**Cost.** The handover waits for those requests too, unless they are cancelled.

**Test.** `TestAResumeAfterTheCloseKeepsWhatWaitsOnlyForTime`.

**A related lead was no bug.** A vote that removes settings, half cast under plan 5, can't finish under plan 6. Its first voters may not have seen what it removes, so that is right. It can be proposed again at once, and the refusal now says so: `TestARemovalThatWasHalfVotedUnderPlan5CanBeProposedAgain`.
