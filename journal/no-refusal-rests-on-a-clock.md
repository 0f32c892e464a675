# No refusal rests on a clock

**The problem.** A final `volume_limit` said that a window was still open. Each fix made the clocks a better witness of that: [steady clocks](steady-clocks.md), [ties](tied-clocks-get-an-answer.md), [reboots](a-reboot-gains-no-time.md), then [freezes](frozen-hosts.md). Three hosts whose uptime and time of day both stood still could still back a false refusal. An honest clock gives only the least time that has passed. That is enough to end a wait, and never enough to show that one is open.

**The rule,** in plan 7. A lack of volume uses up an id only if an empty window has no room for the request either, at the policy's lowest fee rate and with one input. Any other gets `short_of_volume`, which every back end already had to handle. If its present fees are what takes it past the whole limit, the message says so, since waiting for the window would not help.

| option | verdict |
|---|---|
| Demand five backers in place of three | Reasoned only. Five frozen hosts, as after a pause of one hypervisor, still refuse falsely. |
| Hold the request until the window has room | Reasoned only. A stolen key could queue up every later window, and an acknowledged request would wait for days. |
| Keep the refusal for those who ask for it | Reasoned only. They would keep the wrong answer. A cancel gives the same final answer, and is true. |
| Refuse if the amount and its present fees exceed the limit | Reasoned only. A spell of high fees would use up ids, which the bound on fees takes care not to do. |
| **Never final, unless no window has room** | Built. |

**What users lose.** A back end that refunded on `volume_limit` must now cancel first, which is one more call. The Go client, the gateway and the commands already end at once on `short_of_volume`, and payout files check the limit before they send. Such requests are no longer in the list of refused ones. They take no place in a queue, so held requests keep their claims as before.

**Health.** It knew from ten refusals in a row that the limit stops all traffic. Those now have no records, so each treasury keeps the ids' hashes and amounts of its last ten short requests in one page. A retry of one id counts once.

**What went.** Plan 7 no longer keeps a list of reboots and steps ahead, or starts a new slice of the window after one, and the answer that blamed reboots is gone. A tie between clocks is still named in the answer and in health, since it shows a liar that holds the window back.

**A wrong guess.** We expected `witnesses.go` and `windows.cover` to go too. Neither backs a refusal. The first dates the ledger's entries. The second keeps an idle group reading its clocks, so that a reboot prolongs a window by only a minute and its downtime.

**Tests.** `short_volume_test.go`, and `TestHostsWhoseClocksBothStoodStillBackNoRefusalAfterTheWindow`, which was the expected failure. The random histories, the simulation and `test/promises` each fail on a final refusal of an amount that an empty window has room for.
