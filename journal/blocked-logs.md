# A log that nobody reads

## The problem

The loop wrote its log lines itself. With standard error on a full pipe, a signer neither signed nor exited, and with two others down payments stopped. The ledger node was the same. Two relatives turned up on the way: a reader that *closed* the pipe killed the process with SIGPIPE, and the last line of a failing process, which `main` prints outside any logger, blocked its exit.

## Options

Only the last was built.

| option | verdict |
|---|---|
| `O_NONBLOCK` on standard error | The flag belongs to the open file, which the shell and other processes share. Lines are torn when a pipe takes a part. It does nothing for a file on a hung disk. |
| Write in place, and give up after a few milliseconds | Keeps the last lines before a crash, but a slow reader still sets the loop's pace. |
| A queue in a `slog.Handler` | Misses `main`'s last line and the libraries that use package `log`, and holds callers' values after they return. |
| **A queue of formatted lines, under all of those** | Chosen: `logsink`. It holds 1 MiB, and an exit waits a second for it. |

The newest lines are dropped, not the oldest, since the start of trouble says most. The report of a loss stands where the gap is, and the count is also a metric, because a log that is stuck can't report itself.

It costs this: a process that is killed, or panics, loses the lines that were still queued. And the Go runtime writes a panic's trace by itself, so a panic on a full pipe leaves a frozen process. To the group that is a crash, but a supervisor doesn't see an exit.

## The other readers

These were read, not flooded.

| reader | finding |
|---|---|
| Pebble's logger, the HTTP servers' | They end in the same logger, so the sink covers them. |
| Streams | The loop skips one with eight pages queued, and a write has 10 s. Sound. |
| The ledger's feeds | 16 MiB for each, then dropped, and writes have a deadline. Sound. |
| The page, metrics | Figures are copied off the loop before anything is written. But writes had no deadline, so four stopped readers of a large answer could keep all four places for `/metrics`. They now have 30 s. |

`TestNoReaderOfTheLogHoldsUpPaymentsOrAnExit` runs a 3-of-4 group with one signer down, the ledger and one signer on a full pipe, and another on a closed one. On 0.2.0 nothing was paid in 25 s.
