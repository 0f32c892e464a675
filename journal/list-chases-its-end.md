# A list chased its own end

**Found by** an independent tester of the clients. In a sound 6-of-7 group that took 30 withdrawals a second, with signers 45 to 315 ms away, `list --limit 0`, `audit` and a payout file's check took from 18 s to over 70 s. `--timeout` didn't end them, since each page counted as progress.

**Cause.** The Go client compared only each signer's latest page. A list ends where a weak quorum has ended at or below what a weak quorum has reached. With fewer than twice the weak quorum less one, that takes a tie, and each new answer was later than the last. Statuses that move needed ties in the same way. The client then settled for a short page, and the next call met a later end.

The new tests showed two twins in 5-of-7. A list by `received` chased its end with no liar. And two liars who always said `more` could keep any list going, because one honest signer's end passed for a full page.

**Fix.** A call keeps two pages of each signer: the latest, and the first that ends the list, or else the first. A signer counts once, with either. The early pages stand still, so later ones pass them. An end is still one that an honest signer gave during the call, so it covers all that was acknowledged before. A short page is accepted only in a list by status, and only if a weak quorum says that there is more.

**Wrong guesses.** Remembering only the ends is not enough, since moving statuses cut the page before it reaches them. Allowing a short page until a weak quorum had shown an end let two liars prolong a list by status in 6-of-7.

**Cost.** A call holds up to twice the pages. Where it returned a short page, it now asks signers again. The tester's nine commands each end within 4 s. A listing that reads more slowly than requests arrive still can't reach the end. The Python client has no list.

**Tests.** `TestAGrowingListEndsInEveryGroup` and `TestLiarsNeitherCutNorProlongAGrowingList` fail without the fix. `TestASignerVouchesOnceHoweverOftenItAnswers` guards the count.
