# Timing many treasuries again

The work on speed was judged on a machine with a load average of 25 to 120, where even one treasury's p99 doubled. These runs are from an otherwise idle one. The [manual](../docs/performance.md) has the commands and the last figures.

| 10,000 treasuries, 3 million coins | 18aeffb | ea04453d, in turn with it |
|---|---|---|
| the worst class's p99 at 2,000/s, ms | 234, 237, 203 | 84, 174, 102 |
| after two are killed | 538, 659, 518 | 134, 155, 106 |
| beside a flood of 20,000/s, for 20 s | not run | 285, 323, 269 |
| confirmed a second, of 25,000 offered | not run | 11,280, 13,894, 13,475 |

In the second run of ea04453d the virtual processors waited 58 s for their host, against 2 s or less in the others.

Between that commit and af46b3bc came three changes that bear on these: no forecasts among many treasuries, a lower floor for a flood, and the fix that makes a signer wait for its own brief report. They were not timed apart on the idle machine. Together they took the flood's neighbours to 190, 272 and 262 ms in runs of 25 s. The group's rate during the flood fell from about 13,000 a second to 10,000.

**A wrong guess.** On the busy machine, the default rate of one treasury seemed not to have moved, at 1.02 times 0.4.0's. In turn on the idle one it was 1.25, 1.25 and 1.14 times.

**Vector signing.** With `--vector-signing --rate 70000`, 0.4.0 confirmed 24,865, 28,208 and 22,544 a second, which is its default's rate. So that machine probably lacked AVX-512 IFMA. Its flags were not recorded.

**Earlier figures of one treasury,** at dbedede and in turn with 0.4.0: a p99 of 33, 36 and 38 ms against 37, 39 and 36, and 27,773, 26,078 and 23,994 a second against 25,707, 23,231 and 21,060.
