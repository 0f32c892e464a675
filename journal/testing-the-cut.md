# Testing the cut from the outside

**Problem.** The upgrade tests assumed that old and new signers work together. The archives were 2-of-3 groups at rest, which can't show what the cut is for: folders at different epochs, with transactions on the ledger that no single folder derives.

**Design.** The tests were written from the requirements, before the cut existed and without reading it. `test/rig` starts each release's own programs, and treats data folders as opaque.

| choice | why |
|---|---|
| Not `lab/local` | It writes configurations with the present code, and waits until all are ready. An operator keeps the old files, and half-upgraded groups are the point. |
| Load from a small program built on each release's Go client | Payout files came in bursts, and told only of whole files. This records every acknowledgement, and keeps 100 requests open at the kill. |
| One address for each id | The ledger alone then shows how often an id was paid, with no signer's word. |
| A record of all that was said | Each answer, event, rule and receipt from before must still hold. Then every id is sent again. |

**The control.** Release 0.4.0 stood in for the new program. It passed the tests of whole folders, and failed those of refusal and of going back to older releases, as it should. It also failed one in earnest. A signer of 0.1.0 takes the fifth vote to resume while four are upgraded, that block is ordered after the upgrade by the old rules, and the thief is paid. The three cases of a call in an old signer's last block come from that, each with four orders of upgrading.

**My wrong guesses.**
- That a 2-of-3 group takes two votes. Its quorum is three, and that of 3-of-5 is four.
- That 0.3.0 stored its halts.
- That an empty disk must not count among the five. It counts once it is level with four intact ones, as it always did, and the control had shown that. The test now has three intact disks and two empty ones.

**The archive of 0.4.0.** As a plain zip it took 7.1 MB, mostly the same signed blocks seven times. A shorter history, and one zstd stream over the whole file, made it 1.3 MB. It has 79 payments in flight, two refusals, a hold, and a pause with one vote to resume. Two signers are far behind.

**Not covered here:** liars, power loss, and the time that 30 million coins take.
