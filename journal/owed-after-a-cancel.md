# The simulation waited for a cancelled request's payment

**Found by** seeds 1100005300032 and 1100005300201, which reported that a connected quorum wasn't paying. Both have a liar, who had no part in it.

**Cause.** The check was wrong. It notes the requests that are owed when it begins to watch a quorum, and leaves out refused ones. In each seed the only one left unpaid was held, and the operators cancelled it during the watch. The check went on demanding its payment.

**Fix.** A cancelled request is no longer owed. Another check already fails a run in which no vote or requester asked for the cancel. Both seeds pass, and the product is unchanged.
