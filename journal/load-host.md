# The load's host as the limit

**Problem.** On a six-core virtual machine, one `quorate bench --dir` drove seven groups. At 51,000 withdrawals a second it sent 123 ms late at p99. With 103,000 offered it passed 80,000 and fell 7 s behind, with three cores busy. The aim was 105,000, under 20 ms late. **That is met on six cores of a machine about twice as fast. It has not been run on the slow one.**

## The cause

The suspects were the generator, the record and the collector. In a profile of seven real groups at 21,000 a second, the generator took only 0.9 µs a row, and the player 3. But the block profile had the player waiting for a client's lock for 1.9 s, against 4.1 s asleep.

Each client has one lock, and holds it for a whole batch of answers. The one player went from group to group at random, so it met every hold of every lock, and seven small shares added up. [The other half](other-half.md) had looked at one group only, and said that nothing serial limited the load.

## Method

No seven groups on one machine reach such rates. So `experiments/variants/load-stand-in.patch` plays the real workload through the real clients against seven stand-ins, in another process on six other cores. They give receipts, and confirm after a second. There is no TLS, and there are no deposits.

The machine (32 cores, Zen 5) was busy, with a load of 30 to 45. Lateness there is mostly the kernel's, so the later runs had a control: a process on the load's cores that only sleeps to each millisecond. Builds ran in turn, for 6 s each.

## Each step

At 105,000 a second on six cores, with no control. Each row adds to the one before.

| | late at p50, ms | at p99 | µs a row |
|---|---|---|---|
| before | 4.4, 3.1 | 230, 118 | 22.4, 23.7 |
| a player for each treasury (6a23ccc) | 0.7, 1.8 | 68, 110 | 22.3, 25.7 |
| borrowed lists and sized bodies (566be07) | 0.9, 1.1 | 139, 123 | 23.3, 23.9 |
| a list for a context's calls (925fa69) | 0.7, 0.6 | 40, 32 | 21.1, 22.7 |

- **A player for each treasury.** A dealer makes the rows ahead of time, with their slots in the record, so the rows and their order are as before. Each player then waited for a lock about 1.5% of the time.
- **Borrowed lists and sized bodies** took allocation from 4.9 to 2.9 KB a row. The gain in CPU was lost in the noise.
- **A list for a context's calls** replaced a map, which missed the cache twice under the lock. Its fall in p99 is more than that explains, and is partly chance.
- **Usual results skip the JSON decoder** (0d1b46d). In profiles, decoding went from 4.9 to 1.6 µs a row. The short reader accepts or says nothing, and the decoder still reads the receipts. A test tries every change of one byte against both.

All four together, with the control:

| | late at p99, ms | the control's | µs a row |
|---|---|---|---|
| 105,000 a second, before | 39.5, 45.1, 36.3 | 3.3, 3.5, 4.0 | 22.7, 21.4, 21.4 |
| after | 2.3, 3.5, 8.1 | 2.0, 2.5, 2.8 | 17.6, 19.7, 18.3 |
| 210,000, before | 400, 9,011 | 3.3, 15.1 | 20.3, 34.8 |
| after | 86, 1,242 | 4.7, 14.5 | 17.9, 28.7 |

210,000 is a rough model of the slow machine, and misses the aim. Other work had much of the cores in the second pair. Runs at 105,000 while the control was 14 to 23 ms late were 400 to 1,300 ms late, on the first and third steps' builds. So a load host needs cores to spare. The manual had allowed one for 40,000 a second, which was more than the slow machine's core could do at all, and now says 15,000.

## What was not worth it

**A ballast of 512 MiB**, in place of 64, left one collection in a run. The p99 was 5.0, 12.9 and 2.1 ms against 2.3, 3.5 and 8.1. It saved about 1 µs a row, and doubled the memory.

## The ledger node

It was not changed. Under one real group at 15,000 a second, with deposits and AVX-512 IFMA, it took 35 µs a payment, of which signatures were 39%.

- **Its one serial part** is the writer, with 7%, or 2.6 µs. At 75,000 a second that would be two fifths of a core of half the speed, before it waits for the disk.
- **CPU comes first.** That rate would take 5.3 such cores. Neither figure was run.
- **The disk** got 297 bytes for each payment with its deposits, and the folder grew by about as much. Ten million take 3 GB, besides the opening coins.

## What is left

| µs a row in the load | |
|---|---|
| 3.5 | Checking receipts, of which Ed25519 is 1.2 |
| 2.7 | The map of ids and the rest of adding and confirming a call, under the lock |
| 1.2 | Parsing each address three times |
