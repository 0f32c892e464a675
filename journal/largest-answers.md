# Whatever the signers accept, every client can read

Five bugs had one cause: each new field had to be added by hand to two clients, and to their limits, and nothing noticed when it wasn't.

## The test

`test/largest` fills results, events and rows by reflection, for a group of 20, and checks by reflection that its two charters have every field between them. The Go client and the gateway must pass on every field. The same cases go into a file for the Python client's tests, and the Go test fails while that file is stale. A file was chosen over running Python from Go, since `make test` has no Python packages.

The largest page and the largest rules are heard from three signers and not twenty, since the size of one answer is what is limited.

## The limits

| | before | the largest true one | now |
|---|---|---|---|
| An event | 4 KiB | about 13 KB | 16 KiB |
| An answer | 8 MiB | about 21 MB: 80 pending cancels of 1,000 ids | 32 MiB |
| Values | 262,144 commas anywhere | about 80,000 | 262,144 outside strings |

The cost is that a lying signer can make a client hold four times as much. A limit of 32 KiB for events was tried first, and lowered because a stream reads 8,192 lines ahead. Signers no longer repeat the reasons in the error's message. The Go client already wrote that message itself.

## Clients that can't be changed

Programs of 0.6.0 and 0.7.0 had to get past events that are already stored.

| option | why not |
|---|---|
| Refuse long reasons | Those that are stored stay. |
| Send rejections only to those who ask | A gateway of 0.7.0 would lose ordinary reasons, and would see old and new signers disagree on every rejection during an upgrade. |
| End a page at a size | A look-up of 1,000 ids can't end early. |
| Cut long reasons for everybody | Nobody could read them whole again. |

So a call with `Quorate-Whole-Reasons` gets them whole. Any other gets at most 3,000 bytes of rejections for each request, with commas and brackets escaped. That one rule keeps an event under 4 KiB, and 1,000 results under the old limits. It cuts nothing from seven plain reasons of full length. It is a header because older signers refuse an unknown parameter. The first version shrank the reasons in a loop, which took over 2 s for a look-up of the largest results. Giving each an equal share takes under 0.1 s.

Signers of 0.7.0 stored 200 rejections of quotation marks and commas, and were upgraded one at a time. Running gateways of 0.6.0 and 0.7.0 were stuck until the third was, and then went on without a restart. Their `list` failed before, and worked after. A new gateway and the new `list` worked with the old signers too.

Earlier commands still can't read the rules while several pending cancels name 1,000 ids that are mostly commas. Only operators can cause that, and a vote expires.
