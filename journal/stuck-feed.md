# Health passed while a signer's feed showed no entries

**Found by** an independent tester with a record of clients' calls. Two signers' feeds kept their heartbeats, but showed no new entry. `quorate health` named nobody, and with four such signers it blamed the sound ones once payments stopped.

**Cause.** The signer ended a stream that stood still behind the order, and then forgot that. The next one began at the applied position, so it owed nothing, and its heartbeat gave the fee rate by which peers judge the feed.

**Fix.** The signer counts such streams until one delivers an entry. From the third it says `no-ledger-here`, and its blocks carry no fee rate. It goes on signing.

Counting alone, as the tester proposed, would leave a sound signer accused for as long as the ledger has nothing new. So every other stream starts one entry earlier, which a sound ledger answers at once. The others still start at the applied position, which is what shows a restored ledger.

**Test.** `TestAFeedThatShowsNoEntriesCountsAsLostUntilItDoes`. **Cost.** A stuck signer reconnects once a second, also in an idle group.
