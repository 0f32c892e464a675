# A damaged block of the index added seconds to a start

**Found by** the tests of damage. With five signers up, payments waited for that.

**Cause.** The search for the end of the damage bisects 768 bits of a key. Each probe read the bad block again, and Pebble searched it for a flipped bit.

**Fix.** Within one search, a sound block is read once, and a bad one three times. Once would lose a whole block to a read that fails only now and then.

**Cost.** The search keeps a few blocks in memory.

**Test.** `TestASurveyReadsABadBlockOnlyAFewTimes`.
