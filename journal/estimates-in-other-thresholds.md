# Estimates and payout files hung in other thresholds

Found by an independent tester of the clients: always in 6-of-7, and in 3-of-5 with one signer down.

**Cause.** With w signers to include an honest one, both clients waited for 2w−1 answers and took the middle. That is nine in 6-of-7. Disputed fees and times waited for the same number.

**Fix.** No wait is for more than a quorum. An estimate's figure is taken once w signers have been at or below it, and w at or above, and signers are asked again until then.

**Not chosen.** Taking the w-th highest of a quorum's answers. In 6-of-7 that is the second lowest, which two liars could set.

**Test.** `TestAQuorumSufficesForAnEstimateInEveryGroup` tries each threshold of three to nine signers, with only a quorum up and as many liars as leave w honest ones.

**Cost.** In such a group, a busy treasury's estimate can take several passes.
