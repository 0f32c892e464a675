# A left backup that hung drew no warning

**Found by** an independent tester of backups, with stopped sshfs mounts.

**Cause.** The warning was the error of a job that never returned.

**Fix.** A job that has run for two seconds draws the warning too.

**Cost.** A slow store or disk can draw it for a moment. It has no test in the repository yet.
