# A salvage hid customers' deposits

**Found by** an independent tester of upgrades, succession and salvage.

**How it showed.** A deposit confirmed while the group was dead, so it had no event. The move delivered it with the origin `predecessor`, which back ends skip.

**Cause.** A handover has only requests.

**Fix.** `salvage` and each `move` write every deposit that the ledger has for the old group to a CSV file, with its treasury and index. A move reads them after its coins, so whatever it moves is listed. The back end credits those that it lacks.

Listing only those past the folder's position would miss events that the back end had yet to read. Events at the successor would make every back end learn a new kind, with indexes of addresses that the successor doesn't have, and would miss deposits after the handover.

**Cost.** The crediting is a step of the runbook. The file has about 90 bytes for each deposit in the group's life.

**Test.** `test/cli/salvage-of-many.txtar`, and `TestNoSalvageLeavesOutASecondTreasury` on btcd.
