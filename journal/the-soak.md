# The soak

The aim was an hour with many treasuries, screening, volume limits, backups and faults, within the limits of 10 s, and with memory, files and manifest levelling off. **No run did that.** Two tries failed, and neither reached the hour. Two shorter runs then looked for the cause, and the last kept the 10 s for 25 minutes.

## The method

All four ran [the manual's command](../docs/promises.md#a-soak), with 100 treasuries, 200 new requests a second and seed 73. Those, and the limits, were fixed before the first. With the copies, votes, releases and reads that race with them, the load is one to two thousand calls a second. The clients repeat a call at once, whatever its answer says, so every outage ends in a storm of retries.

The host was a virtual machine with 32 AMD EPYC vCPUs. Nothing else was meant to use the run's cores, but the others had a load average of 170 to 410, and shared the disk. A signer's sync typically took 6 to 20 ms, where [the sizing](../docs/performance.md#sizing) asks for 1. A trial of two minutes held everything but one pause, which took 1.3 s of the 1 s allowed. It kept nine cores about three quarters busy, which is more than the sizing's 60%. I should have chosen a smaller load then.

| run | commit | cores | load lasted | result |
|---|---|---|---|---|
| 1 | d2d88f2e | nine, shared by all its processes | 19 minutes, then stopped | **Failed.** A payment after an outage took 11.8 s, and a pause 15.9 s. 23 answers were wrong. |
| 2 | d54542de, with the fixes of traces 1 and 2 | the same | 49 minutes, until the checker ran out of open files | **Failed.** A payment after an outage took 18.8 s, a resume 23.4 s, and a pause 30.3 s. |
| 3 | d5a5b028 | one for each signer, and three for the rest | 2 minutes, then stopped | The group crawled for 15 s after the same early outage as in run 2. |
| 4 | d5a5b028 | as in run 3, with the votes for returns on the signers' cores | 25 minutes, as planned | The five promises held, and the longest wait was 9.5 s. **Five of 144 pauses took over 1 s,** and the slowest 2.7 s. |

Run 4 had 287,931 requests, 192,550 transactions, 134 repairs, and 25 windows without a quorum. Its slow pauses were not traced. Its `--quorate` was a script that ran each signer under `taskset`, and each `frozen` command under `nice -n 10` on the signers' cores. It grew much as run 2 did: the signer that never restarted went from 212 to 276 MiB, and the manifest reached 186 KiB.

Runs 1 to 3 ended before the ledger was read. So their records show nothing about double payments, lost requests, the books, or each request's wait. In run 2, no status went back in 4.9 million reads, and all 734,110 receipts were valid.

## Traces

**1. [Each release asked for the signer's health](each-release-asked-for-health.md).** That gave run 1's wrong answers. It is mended.

**2. [The collector had no room](the-collector-had-no-room.md).** From its twelfth minute, run 1 hardly recovered between faults. That is mended too: in run 2 the signer that never restarted collected at most 185 times in five minutes.

**3. The checker is also the network.** It relays every link between signers, in the process that makes the load. In run 3's crawl, its three cores were about 80 to 90% busy. All seven signers said within 0.2 s that they had not heard from most of the others, while their own loops ran. A little later they used only a quarter to a third of their cores. The commands that vote for returns shared the checker's cores, so run 4 moved those onto the signers' cores, at a lower priority.

**4. Nine cores were not nine cores.** In run 2 the threads of one signer waited for a core eight times as long as they ran, though a fifth of the cores' time was idle. In one sample, 29 threads were runnable on one core and none on another. This kernel packs threads onto few cores, and each process had threads for all nine. Signers then warned of hanging disks, while the sampler's own syncs took 0.1 s at most.

**5. Run 2 got worse from its 38th minute, and never recovered.** The host took up to 35% of the cores' time then, and later syncs took up to 1.5 s. In the 18.8 s wait, one of the five had to copy 63 MB of state, and two others were starved. The retries piled up until the checker had 20,000 files open. Its relays stop at their first error, so a wiped signer reached no peer, and a resume was never sent. The judge's nine `paused` answers "with no cause" come from that resume. The group's age may have had a part too: this run can't tell.

## What grew in run 2

These should grow with history: the records and the index of ids, and with them the state, its copy in the backup, and the manifest, which has an entry for every 64 keys. The log of ordered epochs grows while a member is away, up to 768 MiB. Memory, open files, and the two logs of blocks on the disk and in the backup must level off.

The figures are the median and the highest of samples 15 s apart. The first table is for the signer that never restarted, and the second for the other six.

| minutes | resident, MiB | live heap, MB | open files | data: files | MiB | backup: files | MiB | manifest, KiB | the host's slowest sync, ms |
|---|---|---|---|---|---|---|---|---|---|
| 0 to 10 | 239, 272 | 56 to 63 | 428, 1,667 | 35, 43 | 109, 164 | 874, 2,054 | 42, 69 | 43, 88 | 30, 920 |
| 10 to 20 | 267, 287 | 68 | 420, 991 | 48, 54 | 187, 228 | 1,142, 3,614 | 48, 80 | 120, 146 | 26, 533 |
| 20 to 30 | 299, 336 | 65 to 72 | 417, 532 | 58, 65 | 268, 317 | 1,216, 2,876 | 72, 108 | 178, 199 | 22, 92 |
| 30 to 40 | 352, 436 | 73 to 74 | 378, 1,371 | 73, 93 | 346, 434 | 1,066, 3,127 | 91, 148 | 242, 272 | 27, 580 |
| 40 to 49 | 434, 496 | 97 to 109 | 854, 2,446 | 93, 101 | 451, 502 | 763, 898 | 160, 184 | 294, 301 | 56, 1,460 |

The live heap is the median of each five minutes, from `GODEBUG=gctrace=1`.

| minutes | resident, MiB | open files | data: files | MiB | backup: files | MiB |
|---|---|---|---|---|---|---|
| 0 to 10 | 211, 263 | 407, 1,529 | 26, 38 | 65, 122 | 303, 1,677 | 25, 81 |
| 10 to 20 | 216, 239 | 327, 596 | 28, 38 | 85, 141 | 460, 1,996 | 43, 82 |
| 20 to 30 | 215, 244 | 351, 638 | 30, 39 | 102, 192 | 432, 2,307 | 60, 93 |
| 30 to 40 | 223, 289 | 353, 1,721 | 32, 51 | 130, 249 | 518, 2,285 | 83, 159 |
| 40 to 49 | 253, 327 | 660, 1,944 | 42, 66 | 193, 347 | 350, 936 | 134, 208 |

- **Open files and the backup's files stayed level.** The peaks of the former are the clients' connections in a storm.
- **The manifest grew evenly,** by about 6 KiB a minute, or half a byte for each request. It had 301 KiB after 562,000 requests and 74,000 screened deposits.
- **The data folder** ended with 245 MiB of ordered epochs, 154 of state and 38 of blocks. The first had not reached its bound.
- **Resident memory did not level off,** and passed its target of 384 MiB. Most of the rise was outside Go's heap, from 59 MiB in minute 25 to 186 in minute 47. The index's cache and write buffers lie there, and may take 192 MiB, but the run ended too early to show that it stops. The program's own file is another 45 MiB. The live heap rose slowly until the last storm. Its profiles, with a sample for each 8 MiB, were too coarse to say where.

## What to do next

Give the checker's relays a process and a core of their own, and run the hour on an idle host.
