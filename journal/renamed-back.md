# A treasury that took an old name again ran on that name's old folder

**Found by** an independent tester of the operator's tools.

**How it showed.** Under 0.3.0 a treasury went from `main` to `hot`, which leaves each signer's `main` behind. After the upgrade it was named `main` again. All seven started on the stale folders, as if restored from backups. The group halted, or, if nothing had been paid since, called an acknowledged request `unknown`.

**Cause.** [The search for a former folder](renamed-treasury.md) was skipped whenever the present name had data. An unlabelled folder so won over the one whose label said that the group had just run on it.

**Twin.** A labelled copy, such as `main.bak`, won in the same way if the treasury was given the copy's name. So did `hot` after a rename by `cp` and a rename back.

**Fix.** The search is skipped only for a folder that was last used under this very name. If both folders may be the group's, it doesn't start, and the error names the two. Nothing is moved, so taking the rename back also ends it.

Choosing the labelled one was rejected: the other may be the latest with a damaged label, or another treasury's. Searching at every start was rejected too: a host of 1,000 groups would read a million labels each time, and the search at a folder's first use already leaves only one that bears its own name.

**Test.** `TestANewNameDoesNotPutAGroupOnAnOldCopyOfThatName`. On real processes, with 0.3.0 first, the group halted before the fix. Now it asks, and then has every request.

**Cost.** Such a rename stops the group until five operators have moved a folder.

**Left.** If the old name returns in the very step of the upgrade, neither folder has a label, and the stale one is used, as by 0.3.0. Refusing beside any unlabelled folder that the directory doesn't name would catch it. It would also stop the upgrade of every host that keeps a copy or a retired treasury's folder, so I didn't. `TestAnOldNameInTheStepOfTheUpgradeDoesNotPutAGroupOnItsOldFolder` is expected to fail.
