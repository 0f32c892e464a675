# Which of the added limits are bugs

**Problem.** A reader compared the manuals of 0.6.0 and 0.7.0, and listed 23 promises that had been weakened or turned into limits, some of them just after a run had failed. A limit should be what no design can avoid, or what was chosen for a stated reason. Everything else is a bug.

Each was judged by reading the manual and the code. Nothing was run for it.

| what 0.7.0 added | verdict |
|---|---|
| Deposits to an earlier charter go unseen after a founding anew | A bug. |
| Five signers wait if two started without their backups, or on a first backup from a damaged disk; wrong clocks hold up reads | Bugs, and listed. |
| A quiet treasury's wait after a backlog; the pause at an era's end; five signers miss 10,000 a second | Bugs, and listed. The first two had been called only slow. |
| A second `moved` after an era's end; confirmations that wait while addresses are derived | Bugs, since payments stop. They had been called only slow. |
| Five holders of every wallet are needed; a risen floor holds up a treasury; states diverge past 268 million requests; payments to a closed wallet leave no record | Bugs, and mended under plan 8. What remains of the first three is listed. |
| A restore rests on five operators' word; three wrong clocks can misdate the books; copies that are put back in place | No design can avoid them: the signers see just what they would see in a harmless case. |
| A rolled-back group that changes a seat first is followed; a resumed snapshot signs for seconds | Beyond two faults. Within two, neither loses anything. |
| The charter's holder can test guessed ids | Chosen, so that a salvage with no folder can tell whose a payment was. The manual now says so. |
| Reboots lengthen waits; a lack of funds or volume is never final; a new policy holds admitted requests | Chosen. The alternative in each case lets a clock, an outage or a stolen key decide something for good. |
| A client needs five signers; receipts need the chain of eras; an index's address changes with the wallet | Chosen, as the price of changing members. Otherwise former members could deceive a client. |
| A sure salvage needs five originals; a backup is required; only `payer` guards a copied file | Chosen, after the looser rules had paid twice or refused good files. |
| Memory, the backup's size, the time of a call, the upgrade path, requests per coin, full disks, whole sectors | Figures and assumptions that were corrected to what the code does. They break none of the five promises. |
