# The fixed cost of a round

Unless a line says otherwise, figures are from single runs of 15 s on seven one-core virtual machines, with a ledger, a load machine and a million coins. "Process" is the signer's share of its core, and "machine" includes the kernel and the tunnel that carries the machines' traffic. A machine's speed drifted by up to two times within the hour, so only runs made one after another are compared, on the same machine.

## The problem
At 100 requests a second a signer took 20% of its core, and its machine 33%. At 2,000 it was 33% and 51%, with 32,000 context switches a second. By `perf`, at 2,000:

| | % of the core |
|---|---|
| the tunnel, for 2,500 packets a second each way | 11 |
| ECDSA, the plan and the order | about 12 |
| Ed25519 checks | 5 |
| the kernel's disk workers, and the log | 4 and 1.5 |
| Go's monitor thread, where it ran | 2 |
| writes to sockets; reads | 2; 1 |
| faults on fresh memory | 2 |
| garbage collection | 0.2 |

## The monitor thread
It sleeps 20 µs at a time while the process has work. The profile gave it 2%, so I expected that much. It was 8, since every waking also interrupts the work and cools its caches.

| slack | process at 2,000/s | at 100/s | p99 at 2,000/s, ms |
|---|---|---|---|
| 50 µs, the default | 31.5, 34.5 | 19.3, 21.9 | 38 |
| **1 ms** | 23.2, 24.7 | 14.7, 15.9 | 34 |
| 4 ms | 22.5, 25.7 | 13.5, 15.5 | 58 |

Pairs are two machines. A thread inherits its slack, and only a privileged process may set another thread's. An earlier trial gave slack to the whole process, by a test of its arguments, and took it back wherever the loop ran. That left other timers late, and missed `fleet start`. Wrapping `pthread_create` reaches exactly one thread, in every command.

**Its price.** The monitor is also what takes the P from a goroutine that is blocked in a system call. With slack that takes up to 2 ms, and on a slow disk all groups would wait through each one's sync. With 1 ms added to every sync, 60 groups at one request a second didn't finish the run; giving the P away first, they had a p50 of 77 ms. Always giving it away cost 2,000 switches a second on a disk that syncs in 0.1 ms, and gained nothing there. So the last sync's time decides.

## Ed25519
On an idle core, for new messages from six keys (`BenchmarkVerify`):

| | µs a check |
|---|---|
| the standard library | 37 |
| `curve25519-voi` with expanded keys, as before | 22 |
| its batches of 6, 24 and 96 | 15.6, 13.5, 12.6 |
| **a table of 640 KiB for each key** | 13 |

Batches have to wait for their members, and need a second pass after one forgery. Tables need neither. In place the checks fell from 4.5% of the core to 2.9%; a fifth of what is left is waiting for memory. A table only confirms, so which keys have one can't change what a signer accepts. Its additions are the library's. Formulas of our own on affine entries might save another quarter, and I left them out.

## The log
| at 2,000/s | dirtied, MB a second | switches a second | p50, ms |
|---|---|---|---|
| zeros ahead in one write, as before | 52 | 26,600 | 21.5 |
| **zeros a page at a time** | 6.1 | 26,200 | 21.1 |
| no zeros | 7.0 | 30,400 | 22.1 |

The kernel cached each 512 KiB of zeros as one piece, and counted all of it as dirty at every sync. At 10,000/s zeros gained nothing (p99 115 ms with them, 104 without), so a sync of 16 KiB or more does without. Reusing old segments would spare the zeros at every rate, but needs a new format, in which stale records can't pass for new ones.

A loop of 3.5 KB writes, in µs for each log synced:

| | time | CPU |
|---|---|---|
| one log, `fdatasync` | 93 | 37 |
| one log, direct writes | 92 | 40 |
| 16 logs, one after another | 113 | 61 |
| 16 logs, all writes begun before the first sync | 90 | 65 |
| 16 logs, asynchronous syncs | 68 | 43 |
| 16 logs, `syncfs` | 43 | 23 |
| one journal for the 16 | 7 | 3 |

Only a shared journal is much cheaper. `many-groups.md` says why it was not built.

## Smaller things
- **Signing went ahead of the block.** Go runs the goroutine that was woken last first, and a turn of the loop woke the signing worker after the links' writers. The worker now gives way before a job, and behind whatever the poll found. I didn't measure this alone.
- **Left alone:** the read that finds nothing, the hop to the writer's goroutine, and TCP's acknowledgements. All reads together are 1% of the core, and nine in ten packets on a link carry data.
- **Garbage collection** takes 20 to 40 ms every 6 s with 30 million coins. The seven signers did it in the same second, so their settings now differ at random. The spikes that led me to this were with many groups; I have no pair of runs that shows a gain.
- **No gain:** transparent huge pages for the heap, and a build guided by a profile. In alternating runs the seven signers' mean was within 5% either way, and the guided build takes three minutes of CPU.

## The hosts' throttling
A real-time thread on each machine slept 4 ms at a time, and noted when it woke over 3 ms late.

| load | machine, % | stalls a second | their length, ms |
|---|---|---|---|
| 100/s | 38 to 58 | 0 | |
| 2,000/s | 52 to 72 | 0.1 to 1.3 | 7 on average, 16 at most |
| 100 groups at 1/s | 75 to 88 | 1.5 to 7.2 | 9 on average, 33 at most |

All but one of 1,540 stalls ended in the same tenth of a 100 ms cycle, a different one for each machine. That is a CPU quota, and it begins to bite when the guest sees itself 60 to 65% busy, presumably because the host's work for its packets and syncs counts too. At 2,000/s a machine stands still for at most 1% of the time, and the machines do so at different moments, which a quorum of five hides. So there the tail follows the machines' speed, not the quota: builds a few commits apart had a p99 of 30 ms in a quick spell and 60 in a slow one. Past 75% the quota is the limit.

## Beside release 0.1.0
Alternating runs in a slow spell, at commit 379fc3a with a quicker leisure. CPU is the seven signers' mean, in cores.

| load | | CPU | p50, ms | p99, ms |
|---|---|---|---|---|
| 100/s | 0.1.0 | 0.34, 0.34 | 34, 31 | 54, 51 |
| | now | 0.27, 0.27 | 26, 25 | 43, 52 |
| 2,000/s | 0.1.0 | 0.43, 0.45 | 49, 53 | 94, 100 |
| | now | 0.39, 0.40 | 40, 37 | 80, 147 |

The aims were a half and 0.6 times the CPU, and a p99 of 50 ms. A round is cheaper, but the pace follows how soon a quorum comes, so part of the saving became more rounds and a shorter wait: at 100/s the signers sent 11% more packets than 0.1.0 in one pair of runs. A longer pace would trade that back.
