# Ready while behind, after a short cut

**Found by** the work on [true health](true-health.md), which left it open.

**Cause.** An idle signer doubted itself only after 0.8 s of silent links and a further second without an epoch. If the cut healed sooner, old messages moved its order. In the test it was `ready` at epoch 16 of 262.

**Fix.** If its links return while its test of the quorum is still open, it is not ready until the group has ordered a new block of its. `TestASignerThatWasCutOffWhileIdleIsNotReady` now also has cuts of 1 and 1.5 s, and fails without that.

**What failed.** Doubting as soon as the links fall silent. A signer that has a quorum through relays then left `ready`, and one without a quorum asked its peers half as often again. Two tests caught it.

**What is left.** During a cut a signer is `ready` for up to 2 s, and after a cut under 0.8 s or a freeze under 1 s it is so while it reads what it missed. Nothing tells it of those, short of a timer or a round for each idle group. Its answers are not stale, since each goes through a quorum.

**Cost.** One more read after such a cut.
