# A liar's chain that stays behind

**Open.** Promises 1 to 4 are not touched, and the other signers go on paying.

**Found by** tracing seed 9107058, which had been put down to twins. An honest signer had none of its blocks ordered in time for 30 s.

**Cause.** A signer references at most 2 MiB of one author's late blocks until the order has settled them, which takes three rounds. A liar that makes a full block in every round therefore never catches up, once it is a few rounds behind. Two things follow.

- **Idle rounds.** Its own replica sees no recent block of its ordered, and keeps asking for rounds.
- **An honest signer falls behind with it.** Punctual blocks take nothing of an allowance. A signer that has linked the chain so far links each new block for free, and so its own blocks rest on more than its peers will take. They are ordered ever later, until that is the whole depth. The signer says `catching-up`, and its calls wait.

It takes one liar and no twins, so `quorate_peer_twins` need not name it. It lasts for as long as the liar goes on.

**Tests.** `TestASignerThatAloneGetsALiarsLargeBlocksIsNotLeftOut` is expected to fail. The same with small blocks passes.

**Wrong guesses.** The 30 seeds that never fell idle were all blamed on a second copy whose blocks lost their places. On 0.3.0, I took one thing away at a time in the idle spell. Stopping the second copies ended the rounds in one of the 27 that were busy by then, and small blocks did in 19. The other three of the 30 pass with small blocks from the storm's end.

My first test passed, since a relayed block had lost the weight that the test gave it.

**Not tried.** Charging punctual blocks to the allowance once their author's chain has gone unordered for some rounds. That is one more budget rule, and [the last ones](habitual-twins.md) each slowed honest groups.
