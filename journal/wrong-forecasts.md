# Three wrong forecasts

**Found by** independent testers of recorded histories and of the Bitcoin adapter. The fixes change only answers, and cost nothing.

| how it showed | cause | fix | test |
|---|---|---|---|
| An estimate called two small items short or refused, though the same list paid both. | An unfunded item before them was counted against the funds and the volume. | It takes nothing. | `TestAnEstimatesUnfundedItemTakesNothingFromThoseBehindIt` |
| On Bitcoin, a payment cost 3,300 satoshis after an estimate of 2,870. | Where coins are few, a payment splits its change. | The estimate asks the same rule. It is one output too high if the change proves too small to split. | `TestAnEstimateOnBitcoinHasTheSecondOutputOfChange` |
| A request for exactly the volume limit said for ever that it "will be paid". | The text compared its amount without fees. | It says that the limit must rise. | `TestARequestThatOnlyItsFeesTakePastTheLimitIsPromisedNothing` |
