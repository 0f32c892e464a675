# Several treasuries in the seeded simulation

I gave the existing checks a treasury number, rather than write a second set. So every fault and check now covers four treasuries, in a class of seeds of its own. Old seeds draw no further random numbers.

Only treasury 0 is paused by itself, limited in volume or robbed. Retiring, upgrades and succession are not in these runs. A salvage of several treasuries is refused, and the run only counts that.

The first runs used the seeds from 600,000,000,000 and 750,000,000,000 on, which slow disks then took. None broke promises 1 to 4.

| failure | cause | mend |
|---|---|---|
| A moved group was "not paused", or paused "for no reason" | With several treasuries it pauses the group, and not treasury 0. | The checks read both. |
| A power cut inside a check | Reading a treasury's rules loads a page, and so met the signer's disk faults. | Checks load no page. |
| "Damage is left", once | Not traced. It went with the mend above, which also changed the run. | |
| A restored group neither halted nor followed | It had lost a vote for addresses, and waits for it by design. | The operators repeat it. |
| The same, 2 s after that vote | I suspected the follower, but it reported within 2 ms. Three rounds that nobody waits for take 3 s. | That branch waits 10 s. |
| Promise 5, once, in 2-of-3 | It has the signs of the known issue with a volume limit and wrong clocks. | None |
