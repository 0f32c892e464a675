# A vote to pause that names no version

**The problem.** A group that goes on from copies must start paused, and [a change of rules under way voided its signers' votes](a-moved-group-was-ready-before-its-pause.md). Reading the code showed a second form. A group that was paused in the copies got no votes at all, so a resume that was due took effect, and the approvals in the copies stayed good.

| option | verdict |
|---|---|
| Count a signer's outdated vote if it is in its own block | A probe passed the seed. But anyone could send a signer its old vote, to be ordered in its own block. And two votes, a change, and one more vote still make no pause. |
| A new field or kind in the block | A liar could make a block that only the upgraded half of a group accepts. |
| A flag disguised as a span of templates | It works, but is a second such disguise. |
| **A pause of the version that never comes, which counts while it is in its signer's last block** | Built. Release 0.6.0 verifies it and ignores it. No signer orders one that it is sent. |

The plan keeps the set of such members apart from the rules' books, so nothing voids it. The group pauses when the set reaches three, even if it was paused, and again if it resumes while three remain.

**A wrong guess.** I first kept a member in the set until its next block. In a 2-of-7, two signers suffice to pause and two may be away, so two that died at that moment would have undone every resume. Silent members now leave the set.

**Tests.** `caution_test.go`. Three of its tests fail with the rule off. The seed that found the bug passes.
