# A signer that built on a hoard was left out

**Found by** a directed test, and again by seed 600004930053 at 484968c6.

**How it showed.** A signer needed a liar's block for one quorum, and 200 of the largest blocks lay behind that. Its calls then timed out for up to 256 rounds. In the seed the other liar then fell silent, and the rounds stood still for 2 s while four signers fetched the hoard.

**Causes.**

1. Each of the signer's blocks referenced its last, and so the hoard. Peers that have a quorum get no more room for that, and would link only an allowance of it at a time.
2. An idle group ran no round for a block that it could not accept, though only rounds would end the wait. The hoard's test passes without mending that. It showed in seed 950031930091, where a signer had built on a rolled-back disk's blocks, and said `no-quorum` until the next request.

**Fix.**

1. If the epochs are over nine rounds past an own block that linked more than an allowance of one author, and have ordered neither, the signer begins a new chain (`order/disown.go`). It repeats those blocks' calls and reports, as for any lost block. It builds on that author only for want of a quorum, until the hoard is settled.
2. A signer joins a round that a waiting block has begun.

**Why it is safe.** When a signer proposes, and which accepted blocks it names, were always free. A restart already broke the chain in this way. Nothing changes in what is accepted or decided. The old blocks may yet be ordered, and their batches are then retries.

| other way | verdict |
|---|---|
| Let go of any block that is left behind, whatever its weight | Built first. By reading, two distant signers would do that all the time, since their blocks are always late. |
| Let go, but repeat no calls | Built. The first request was still unpaid after 5 s, and the next seven took 0.34 to 0.56 s. Without any change, all eight were unpaid after 5 s each. |
| Give peers more room | On paper. Their allowances would still take hundreds of rounds. |

**Cost.** The signer's calls wait for about a dozen rounds, once. A liar can begin a round with a block whose parents don't exist, as it could with any other.

**Tests.** `TestASignerThatBuiltOnAHoardIsNotLeftOut` was expected to fail, and has three more cases. `TestAnIdleGroupJoinsTheRoundOfABlockThatWaitsForAParent` is new. Both seeds pass at 484968c6 with this and [the passing of twins](passing-twins-on.md), though any change makes a seed another run.
