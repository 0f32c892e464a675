# Screening deposits

**Problem.** In a trial as an exchange, a tainted deposit was spent by the next withdrawal of like size. Nothing could freeze a coin.

**When a deposit gets its event.**

| option | verdict |
|---|---|
| At its confirmation, with a flag | Lost. A back end of 0.6.0 ignores the flag, and credits it. |
| At its release, as any deposit | Chosen. A frozen coin is in no pool, total, list or stream, so no picker and no old reader needs to know of it. Later moves of old wallets take from the pool, and so leave it alone too. The cost: `confirmed_at` is the release's time, and a screening service must poll. |

The freezing still has an event, which no stream shows. Statements are read from events, and must be the same up to one cursor at every signer.

**A release takes effect once its epoch is committed.** An epoch after an idle spell can have a stale time, and would have put the credit in yesterday's statement. So clients wait for the status `released`. Otherwise a withdrawal just after the answer could be refused for lack of funds.

**New forms of change.** Release 0.6.0 refuses a block with an unknown tag in a policy, so a liar could have split a group that is half upgraded.

| option | verdict |
|---|---|
| Spell the setting as a reader with a fixed key | Lost. Plan 6 would enact it and screen nothing, and a return would need another trick. |
| Put the whole change in an envelope, as amendments are | Chosen. It covers policies, creations and returns. Hex halves the room, so such a policy holds 61 KB. |

The commands of 0.6.0 set `Informed` by themselves, so that mark can't show that voters saw the setting go. A policy that removes it is sealed too, and those commands can't approve it.

**A salvage.** Leaving frozen coins behind fails: coins from before the checks keep the successor from resuming. So each moves alone. To mark those moves for the successor, a count of hops was considered, but a transaction with hops is not taken for a move, and plan 5's sweeps can bear any count. So the successor freezes all that a move brings, and an approver releases the cleared funds. That is why releases work in a pause.

**Left out.** Operators can't release, since that would need a tally, as rejections have. There is no webhook for a freezing, and no vote that returns several coins.

**Cost without the setting.** `BenchmarkTreasuries` with 300,000 coins, old and new in turn on a busy machine, in µs a request: 33.8 and 34.7, 32.4 and 28.7, 35.5 and 33.4. That is within the noise. Such a treasury stores no new byte.
