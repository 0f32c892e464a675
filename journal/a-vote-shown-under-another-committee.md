# Voters were shown another wallet than the one that they voted for

**Found by** a tester, in plain use.

**How it showed.** The second vote for a wallet with no card was described as the first had been: an old wallet's number, an old key, and a home that was closed by then. `rules history` said the same.

**Cause.** `Describe` searched the chain of eras for the oldest link that looked like the vote, and all votes with no card look alike.

**Fix.** Nothing is searched for. An open vote is described under the present committee. The history is walked from the founders: no amendment takes effect while another's era is closing, so each one that was not repealed is the next link. That needs no new field, and is right for old groups too.

**Test.** `TestEachVoteIsDescribedUnderItsOwnCommittee`.
