# Three small wrong answers, and two false steps in the manual

All were **found by** testers, on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A rejection with `wait` came too late, and its request was cancelled during the wait. The answer was `refused` with the code `too_late`. | The wait replaced the record, and left the earlier moment's error. | A refusal drops that error. Judging the whole answer after the wait would call a rejection late that had counted. | `TestARejectionThatWaitsAnswersForOneMoment` |
| `members show` gave no sums in a 6-of-7 group, and didn't say so. | It wanted more answers than twice the liars, which such a group never has. | It takes a figure that more signers give than can be liars, and otherwise says that it is unknown. | `TestASixOfSevenGroupShowsTheSumsThatEnoughSignersGive` |
| `rules approve` said that a change was over, while it waited in another treasury, or its digest was cut short. | It took any digest that one treasury lacked for an old one. | The error names the treasury and the flag, or the digest's length. | `TestAnUnknownDigestSaysWhereItWasLookedFor` |
| With the manual's readiness probe, a group in Kubernetes stayed down after three signers had been. | A Service closes the ports of a pod that is not ready, and a signer is ready only with its peers. | The manual says to publish addresses that are not ready. | None: it is a setting of another program. |
| `setup` advised running it again after mounting the backup's disk, and then refused. | It printed the warning of `backup init` as it was. | The warning names that command. The systemd steps can be run twice. | None |
