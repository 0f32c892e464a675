# Many treasuries on separate machines

## The questions, written before any machine was borrowed

Every figure for many treasuries comes from one host. There the signers share a kernel, loopback costs their pinned cores almost nothing, and a kill keeps the page cache. That leaves three questions which one host can't answer.

1. Does the p99 of 10,000 treasuries hold when a signer's one core also runs its kernel, disk and network? And how does one treasury's rate compare with 0.4.0 there?
2. What happens with throttled disks, and when power is really lost at peak, so that unsynced writes vanish?
3. Does the rate grow in step with the groups? A million treasuries on four groups timed out on one host, whose cores were overloaded.

The first two need seven one-core signers, a ledger node and a load host. The third needs four times that, for a few minutes.

## The machines

Each signer had a virtual machine with one AMD EPYC vCPU and 4 GiB. The ledger node and the load had four vCPUs each. Traffic went through a tunnel that took about an eighth of the signer's core, and the hosts took up to a fifth more. Machines differ from one loan to the next, so only runs in turn compare. Every audit passed.

## They showed a regression that one host had hidden

At 2,000 a second for 25 s, p50 and p99 in ms:

| commit | 0.4.0 in turn | one treasury | 10,000 treasuries |
|---|---|---|---|
| 5471245e | 50/92, 62/121, 61/113 | 76/170, 94/182, 88/192 | 117/230, 133/275 |
| the same, with `GOMAXPROCS=2` | | 104/195 | |
| 2ac1d044, on slower machines | 68/133 | 74/165 | 149/304 |
| 617c2520 | | | 100/203, 106/189 |
| the same, without the vote that went alone | | | 81/154, 78/133 |

On one host the first gap had been 3 ms, and I had taken it for noise. Here the kernel used a third of each core, and the signer sent 35% more packets than 0.4.0. I guessed that signing was starved, but ordering and voting had grown most. The causes were [a block that waited for its turn, and forecasts that travelled alone](block-before-the-turn.md).

The last two rows repeat the lesson. A vote that went at once, by itself, shortened the wait on loopback. Here it added a third, so it was removed. **A change that adds messages must be timed on separate machines.**

## From one group to four

At 617c2520, each group had 10,000 treasuries, 3 million coins, its own ledger node and its own load host, which offered 10,000 a second for 25 s. One run each:

| groups | confirmed a second | in all | times one |
|---|---|---|---|
| 1 | 7,148 | 7,148 | 1 |
| 2 | 7,008, 6,627 | 13,635 | 1.9 |
| 4 | 7,285, 6,588, 6,954, 8,143 | 28,970 | 4.1 |

So 1,000 such machines would carry about 800,000 a second, by extrapolation, with default signing and everyone up. The fleet's aim of 2 million with two operators down is out of their reach.

## A million treasuries

The four groups then created 250,000 treasuries each, which took one of them 55 s. Each was offered 2,000 a second for 60 s, and paid them all. The p99 was 1,626, 1,357, 2,099 and 640 ms, and one signer's peak memory 809 MiB. I did not profile it. A signer caches 16,384 accounts, so misses are my guess.
