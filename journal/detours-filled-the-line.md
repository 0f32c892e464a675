# Detours filled the bandwidth, and fed on that

**Found by** a tester, on real processes, who capped each host's bandwidth. The benchmark's `link_mbit` caps each link, which had hidden it. No release had the bug.

**How it showed.** Across four sites at 2,000 a second, each host had the manual's 2.3 MB/s each way, and one link was cut one way. The group paid 1,650 to 1,800 a second, and waits reached 16 to 20 s within a minute. Release 0.7.0 kept up, with waits of up to 3 s. With no fault, waits were 3 to 9 s. Even with no cap, the signers that carried no clients sent 1.1 MB/s, where the release's sent 0.33.

**Cause.** A signer took a [detour](stalled-links.md) for each author that was late, which brought two more copies of its blocks. But a host whose bandwidth is nearly used up makes every author late. The copies then took more of it.

**Fix.** Detours are gone. A signer takes a lease only after a copy through a peer has beaten the author's own, as in 0.7.0. They are `experiments/variants/detours.patch`.

The simulation now can cap each host. The table has its longest waits in ms, for 4 s of load across four sites, from one seed with no fault. The brackets have the MB that copies took, beside about 6 MB of blocks at 2,000 a second, and 2.7 at 500.

| requests a second, and MB/s | detours | detours only for blocks of up to 2 KiB | **none** |
|---|---|---|---|
| 2,000, no cap | 314 (0) | not run | 315 (0) |
| 2,000, and 2.3 | 543 (13.7) | 391 (1.5) | 388 (0.4) |
| 2,000, and 1.5 | 1,339 (25.2) | 750 (4.8) | 498 (0.8) |
| 2,000, and 1.1 | 4,479 (26.1) | not run | 2,449 (3.5) |
| 500, and 0.575 | not run | 738 (3.9) | 487 (0.2) |

| option | verdict |
|---|---|
| No standing detours while a signer is cut off | The tester tried it, and it didn't help. Those for late authors are enough. |
| Detours only for small blocks | It keeps nearly all the gain on stalled links at a light load. But it only moves the bug to lighter loads on thinner lines, as the last row shows. |
| A budget in bytes a second | Not built. A signer doesn't know its host's bandwidth, so any figure is too much for some host. |

**Cost.** Stalled links are about as slow as in 0.7.0 again. With eight stalls a second, the simulated p99 in four layouts rose from 322, 435, 530 and 359 ms to 867, 867, 1,167 and 935. `TestPaymentsGoAroundStalledLinks` keeps its limits, and is now expected to fail.

On real processes, the p99 in ms is now as below. These runs had nine cores of a host that was otherwise full, and their data on a disk. So they can't be set against [the earlier figures](the-tail-at-full-size.md), and no run with detours went beside them. All audits passed.

| case | three runs |
|---|---|
| `stalls` | 602, 1,293, 883 |
| `stalls-often` | 1,050, 1,318, 934 |
| `one-way` | 531, 742, 806 |

In the run of 1,293, even the median was 883 ms, where the other two had about 440. That was not traced.

**What is left.** Leases also add copies once a host's bandwidth is too small for the load, as in the fourth row. A rule that wins back the gain must tell one stalled link from a full host, and lateness alone doesn't.

**Test.** `TestDistantSignersKeepUpOnLittleBandwidth`. With detours, its copies took over four times as much as the blocks, and they now take about an eighth. The tester's case paid 2,010 a second in its second half, and its longest wait was 2.2 s, or 0.5 s with ample bandwidth.
