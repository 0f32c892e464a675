# Each release asked for the signer's health

**Found by** [the soak](the-soak.md). A signer that was fetching damaged pages answered 22 releases and one rejection with `undecided`, and said that the group takes those "only from plan 7 on". The group ran plan 8. The answer is not final, so nothing was lost.

**Cause.** The API replaces the plan's answer to such items while the plan is too old for them. It took the plan's version from `Health`, which has no figures while the signer recovers. Worse, `Health` waits for a quorum to answer. So each release, and each rejection with an error, added a round to its call, one after another.

**Fix.** The version comes from the index of keys, which follows each epoch, outlasts a recovery, and needs no round. `GET unconfirmed` had the same call, and now uses the index too.

**Test.** `TestReleasesAndRejectionsAreAnsweredWithoutHealth`.
