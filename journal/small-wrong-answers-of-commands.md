# Five commands gave wrong answers

Testers **found** the first three by following the manual, a soak the fourth, and a reviewer the last.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a timeout, `withdraw --file` called broadcast payments `received`. | The client reports only the acknowledgement and the end. The last look-up used the context that had ended. | Unfinished rows are read again, also after Ctrl-C. That takes up to 3 s more if the group is down. | `timed-out-results.txtar` |
| With a new `reader.key` in an operator's folder, `health` called all seven `no-answer`. | That key came first, and any error counted as silence. | A read goes on to the folder's next key, and `health` tells a refusal from silence. Preferring the operator's key would have asked for its passphrase where a reader's key had served. | `unlisted-reader.txtar`, `TestHealthCallsNoSignerDeadThatRefusedIt` |
| `frozen list` was empty while its alert fired. | A bare name means treasury 0, and no command said so. | Eleven commands say so, by one read that runs beside their own. `frozen list` also names the treasuries. | `frozen-elsewhere.txtar` |
| `members propose` said that too few were ready, while all paid. | Health says `catching-up` after one slow read. | A signer that signs counts as staying. Deleting the check would have lost the early word on dead signers, which an idle plan can't know of. | `TestOneSlowReadOfHealthStopsNoChangeOfMembers` |
| `ledger deposits` marked a credited deposit, or missed a late one. | It matched coins to a sum that also had the treasury's own payments, and went by a height that the group had yet to apply. | It goes by the closure in the chain of eras. Only on Bitcoin, whose deposits are all listed, does it still search. | `ledger_fates_test.go` |

One moment is left on Bitcoin. A block below the closure's height can be applied after it, and until then its late payments have no mark. Only reading the whole list of deposits would tell, and a gap in that list would then have a credited deposit repaid.
