# The audit failed a sound treasury

**Found by** an independent tester of the commands, at 36f56d3. The first three showed as `stray_payment`, which reads as theft.

| how it showed | cause | fix | test |
|---|---|---|---|
| A requester audits after another was added, paid and removed | Only the first and the present policy were asked who else there is | Requests are numbered without gaps, so a list that leaves one out gives no verdict, and asks for an operator's key | `TestAListThatLeavesOutRequestsGivesNoVerdict` |
| The address had spent before `charter create --ledger` | Spends before the opening were taken for the group's | They count only toward the sum | `TestSpendsBeforeTheOpeningAreNotTheGroups` |
| A sweep is approved during the audit | The rules were read before the ledger's head | They are read after it | `TestASweepThatIsApprovedDuringTheRunIsNoViolation` |
| The ledger is down: exit 1, as for a failed audit | The ledger's client didn't tell silence from a refusal | `remote.ErrNoAnswer`, and exit 3, also in `ledger deposits` and `faucet` | `TestOnlyADefiniteNoIsAnAnswer` |

The tester's four cases pass on real processes. There is no cost in speed.
