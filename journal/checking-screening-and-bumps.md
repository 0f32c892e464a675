# The outside check of screening, returns, bumps and unconfirmed deposits

**Problem.** Release 0.7.0 had these four features, and `test/promises` sent no call about any of them. A tester's own checker did, and found that `unconfirmed` listed the treasury's change. Nothing in the project would have.

| question | choice | why |
|---|---|---|
| Screen in the existing runs, or in a new one? | A new one, `--screening`, on the load of many treasuries | That judge already replays the ledger, so a frozen coin is one more state of a coin. The existing runs keep their loads. |
| Bumps and `unconfirmed` on the simulated ledger? | No: `--bitcoin`, on btcd | There every bump is refused and every list is empty, so no planted bug could show. |
| A judge of its own for Bitcoin? | The one for many treasuries | With a block's height as its position, the checks of payments, statements and deposits apply as they are. |
| How does the judge know a depth? | The load is the only miner, and records when each step began | A signer's node may lag, so an answer need only be true of some earlier moment. That alone passes an empty list, so twice the chain stands still, and every list must become exact. |
| Count each bump's children? | Only for one bump, before any other | Bumps raise btcd's estimate, and reorganisations pass payments over. The group may then add children of its own, which nothing outside tells apart. |

A model wrote the rules from the manual, and read the implementation afterwards, to plant bugs. It uses `internal/lab/regtest` to start nodes and signers, and to mine.

## Where the manual and the signers differed

No run showed a bug. Three first guesses were wrong, and two of them changed the manual.

| guess | fact |
|---|---|
| A requester's release gets `forbidden`, and one of an unknown coin `not_found`. | Those are the clients' errors. A signer says `key_not_listed` and `unknown_request`. The table of errors had the second only for approvals. |
| A bump is `undecided` only past 64 in an epoch. | The source also answers so beside a bump of the same payment to a lower rate. |
| A `frozen` or `return` row names an address. | It doesn't, and the manual doesn't say so. |

## Planted bugs

`experiments/planted/outside/run.sh`, one run of 10 s each:

| bug | caught by |
|---|---|
| `screening-any-key` | `rules/wrong-release`, and two more |
| `screening-own-coins` | `api/wrong-screened-deposits`, and five more |
| `screening-says-released` | `rules/wrong-release` |
| `screening-return-astray` | `rules/frozen-coin-spent`, and three more |
| `screening-return-dear` | `rules/wrong-return` |
| `bitcoin-bump-too-cheap`, `bitcoin-bump-unbounded` | `api/wrong-bump` |
| `bitcoin-unconfirmed-change`, `-deeper`, `-kept` | `api/wrong-unconfirmed` |

The first form of `bump-too-cheap` had the child pay less than was asked. It broke only `5/failed`, which shows nothing about the rules for bumps. So the script now counts neither that nor a time limit.

## False alarms and cost

With the final rules, 11 seeds of `--screening` and 12 of `--bitcoin` passed, with 20 s of load each on overloaded cores. So did six runs of each with the tests' own seed and length, four at a time on nine idle cores. The two tests take 26 to 34 s and 23 to 31 s on busy cores.
