# Four faults beside two fixes

A second reading of [the fixes for volume and for streams of all treasuries](false-answers.md) suggested four cases. Each showed on the real programs, and has a test that failed before its fix. Nothing was timed.

## A payout file was half paid

A requester had used 600,000 of its own 1,000,000 satoshis. A file for 610,000 passed its dry run. One row was then paid, and the other's id was refused for good. The check compared the file with the whole limit, and with a balance that knows only the policy's. The estimates had the right answer, and were ignored. Now one refusal among them stops the file. The balance is still checked first, since its message has the figures.

## A held request stood in its own way

A request for 600,000 was held when its key left the policy. The key came back, and the vote said that this released it. It stayed held, since it was measured against a volume that already counted it. That would have lasted the window, a day, and new requests were refused behind it.

The test at the release could have left out the request's own share. But then a thief's held requests would still use up the volume of the key that replaces the stolen one. So a request gives its amount back as it is held, which is also how the policy's limit treats it. The case of a request that is counted twice has gone.

## A successor forgot who had dropped a key

Signers rebuilt that from the charter and the history of rules. An inherited policy is in neither. After a restart, the stream passed over that treasury in silence again.

My first try on real processes passed: the signers replayed the change from their logs. It showed once 1,200 more requests had brought a checkpoint.

Adding inherited policies to the history would have left the same gap at an upgrade. The plan now stores the keys that each change removes, which also spares a start from decoding every past policy. Keys that were removed under plans 1 to 4 are not known. Those plans had one treasury.

## The gateway's stream had no way on

Its error said to give `without`, and it refused that parameter. So one treasury that dropped the key for good ended `GET events` for all others. It now takes the parameter, through the signers' own parser.
