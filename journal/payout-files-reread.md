# A second tester of the mended payout files

**Found by** an independent tester who read the first fixes.

| showed as | cause | fix |
|---|---|---|
| `amount,sats` paid the fiat figure | Only a few whole names counted as a rival | Any other column that says satoshis is one. A fee's only raises a doubt. |
| Rows marked under `Paid?`, `isPaid` or `payout_txid` were paid | Names had to match whole | They match in part, and 64 hex digits are a txid |
| `Payouts in naira` | No list of currencies is complete | Any word in a unit's place is a doubt |
| `Smith,John` paid the date, and our own message advised that form | Only the space gave it away | So does a date's column with no digit |
| `1500,95` in a column with no name; a header with no line end took the first row | Not looked for | Refused |
| `R2027` was saved as `$2,027.00`, and paid again | A currency's letters passed for a word | An unmarked id that looks like money is refused |
| Under `timeout`, 21 of 25 runs on one core left no result file | It sends its signal twice, and a second one killed | A repeat within a second is ignored |
| **25 sound files were refused**, such as a postal address with a ZIP code, or "Prepared by: Bob" | The first fixes took weak evidence for proof | See below |

**Two strengths of evidence.** A word that is surely a unit stops a file. One that only may be is a doubt, and stops it if an amount has decimals, as money does and satoshis needn't. A cell of several lines must fit the columns to count as rows. A split name counts only if the row would also be a payout with the cells joined.

**Wrong guess.** The narrower rule for joined rows first wanted all three columns on one line. With 150,000 seeds the property test lost nine rows to that, each with ditto marks and a spoilt address. It now wants only the amount in its place.

Seed 119903 then paid a name as the id: a ditto mark and a stray quote joined two cells, and a lost pair of quotes split another. A cell that begins with the separator, before the last of the three columns, is now refused.

The exemption for `KYC status` first took in every name of two words, so the tester got `completed` under `withdrawal_state` paid. Now only listed subjects are exempt. The same round let `fr` under `language` count as francs, and any hash as a txid; both were narrowed.

An independent tester of the clients then had a whole figure in yen paid beside `sat` and `Net of fee (sats)`, which only raised a doubt. Now only the plain names of a fee do, and `sat` is no Saturday if it has three digits and no Friday beside it. `ALL` and `TOP` in a cell were a lead too, and were already refused.

The list of currencies' names had only about twenty, so "Payouts in tenge" and "in Kuwaiti dinars" were paid as satoshis. It now has the English names of most, also after an adjective (`TestACurrencyByItsNameInATitleIsRefused`). A payee called Sol or Lari now needs `amount (sats)` if amounts have decimals. Refusing every word after "in" was weighed and dropped: it stops "paid in full", and still misses "Tenge payouts".

**Limit.** A currency that no list has, named in a title above whole numbers, is still taken for satoshis, since "in cowries" has the form of "in Europe". `TestAnUnlistedUnitAboveWholeNumbersIsRefused` is expected to fail.

**Tests.** `read_test.go`, `TestARowThatTheFileCallsSettledIsNotPaid`, `test/cli/mishaps.txtar`.
