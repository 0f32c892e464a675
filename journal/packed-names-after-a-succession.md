# A fleet's packed names stayed with the closed group

**Found by** an independent tester of the runbooks.

**How it showed.** After a succession, `--treasury alice` had no balance and answered `closed`. No list could make `fleet place` change that.

**Cause.** Packing ignored a charter's predecessor. For the same reason it could pack a new name onto the closed group, or give it a number that the successor had inherited, with another customer's funds.

**Fix.** A name goes to the last listed group that has inherited its number. A group with a successor takes no new rows, and a successor's new numbers begin after the inherited ones. `place` refuses to choose between two successors.

**Cost.** Clients need the new `packed.csv`. A name whose treasury was never created stays with the closed group, since the successor may have used its number. Names come back from [an abandoned successor](names-of-an-abandoned-successor.md) once it is marked.

**Test.** `TestPackedNamesFollowTheirGroupsSuccessors`.
