# Paying a file once, after a spreadsheet has saved it

## The problem

The group pays an id once, so a second run of a file is safe only while its ids stay the same. A spreadsheet changes them. We opened a CSV of 22 awkward ids in LibreOffice Calc, with detection of special numbers on, and saved it again. Eleven came back different, among them:

| written | saved |
|---|---|
| `00042` | `42` |
| `1234567890123456789` | `1.23456789012346E+018` |
| `1e5` | `100000` |
| `1.10` | `1.1` |
| `=1+1` | `2` |

Each is a new id, and so a second payment. Amounts have the same trouble: `1.500` is 1,500 satoshis or one and a half of something.

## What we chose

- **No local state.** A run looks every id up, and sends what is not yet confirmed. A journal of sent rows beside the file was considered and not built: it would be lost or stale exactly when the file is copied or saved under another name, and the group already has the truth. The look-up costs about a second for 100,000 rows.
- **All or nothing before sending.** Any bad row, repeated id or conflict stops the file. So does a total above the balance, because a refusal uses up its id.
- **Exports mark fragile ids with an apostrophe.** All 22 ids came back unchanged through the same spreadsheet, and a dry run of the saved file found no new row. The other common form, `="007"`, is read but not written: it is a formula, and a spreadsheet saves only its value, so it protects for one round trip.
- **Damage that can be seen is refused:** exponents, decimals, dates and error values. Lost zeros can't be seen in the file, so for numeric ids the group is asked whether a zero-padded form made the same payment. Each id costs up to 19 look-ups, so at most 1,000 ids of a file are sampled; a spreadsheet damages the whole column.
- **An amount is accepted when it has one reading,** not when the file's locale seems to settle it. A guess from the separator would be wrong by a factor of a thousand.

## What went wrong

- The first date pattern refused `may-001`, which was the manual's own example. A month before three digits is not a date.
- The first rule for long numbers refused every id of 16 or more digits that ended in zeros, which is one in ten honest 16-digit ids. Now most of a file's long ids must look rounded.

## What still gets through

`1e5` to `100000`, `true` to `TRUE` and `$5` to `5` leave an ordinary id, and nothing shows that it changed. The dry run's count of new rows is the only guard. Excel was not tried.
