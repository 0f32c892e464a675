# A lost volume jammed the signer, and bad pages were found one at a time

**Found by** an independent tester of the core. With one full volume missing, a signer stayed `recovering` at a full core, for as long as it was watched. Three such stopped the group.

**Cause.** Each turn examined a segment once for each of up to 1,024 bad keys, and each examination listed those keys again. Turns took seconds, and nothing was mended.

**Fix.** A turn examines a segment once, and not at all if it is listed already.

The simulation had long shown a cousin: a load stops at its first bad page, so each suspension mended one. A suspended signer now scrubs 2 MiB every 100 ms until a pass ends, and asks for all that it finds.

**Tests.** `TestDamageThatIsKnownIsNotReadAgainInEveryTurn` counted 84 scans of 14 segments in a second before. `TestASuspendedSignerFindsAllItsDamageAtOnce` knew of 2 of the 14. The tester's script passes with the volume removed, cut or zeroed: the signers are whole in 1 to 3 s.

Seeds 2500378, 3105418, 3119306 and 1940113 failed just before this change, and pass with it. Any change to the messages makes a seed play otherwise, so that proves little. Seeds 3113306 and 4093594 pass for that reason alone: a group of three with an empty disk, a damaged state and a lost certificate still stops. Of seeds 1500000 to 1500299 the same one fails before and after, 1500286, with no signer damaged at the time.

**Cost.** A suspended signer reads up to 20 MiB a second.
