# One live plan, and the way into it

**Problem.** The live plan had 68 tests of its version, three stored formats and two payloads. Its guards for mixed groups still let an id be paid twice, as two tests that were expected to fail showed.

## Converting the state

| option | verdict |
|---|---|
| The live `Open` reads the old formats | The old formats would stay in the core for ever. |
| Write a handover file, and found from that | It rewrites every record and coin. Importing 30 million coins alone takes 18 s. |
| **The frozen plan adopts plan 4 without an epoch, and only the small pages are rewritten** | Plans 1 to 3 take the path that their upgrades always took, and there is one old layout to convert. |

`BenchmarkState`, single runs on a busy machine:

| coins | payments in flight | time |
|---|---|---|
| 300,000 | 20,000 | 39 ms |
| 30 million | 20,000 | 35 ms |
| 3 million | 1 million | 1.8 s |

Reports that had not taken effect are dropped, since those of plan 1 lack the hashes that receipts need. Signers report again from the stored position. Records of held requests get one new byte. I had meant to leave all records alone, but the old byte meant "given up" in a closed group and "may be released" in an open one.

The test stops every golden history at every 131st epoch. It compares each request, template, approval and recent event, and then has the live plan pay all that was admitted. It fails unless some cut met each of 16 cases, such as a due change or a sweep.

## The gate no longer needs a signer to take back its word

A member that is down still counts by its last block. So when the day's wait for older programs ran out, a later plan could begin with only four able to run it. Signers used to see that coming from their connections, and claim an older version for one block.

Now the wait ends only when five upgraded members have each ordered a block whose clock is past the deadline. A member that is down has none. The rule needs nothing from outside the plan.

## Tests of old data

My first idea was a second set of helpers for worlds under old plans. Instead `treasurytest.Founded` runs the frozen plan, and shows the converted state after each epoch. The scenarios of renamed keys and salvages ran unchanged, and each now tests the conversion too.
