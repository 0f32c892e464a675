# Two cases of a restored group that no signer can tell apart

Both need five or more old disks at once, where the promises allow two. Neither is fixed.

## A lone newer disk gives way

**Found by** the fix for [histories far apart](abandoned-far-apart.md). A group is restored to before a request that was never paid, and goes on. One signer kept its newer disk. It meets a quorum with another history that fits the ledger, and rebuilds from them.

It sees just what one restored disk sees in a sound group, where a liar had ordered a request on the second history. There it must give way, or the group is a signer short for good. Staying would not bring the request back either, since the others are a quorum without it.

Nothing is paid twice. The disk is set aside whole, and only an operator deletes it. `TestALoneNewerDiskKeepsItsRequestAmongRestoredOnesThatPassIt` is expected to fail, and only in that way: it opens the disk again, and finds the request.

## No halt without the ledger

A restored disk holds the very bytes that a sound signer had at the time of the backup. If all are restored and the ledger is down, each sees a plain restart in an outage. A halt that it stored then would stop every such group. Running no rounds would keep that group from being paused.

So such a folder still serves its history, and a signer with an empty disk can copy it. One attempt was built, `experiments/open/hear-before-copying.patch`: that signer first hears four peers, and takes no offer that four intact ones are short of. It passes `TestASignerThatCatchesUpDoesNotFollowARestoredOne`, in which the signer reaches only the restored one. But with three newer peers in reach too, whose replies are lost, it followed as before. A sound group with one holder and three laggards looks just so, and there it must copy. The patch also asks again those peers that have just failed to answer, so it was left out.

What the signer sets aside afterwards is only that copy. `TestASignerThatFollowedARestoredOneServesNobodyAndComesBack` shows that it is not ready meanwhile, and recovers by itself.
