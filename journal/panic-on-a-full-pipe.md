# A fatal error on a full pipe froze the process

**Found** while [the log was put behind a sink](blocked-logs.md), and shown by an independent tester of the servers. After SIGABRT, or out of memory, a process was silent and never exited, so nothing restarted it.

**Cause.** The Go runtime writes its trace straight to descriptor 2, and exits only afterwards.

**Fix.** A server makes that descriptor non-blocking. A pipe is opened anew for that, since a shell may share its flags. A socket, such as the journal's, can't be, but a supervisor makes one for each service. The sink still waits for its reader, through the poller.

Two ways were rejected on paper. Pointing the descriptor elsewhere while the sink is stuck misses a pipe that the trace itself fills. A timer in the kernel that kills a process which stops renewing it would also kill one that was merely paused.

**Cost.** A trace loses what doesn't fit while its reader is slow. Without `/proc`, a pipe blocks as before.

**Test.** `TestAPanicEndsTheProcessWhetherOrNotItsTraceIsRead`.
