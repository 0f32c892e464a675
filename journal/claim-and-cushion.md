# A backlog on few coins took a held request's claim

**Found by** reading version 4 before its release, and shown in the treasury's tests. It was not run on real processes.

**How it showed.** One coin paid, and 100 requests waited for its change. A held request for nearly all the rest had its key listed again, and lacked volume. A later one for 500,000 satoshis was admitted ahead of it, and left it without funds.

**Cause.** A held request has [a claim on the volume](starved-held-request.md) only if the funds cover it. That test took off what [admission keeps for a fan-out](tight-backlogs.md), here about 30,000 satoshis. But that goes with the backlog, and the fan-out may spend less.

**Fix.** The claim goes by the funds without that.

**Test.** `TestABacklogOnFewCoinsTakesNoHeldRequestsClaim` fails without the fix.

**Left as it was.** A closed group still gives up such a request at the resume, as its status says during the pause. Its sweep would otherwise wait for a request that the fan-out may leave without funds.

**Cost.** If the fan-out does spend what the held request needed, others have been refused for volume in vain until then. In the test's group, the claim saves a held request in the lower half of those 30,000 satoshis, and is in vain in the upper.
