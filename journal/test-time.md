# Keeping `make test` to a few minutes

`make test` had grown to 8.4 minutes on two cores. Its tests took 1,000 CPU seconds, and linking their programs 76 more. All figures here are single runs on a 32-core machine at a load of 30 to 40, so they are high.

## Where it went

| package | CPU s | cause |
|---|---|---|
| `test/promises` | 240 | Two runs of real processes, for a fixed time |
| `lab/sim` | 182 | The replicas' own work; a fifth is allocation |
| `test/upgrade` | 148 | Real processes |
| `cmd/quorate` | 94 | Real processes |
| `client` | 53 | The same keys and statements, made anew for each lie |
| `core/treasury` | 42 | Reflection named each field at each comparison |
| `base/store` | 40 | Each check made all earlier batches again |

## What was tried

| change | before | after |
|---|---|---|
| `GOGC=400`, and keys and statements made once: `client`, by its profile | 53 | 34 |
| `GOGC=400`, and fields listed once: `core/treasury` | 42 | 26 |
| `GOGC=400`, and batches made once: `base/store` | 40 | 17 |
| The program from `go run`'s cache, for each of seven packages | 5.3 | 1.6 |
| A seed, over 4000 to 4099: `GOGC=400`, and no copy of the logs to look for a request | 0.78 | 0.65 |
| That, with profile-guided optimisation; not kept | 0.65 | 0.66 |
| `GOGC=1600` in place of 400, for 60 seeds; not kept, and it doubled the memory | 47 | 50 |
| Under the race detector, the changes to `client` and `base/store`; `GOGC` was not kept | 385, 334 | 332, 361 |

I expected hot spots in the simulation's harness, and found none worth more than a few percent. A quarter of a seed is real replicas reading their blocks after a restart, and 7% is Ed25519. The fake log's copy of each record that is read costs 6%. It stays, because the real log copies too, and the harness tells messages apart by their address.

Real processes can't be made cheaper without changing what they test. So the slowest tests moved whole into `test/long.txt`. One list gives both `-skip` and `-run`, so no test can fall between the two targets, and a renamed one just returns to `make test`. With `-short`, CI would have run the quick tests twice.

`make test` then took 4 min 17 s and 430 CPU seconds on two cores, with compiled packages in the cache. Compiling from nothing adds about 200 CPU seconds.

## It grew again

With plan 5 it took 16 min 34 s and 23 CPU minutes, on two shared cores at a load of 60 to 300. With 21 more tests in `test/long.txt` it took 11 min 58 s and 19 CPU minutes, at a load of 60 to 100. The loads differ, so not all of that gain is the move's. It was not timed on idle cores.

Such loads also found tests that raced: commands that had a few seconds to learn why they were turned away, and a signer that was stopped with a block it had not sent (2 runs in 63). They now wait for those conditions.
