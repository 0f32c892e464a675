# Exit codes that claimed what was not known

**Found by** independent testers of the command line and of the libraries.

| showed as | cause | now |
|---|---|---|
| An interrupted `events --follow=false` exited 0 with a part of the history | Any interrupt counted as the end of following | 3 |
| A file exited 1 after its key was replaced, while its rows were being paid | A look-up's final error was taken for the rows' outcome | 3; also for a pause or a shortage while earlier rows are on their way |
| A dry run called refused rows "sent before", and exited 0 | It printed one figure for all known rows | The tally, and 1 as in the real run |
| `audit`, `rules show` and a dry run exited 0 with a full disk as output | Errors of `fmt.Printf` were dropped | One checked writer for all commands: 1, or 3 after paying |
| `events --json` had no `vout` of 0 | It bypassed the form that `list` prints | One form |

**Tests.** `test/cli/mishaps.txtar`, `TestAPauseIsNoAnswerForRowsOnTheirWay`.
