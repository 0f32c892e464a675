# Many treasuries on separate machines

## The questions, written before any machine was borrowed

Every figure for many treasuries comes from one host. There the signers share a kernel, loopback costs their pinned cores almost nothing, and a kill keeps the page cache. That leaves three questions which one host can't answer.

1. Does the p99 of 10,000 treasuries hold when a signer's one core also runs its kernel, disk and network? And how does one treasury's rate compare with 0.4.0 there?
2. What happens with throttled disks, and when power is really lost at peak, so that unsynced writes vanish?
3. Does the rate grow in step with the groups? A million treasuries on four groups timed out on one host, whose cores were overloaded.

The first two need seven one-core signers, a ledger node and a load host. The third needs four times that, for a few minutes.
