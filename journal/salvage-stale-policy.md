# A backup's policy passed for the one in force

**Found by** an independent tester of the fix for [the missing policy](salvage-without-a-policy.md).

**How it showed.** A key was removed after the backups, and the group was restored. The salvaged policy listed the key, all seven checks agreed, and the successor paid it. A second salvage also overwrote a file from which the key had been taken by hand.

**Cause.** The folder's policy was taken as current, even where the salvage had just supplied requests that the folder lacked.

**Fix.** A folder is behind if the handover has a request or a payment that it never saw, or if a requester was listed later. Every line of its policy is then commented out, limits too, so no command takes the file until someone edits it. `succession check` calls such a policy unknown. The file begins with its own digest, and a salvage refuses to replace one that has been edited.

**Tests.** `TestAFolderIsBehindIfItMissedARequestOrAPayment` and `test/cli/halted.txtar`. The tester's script accepts a warning, so it was run without that exit: `charter create` refuses the file.

**Cost.** An id that was sent after the halt, or a payment confirmed just before a kill, also makes a folder look behind. Its policy then needs confirming by hand.

**Later.** That missed a folder after which only the policy changed, so [every salvaged policy is now commented out](salvage-policy-unconfirmed.md).
