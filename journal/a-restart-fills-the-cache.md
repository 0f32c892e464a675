# A test took a restart for an empty cache

**Found by** a run of the tests under load. `TestAGroupOutlivesDamageAtEverySigner` failed once in 25: signer 6 was ready, and never mended its third damaged page.

**Cause.** It is in the test, which restarted the signers "so that no page is cached", and then damaged a page of each. But a start looks up the requests in its log of blocks, which caches those very pages. The next save with nothing in flight drops them. That is due 200 ms after the start at signer 0, and later at each further signer. Signer 6 also starts last. If the requests came again before its save, it answered them rightly from memory, and nothing read the bad page.

The failing run's log was not kept, so the cause rests on traces of other runs' reads, and on a build that saves 2 s later. With that build, the old test failed in the same way at its first run, at signer 0. The new one passed 5 of 5.

**Fix.** After the damage, the test has each signer save. Its assertions and its patience are the same, and the product is unchanged.

| tried or considered | result |
|---|---|
| Repeat it, six at a time on four cores | Over 40 runs passed. Heavy load delays the requests too. |
| A guess: the client finds the conflict without the order | Wrong. The count of ordered conflicts never fell short. |
| Damage the page while the signer is down | The start would find it, and the stage is about a running signer. |
