# An answer lacked its times in silence

It was a known issue. A submission waits a second for its times, and a status waits while the order moves. Neither may fail for want of them, since that would hide an acknowledgement or a final status. Nor could a caller tell such an answer from an old record, which never gets any.

**Fix.** The result says `undated`. The clients set it if any signer does, or if their own look-up of the figures fails, and so does the gateway's `itemize`. A liar can therefore mark an old record that has no times. It can't hide the mark.

**Tests.** `TestAnAnswerThatLacksATimeSaysSo`, `TestAResultThatLacksATimeSaysSo` and Python's `test_figures.py`.
