# A changed id or another key paid a row twice

**Problem.** A paid row that was ticked off as `DONE invoice-0` was paid again, since only `#`, `//` and `--` were known as marks. A second requester could pay a whole file again, and replace the results that showed the first payments.

**Fix.** A new row is a repeat if an earlier request has its address and amount, the file lacks that request's id, and either the file's results have that request or the ids are alike. So is a row that the results show as sent and the group doesn't know. `--repeats` must give their exact number: a bound would become a habit.

**What is alike.** Edit distance was rejected on paper: `pay-01-ada` and `pay-02-ada` are one edit apart and must pass, while `DONE ` is five. What separates the two is that a mark adds text, and a new period replaces some. So ids are alike if one's letters and numbers hold the other's, with no number split. The model of what a spreadsheet makes of each number and date is gone. Two figures are alike if they are written in different styles, or one is the other rounded. At the first try that caught every pair in the old tests but `wahr` and `TRUE`, which now count as two styles. Three pairs that passed are now repeats: `abc` and `ABC`, `a-01` and `a-1`, `1.5` and `15`.

One list of words stays, in `value.go`. Result files need it to mark `Okt 24` as text, and it can only make the comparison wider.

**Next month under the same file name.** By the rule on results alone, a payroll that is saved over last month's is all repeats. It passes if the file shares no id with its results, all that those sent is confirmed or refused, and the ids differ only in numbers and months. The price: a list that is paid in full and then numbered anew passes too. Nothing tells it from next month's. Random ids under one file name need `--repeats`.

**A long history.** Signers have no index by payment. The command lists the latest 100,000 requests or more, and looks up each new id's likeliest earlier forms. Those include two lost spaces, but not every padding. Whole numbers no longer read the whole history, so an old `1e5` behind a new `100000` is found only in the results or among the recent requests. Dates and rounded numbers still read it all.

Dry runs after 500,000 requests, on four cores shared with the group, on a busy machine. Every row and request is the same payment, which is the worst case. The old and new programs ran in turn.

| file | 0.4.0, s | now, s |
|---|---|---|
| 10 order numbers | 5.1, 3.6, 3.5 | 1.4, 1.1, 0.9 |
| 10 ids with a word | 0.08, 0.07, 0.05 | 1.2, 1.1, 0.9 |
| 10 dates | 4.7, 4.2, 3.7 | 3.6, 3.2, 4.0 |
| 10,000 ids with a word | 0.4 | 4.2 |
| 100,000 | 2.5 | 6.9 |
| 1,000,000 | 19.7 | 23.0 |

Ids with a word are slower, because 0.4.0 compared them with no history at that length. Matching requests are held in memory, so ten dates took 330 MB against 65. The slowest case was 500,000 new rows beside the results of 500,000 others: 28.9 s, and 21.6 s once each request was indexed only once and series were found without regular expressions (one run each, both changes together).

**The results were not a record.** They were written when a run ended, and only the newest file was read. On the real programs a row was paid twice, with no flag, in three ways: a second requester ran the file while the first still waited; the command was killed, and an id then replaced; a second requester paid its own rows with `--only`, which set the first's results aside, and then ran the whole file. Now a run writes its rows to `NAME.results.sending-REQUESTER.csv` before it sends any, and removes that once each has an answer. Every run reads those lists, and the results that were set aside. A requester's own list is checked with the group, so resuming needs no flag. Another's counts as sent. A column for the requester would have done the same, but changes a documented format. Two runs that both checked before either sent still missed each other, so they now [take turns](mended-fixes.md#two-clerks-at-once).

A fourth way: with `000456` paid and left out by `--only`, `456` was paid again, since a left-out row counted neither as a row nor as missing.

**Tests.** `records_test.go`, `repeats_test.go`, `likeness_test.go` and `test/cli/stated.txtar`.
