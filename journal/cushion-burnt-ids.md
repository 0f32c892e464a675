# The reserve for a fan-out burnt a payout file's last ids

**Found by** an independent tester of the clients. Release 0.3.0's `withdraw --file` passed 200 rows that just fitted in two coins, and upgraded signers refused the last two for ever.

**Cause.** Our own [mend for tight backlogs](tight-backlogs.md) has admission keep back the cost of a fan-out while requests wait. We added that to the dry run's allowance, which is in the client. An older program can't know of it, and `spendable` doesn't show it while nothing waits.

**Fix.** A request that the funds cover, and that lacks only this reserve, is `undecided`. The reserve ends with the backlog, so the request is soon decided on the funds alone. The dry run has 0.3.0's allowance again. The mistake was to let a measure for speed give a final answer.

**Not chosen.** Taking the largest reserve off `spendable`. A single request for all that is spendable would then leave 31,000 satoshis behind.

**Tests.** `TestAListThatTheFundsJustCoverLosesNoIDToAFewCoins` fails without the fix. `TestRequestsThatLeaveTheirOverheadAreAllAdmitted` has the smaller allowance, and sends undecided requests again as clients do. A second reader found that looser, as it forgave any doubt, and narrowed it to this reserve. The tester's script passes with both command lines.

**Cost.** The last requests of such a backlog wait for the others' coins. Another tester showed that one can still be refused: a large request at the end of a batch of small ones, with under 5,000 satoshis to spare. The fan-out has by then spent what it needed, so the refusal is true. Version 3 admits that batch whole, and pays it one at a time, though it too refuses the large request if that comes after a fan-out. We kept the refusal over the stall, and corrected the manual, which had said that the reserve never refuses. Payout files go largest first, with an allowance, and are not affected.

The reserve for a fan-out has since [been removed](cushion-refused-batch.md), and that refusal with it.
