# Some waits showed in neither health nor an alert

A reviewer **found** the full line. The others came from going through each line in which a request can stand, and each reason for which a return or a move waits.

| wait | now |
|---|---|
| A treasury answered `undecided`, since its line was full. | The cause `line-full`. The state shows it, so it needs no run of refusals, and no new plan. |
| Under ten requests were held for funds, or any number for volume, fees, a policy or a key. | The delay `held`, and an alert |
| One transaction stayed unconfirmed while others confirmed, or it paid no request. | The delay `unconfirmed`, and an alert. Each signer times the oldest template, and begins again at a restart. |
| Frozen deposits had an alert, and no line in `health`. | The delay `frozen` |
| Moves waited for fees or the era's end with no alert. | A metric, and an alert after a day |
| `health` had no `no-coins` for further treasuries, and nothing on those that it wasn't asked about. | It has both. |

A delay doesn't fail `health`, and nor does another treasury's stall unless all are asked about. Upgrades wait for `health`, and among thousands of treasuries some are always empty.

A pending request shows only in `balance`. Its policy asks for that wait, and ends it.

**Tests.** `delays_test.go`, `TestATreasuryWhoseLineIsFullSaysThatItTurnsRequestsAway`, `TestOnlyTheHealthOfAllFailsForAnotherTreasurysStall` and `alerts_test.yml`.
