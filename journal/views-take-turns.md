# One key's reads stopped all payments

An independent tester of the API's guards kept statements or look-ups open. Another's payments waited 16.2 s and 14.0 s here.

**Cause.** Every view of an opened gate ran in one turn of the loop, and the next turn's share grew with that time.

**Fix.** Views queue by key and then by name, and run for a share of each turn. A later state is as good for a view as the one that opened its gate. Queuing by requester alone would give a key in 400 treasuries 400 turns. The waits are now 1.2 s and 3.0 s.

**Cost.** The flood's own reads wait. The simulation still runs all views at once.

**Test.** `TestOneKeysCostlyViewsHoldUpNeitherTheRoundsNorAnotherKey`.
