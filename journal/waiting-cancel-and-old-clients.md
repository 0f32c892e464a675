# A waiting cancel stopped the clients of 0.4.0

**Problem.** One operator voted to cancel a held request in an upgraded group. While that vote waited, `rules show`, `withdraw --file` and `pause` of 0.4.0 all exited with 1. They read the rules, and fail on an action in `pending` that they don't know. A vote waits for a day by default.

| option | result |
|---|---|
| Show cancels only to operators | Not built. An operator's old `pause` would still fail. |
| Have new clients ask for them with a header | Not built. It gives one read two answers. |
| List cancels and assigns in `pending_decisions` | Chosen. Old clients skip unknown fields, and these actions change no rule. |

`TestTheClientsOf040WithdrawAndRead` now runs with such a vote waiting.
