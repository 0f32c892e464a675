# What real buckets do, and SeaweedFS doesn't

**Found by** reading other projects' bug reports, and playing each against seven signers with a small server that behaves
as the vendor's manual says. No cloud's bucket was run, before or after.

## One write a second for a name

Cloudflare R2 answers 429 to more. Each whole entry also overwrote `log/head`, and a failure of that ended the run. With
such a bucket at each operator, a payment was not submitted in 50 s. Now five took 0.1 to 0.4 s each.

| option | verdict |
|---|---|
| Refuse such a store | Simple, but it rules out a common one. |
| Several heads in turn | Rounds can be 4 ms apart, so that takes 250 names, and 0.6.0 reads only one. |
| Write the head with each entry until the first 429 | Keeps an exact head at AWS. But the guarantee would depend on the server's mood, and every round would still cost two requests. |
| Pace the head inside the S3 store | The stream wouldn't change. But the store would need a goroutine and a clock of its own, which the simulation can't see. |
| **The stream writes the head in a lane of its own, a second after the last one ended** | Chosen. Readers already looked past the head, and so does 0.6.0. |

A folder keeps its exact head, since a second name costs nothing there. It needs that too: only the head tells a torn
entry from a damaged one. A bucket tears nothing, so there a damaged entry above the head is now an error.

The survey had trusted the head's round to show a disk that was rolled back. With a lagging head it would have missed up
to a second of rounds, so it now reads the last whole entry.

**Cost.** If a bucket loses exactly the entries of the last second before a crash, the head doesn't show it. That is a
rollback of under a second, and a peer that holds a later block objects to it as to any other.

## Answers that never end

A read had ten minutes, and a write ten seconds plus its size. One stalled answer lapsed a backup for those ten minutes,
and after a hang the signer sat out the ten seconds of a call that would never be answered.

| option | verdict |
|---|---|
| Give up after 10 s without a byte | Ends the ten minutes, and not the ten seconds. |
| Give up after 1 s | A store that takes 1.5 s would never work. |
| **Keep the silent call, and run a second beside it, replaced each second** | Chosen. A slow store answers the first, and a repaired one the second. |

Only the first try's failure counts, since a server may refuse the second because of the first. A create that meets its
own twin reads the object back, as it already did for a lost answer. Deletes get no second try, which could land after the
object was written again. The stream's longest rest went from 3 s to 1 s.

I expected that to bring payments back within 3 s of a hang. With 400,000 coins on a crowded machine it still took 4 and
26 s: a run that fails began with a save. [Going on from the last checkpoint](bridge-to-the-last-checkpoint.md) ended that.

## The rest

- **Object Lock** wants a checksum with each write. The MD5 is the one that every server knows.
- **`If-None-Match`** is tested with one fixed object, so a later start needs one call, which must be refused. A new name
  each time would need a delete, and would pile up versions in a locked bucket.
- **413.** An entry holds at most 8 MiB of records, and half as much after each refusal. The pieces before the last name no
  checkpoint, which 0.6.0 already reads. One record or segment can't be split in that format.
- **Temporary keys.** The key file is read again every second. The library's own file provider was not used: it reads a
  file once, and runs any `credential_process` in it. Its provider for roles is used, but only with `backup_use_role`,
  because it asks a metadata address. Only its path for containers was tested, against a server on loopback.
- **Dual stack.** The library replaced any endpoint of AWS's by the dual-stack one. It now does so only if that was given.
