# A list with no id in common was passed over

**Found by** an independent tester of the operator's tools, also after [the first fix](an-interrupted-file-at-another-treasury.md). One clerk's run was killed. Another saved the file in a spreadsheet, which turned `000456` into `456`, and paid every row again.

**Cause.** A companion of the results was compared only if it had one of the file's ids, letter for letter. That rule keeps last month's list from stopping this month's. But the search of the history sees only the sender's own requests, so nothing compared another sender's ids by likeness.

**Fix.** No companion is passed over. An unfinished list counts as the latest results do: any new row with one of its payments is a repeat. Results that were set aside join the comparison by likeness.

**Cost.** A run that its sender never finishes stops other senders' equal payments, until they give `--repeats`.

**Test.** `TestAnotherSendersRowIsARepeatThoughEveryIDHasChanged`.
