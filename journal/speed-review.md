# A review of the changes for speed

It covered the id index's file, the lazy manifest, copies from all peers, the plan's hot path, intake, stand-ins, and the weights of the batch check.

## What it found

**One liar could hold a copy for over half an hour.** A slow source was kept for as long as its whole manifest takes at 1 Mbit/s. That was meant for thin links. But a manifest of 280 MiB gives 37 minutes, and a whole one can't be checked before its end, so junk will do. The allowance is now one chunk's, 16 s. An outline of that manifest is a seventh of a chunk. A whole one from release 0.2.0 over a thin link rests on the stint, which doubles at each change of source. See `TestALiarThatTricklesALargeManifestIsSoonLeft`.

**The file of filters outlived a wrong page.** Its rows have checksums, but it copies the store's pages as any read gets them. If the scrub later found such a page wrong, the page was mended and the copy was not. Each new file takes its columns from the last, so it would have hidden known ids for good. The file now goes when a segment of the index is found wrong. It is kept after other damage, since writing it again takes long in an old group.

**The simulation's bound on old blocks missed one kind of replay.** It allows for the blocks of a replay, and measured those only after a start. Seed 1770247 replayed after a suspension. The allowance has since gone altogether: see [repair](repair.md#what-further-seeds-found).

## What held

| check | result |
|---|---|
| 3 million addresses, most with a sound checksum, against release 0.2.0's parser and formatter | the same |
| 2.6 million fuzzed bodies, and 1.3 million lists of coins, likewise | the same |
| the plan's random tests with `-seeds 150`, before and after the hot path changed | the same vote and summary in 172,153 epochs, and the same bytes in 1,514 stores |

## What is left

- A wrong filter that is merged away before the scrub reaches it stays in the file.
- The file names its group, and not its history. If most of a group goes back in time and a signer with a newer disk then copies that group's state, it keeps a file of the lost history. The promises don't cover that.

In both cases one signer may take a known id for a new one. It then derives another state than the quorum, and rebuilds.

- A liar that sends junk at 4 MB a second or more doesn't count as slow, and is found out only at the manifest's end: about 70 s for 280 MiB, all of it in memory.
- Two of 1,450 new seeds still fail at e25bc0e, and did before these mends. In 1780050 a twin liar keeps rounds running through an idle spell, past the simulation's cap on events. In 1780194 a liar stalls a 2-of-3 group at epoch 1. Each member's last ordered block still speaks version 2, so damage that no read meets is not fetched from them, and the check finds it left. That one is [mended](repair.md#what-further-seeds-found).
