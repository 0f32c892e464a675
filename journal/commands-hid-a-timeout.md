# Commands hid a timeout

**Found by** the project's own scripts on a busy machine, which were then made to repeat the command. A result file lacked fees and times, with exit code 0, and `audit` said only `context canceled`.

**Cause.** `withdraw` gave the figures 2 s, and dropped the error. The audit's timer cancels a context with a cause that most calls don't report.

**Fix.** The figures get `--timeout` for each call, and the command says what is missing. It still exits with 0, since the payments stand. The audit reports the cause.

**What remains.** An independent tester of the fix found that signers themselves give up on the times after 1 s, and answer without them. On links of 400 ms, results still lack `confirmed_at` in silence.

**Test.** `TestWithdrawSaysThatItLacksTheFigures`. `payouts.txtar` and `shared.txtar` demand the figures at the first run again. The audit's message has no test of its own.
