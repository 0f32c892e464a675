# Three fast clocks misdated the books

**Found by** the plan's own tests. It was a known issue.

**How it showed.** Three clocks ran a day ahead for one epoch. Every later row was dated a day ahead, and periods became final early.

**Cause.** The books took the third-highest clock, since three reports apply a deposit. After an idle spell, three fresh clocks beside four old readings look just like three fast ones.

| option | verdict |
|---|---|
| Cap it a minute past the fifth-highest | With two signers down, one slow clock would hold the books back. |
| Let the time fall again | A final period could gain rows. |
| **Follow the majority of running signers when the leaders are over a minute ahead** | Built. Seven bear three fast clocks or three slow ones. |

**Fix,** in plan 6. In such a dispute, the books date nothing and apply no entry until every running member has voted again, or 64 epochs have passed. My first version checked at every dispute, and kept an idle group busy. Now only something to date begins a check.

**Cost.** While the dispute lasts, confirmations wait for one more vote each minute, or up to 64 epochs if a member withholds it. Four slow clocks now hold the time back, where it took five.

**What remains.** A majority of fast clocks still puts the time ahead, and nothing brings it back. If a deposit's three reports are the only blocks after an idle spell, one slow clock among them dates it before that spell, as it did.

**Tests.** `TestTheBooksRecoverFromThreeFastClocks` and `TestTheBooksGoByMostClocks`.
