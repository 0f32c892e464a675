# One request too many for the floor held up all

**Found by** reading, and shown by a tester on btcd (`leads/14`). The floor rose until the funds covered 19 of 20 admitted requests, and none was paid.

**Cause.** A treasury has one rate, which rose only if the whole backlog could bear it.

**Fix.** Under `floorHoldsExcess`, the plan goes through the lines in order, keeps each request that fits the funds and the volume limit at the floor, and holds the rest. Those that lack funds stand in a new line, `forExcess`, whose claim new requests and upkeep respect. If not one request fits, nothing moves, so they are still paid at their old rate as soon as the floor falls.

| tried or considered | result |
|---|---|
| Hold them in the line `forFunds` | That line keeps no claim, so later requests could take an acknowledged one's funds again and again. |
| Hold only the newest | One large request at the front would still stop all. |

**Cost.** The others' higher fees can leave a held request short after the floor has fallen, until a deposit comes. `TestRandomFloors` demanded that all are paid at the end, and now first deposits the run's fees if health says that.

**What remains.** In one of 720 seeds of that test, new requests left a held one only tiny coins. It then waited for its bound on fees, in a line that keeps no claim, and lost its funds to later ones. It stayed held, and could be cancelled. Claims are kept by line, and such a request can pass through any line, so a full fix needs a claim that follows the request. `TestARequestThatTheFloorHeldKeepsItsFundsWhateverHoldsItNext` is the expected failure.

A tester also showed, on btcd, that a lone request whose fee at the floor takes it past the whole volume limit is not held, and keeps all new ones out. Holding it was tried, and let them in. But a held request is released only at the market's rate, so it then went on waiting after the floor had fallen, where plan 7 pays it (`TestWorkBelowTheFloorWaitsUnsigned` failed). It would also lose its claim to the funds. A full fix must be able to release it at the floor. `TestALoneRequestPastTheLimitAtTheFloorHoldsUpNoOther` is the expected failure.

**Tests.** `TestOneRequestTooManyForTheFloorHoldsUpNoOther` under both plans, and `TestOneRequestTooManyForTheVolumeLimitHoldsUpNoOther`. A copy of `TestAllFeaturesAtOnce` with random floors and dust limits passed 600 seeds.
