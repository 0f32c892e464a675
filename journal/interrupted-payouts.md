# An interrupted payout left no result file

**Found by** an independent tester of payout files: Ctrl-C on `withdraw --file F 2>&1 | tee LOG`, and a terminal that closes. The rows had been sent.

**Cause.** The last line of progress went to a closed pipe, and SIGPIPE killed the command. SIGHUP was not caught at all.

**Fix.** SIGPIPE ends no command; the write fails instead. A command that talks to a group takes SIGHUP for Ctrl-C, unless it runs under `nohup`. A second SIGHUP doesn't kill, since a closing terminal sends two.

**Cost.** `quorate list | head` now ends with 1, without a message, where it ended with 141.

**Test.** `test/cli/mishaps.txtar`.
