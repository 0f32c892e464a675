# Two cases of a restored group that no signer can tell apart

Both need five or more old disks at once, where the promises allow two. Neither is fixed.

## A lone newer disk gives way

**Found by** the fix for [histories far apart](abandoned-far-apart.md). A group is restored to before a request that was never paid, and goes on. One signer kept its newer disk. It meets a quorum with another history that fits the ledger, and rebuilds from them.

It sees just what one restored disk sees in a sound group, where a liar had ordered a request on the second history. There it must give way, or the group is a signer short for good. Staying would not bring the request back either, since the others are a quorum without it.

Nothing is paid twice. The disk is set aside whole, and only an operator deletes it. `TestALoneNewerDiskKeepsItsRequestAmongRestoredOnesThatPassIt` is expected to fail, and only in that way: it opens the disk again, and finds the request.

## No halt without the ledger

A restored disk holds the very bytes that a sound signer had at the time of the backup. If all are restored and the ledger is down, each sees a plain restart in an outage. A halt that it stored then would stop every such group. Running no rounds would keep that group from being paused.
