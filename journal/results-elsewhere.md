# A file that ran with --results was paid again

**Found by** an independent tester of payout files. Another requester, or the same at another treasury, left the flag out and paid every row again.

**Cause.** All of a run's records went where its results did. A link to the file had the same effect.

**Fix.** `payouts.RecordsOf` keeps the lock, the list and the results beside the real file too. A pointer to the other results would have been less to write, but they may be moved, or unreadable to the next clerk.

**Cost.** A file in a folder that can't be written is refused. A pipe has no place beside it, and a copy is another file: only results that both runs name guard those.

**Tests.** `test/cli/results-elsewhere.txtar`.
