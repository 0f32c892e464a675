# A sector that returns EIO was a crash loop

**Found by** an independent tester of the disks. The signer exited at every start, until its folder was emptied.

**Cause.** Any errno counted as a failure of the system. But EIO on a read is how a real disk reports damage.

**Fix.** The store's files turn EIO on a read into damage. A page is then fetched from a peer, and anything else is salvaged, which reads sector by sector. A start also reads the last sector of the newest volume, which the kernel would need in order to append.

We didn't give zeros for such a sector everywhere. Zeros look unwritten, so a bad sector just ahead of a log's end would pass, and then fail the next write at every start.

An EIO that comes only once must not cost a sound disk. The error still wraps the errno, and the signer never sets its data aside for it: it exits, as before.

**Tests.** `TestAnUnreadableSectorIsSalvagedLikeOtherDamage` spoils each sector of each file in turn. `TestAFailedReadIsNotDamageAndLosesNothing` used EIO to say the opposite, and now uses ENOMEM; `TestAReadThatFailsOnceWithEIOLosesNothing` keeps the rest of its demands for EIO. The tester's script passed for all four parts. Since a start [flushes the index](lost-batches.md), nothing reads the sector that it spoils in a volume, and that part proves nothing. With each file's last written sector spoiled instead, all four pass. It costs nothing.

**Staged again.** The script's default case still ends with nothing proved, as its sector lies in no page that the signer then reads. So we used its fault in two other ways, on real processes.

- One signer was killed or stopped 44 times, and each start met one bad sector in a volume, a table, the manifest, the options, `FORMAT`, a log or a mark. It read all but two of those sectors. It was ready within about a second each time, with no exit and nothing set aside.
- Six running signers each got a bad sector in every 160 KiB of their volumes, and the seventh was emptied. Each met 380 to 624 failed reads and mended its pages. The copy came through, and the group paid.

Nothing needed mending.
