# A closing could skip the check of earlier groups' sweeps

**Found by** a reviewer of [the bar](the-group-paid-its-closed-wallet.md).

**How it showed.** A successor closed wallet 0 on five votes from an older command, or through the API. Its predecessor went on sweeping deposits there.

**Cause.** Only the voter's command reads the earlier groups, and the plan could not tell a vote that had done so from one that had not.

**Fix.** A closing has a bit, `Cleared`, which says that it has. Under plan 8 a successor ignores a closing without it. The bit is part of the digest, so all five voters sign it. It takes the place of `Exposed`, which no closing may have: release 0.7.0 parses such a vote and ignores it, and plan 7 still does. The command finds out by a preview which plan runs.

| option | verdict |
|---|---|
| The vote carries a statement that a quorum of each earlier group has signed | On paper. A group that has ended signs nothing, so the voters' word would still have to do. Nor does a statement bind that group's later votes. |
| Go on crediting wallet 0's homes | No. A closed wallet's keys may be in anyone's hands. |

**What stays.** A program of one's own can set the bit without looking. That is the same word as `--ended`, and signers can't read another group to check it. It is listed among the limits.

**Tests.** `TestASuccessorClosesNoWalletUnlessItsVotersHaveCheckedTheEarlierSweeps` and `close-wallet-of-successor.txtar`.
