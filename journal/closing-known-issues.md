# Closing the known issues that had no test

Each was either mended at its cause, or given a test that is expected to fail. Nothing here was timed.

## Mended

- **An estimate priced what the policy forbids.** It now asks the function that admission asks. An error for the whole call would have been less code, but one bad row would hide the other 999. So each entry has a `refusal`. Volume is left out: its window moves while the group is idle, so a read would report a limit that has passed.
- **A vote for fewer addresses got a 200.** The check is in the read that explains ignored votes, so the plan derives what it did.
- **Recalls from the archive shared one queue.** A cap for each reader would still leave a newcomer behind several full shares, and a recall fails after 3 s. So readers take turns, and a full queue drops its last entry. A segment that another has queued far back moves up. The reader's name rides on the read's error, which spared a parameter on every read. The cache of recalled pages is still shared.
- **Stalls showed only treasury 0.** Counters in the roster's sums would be exact, but they are stored state, and would cost every woken account a sum of its funds. A pass over all treasuries would load idle ones. The survey reads only those used since its last look, 16 at a step. A retired treasury is left out on purpose: its alert would never end, and would hide the next one. It was taken out again. The alert that payments have stopped then fired for any one empty wallet among 10,000, and its work on the loop had not been timed. A gauge of its own would suit it better.
- **A backup's disk gave no warning.** The data folder's gauge walks its folder and writes a reserve, and the start waits for it. None of that suits a network mount, so the backup's only reads the free space.

## Left, with tests

- The books' time after three fast clocks: letting it fall would add rows to a period that has ended.
- Events of all treasuries after a key returns: that takes a cursor for each treasury.
- Confirmations behind a flood of deposits: the ledger's entries are applied in order.
- A cancel and a requester's own volume: that changes what the plan derives.
- A mount that is missing at the first save.
