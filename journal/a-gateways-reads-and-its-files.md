# A gateway's reads used up its files

**Found by** an independent tester of the API's guards. With 1,024 open files, 800 reads at once took 17 to 32 s.

**Cause.** The gateway kept a quarter of its files for calls to signers, and nothing held the client to that.

**Fix.** The commands give the client a bound on reads at each signer, from a sixth of the limit. Further reads wait in order. A bound on all connections was rejected on paper: a few dozen streams would take them for good, and stop the payments.

An independent tester then filled every place with calls on connections that a firewall had forgotten, and reads stopped for 13 s. So half of the places are for calls that have taken over a second, which make way (`TestReadsOnDeadConnectionsMakeWay`). Ending such calls would starve a group that is merely slow.

**Cost.** With 1,024 files, 12 reads run at once at each of seven signers. Streams of events are outside the bound.

**Test.** `TestReadsBeyondTheBoundWaitTheirTurn`.

## The webhooks' cursor

A review found that the gateway compared a cursor's fields one by one to see whether to store it, and left out where the back end began. No path changes that field alone. It now compares the text that it would store (`TestACursorIsStoredExactlyWhenItChanges`).
