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
- **All or nothing before sending.** Any bad row, repeated id or conflict stops the file. So does a file that the treasury might not admit whole, because a refusal uses up its id ([dry-run.md](dry-run.md)).
- **Exports mark fragile ids with an apostrophe.** All 22 ids came back unchanged through the same spreadsheet, and a dry run of the saved file found no new row. The other common form, `="007"`, is read but not written: it is a formula, and a spreadsheet saves only its value, so it protects for one round trip.
- **Damage that can be seen is refused:** exponents, decimals, dates and error values. Damage that can't be seen in the file is found by comparing it with the history; see below.
- **An amount is accepted when it has one reading,** not when the file's locale seems to settle it. A guess from the separator would be wrong by a factor of a thousand.

## What went wrong

- The first date pattern refused `may-001`, which was the manual's own example. A month before three digits is not a date.
- The first rule for long numbers refused every id of 16 or more digits that ended in zeros, which is one in ten honest 16-digit ids. Now most of a file's long ids must look rounded.

## Damage that can't be seen

Release 0.1.0 looked up the zero-padded forms of a sample of 1,000 numeric ids, on the guess that a spreadsheet damages a whole column. It paid `000456` after `456`, since it looked one way only, and `999` after `0999` in a long file, since only some ids of a column have zeros to lose.

| option | verdict |
|---|---|
| Look up every spelling of every row | On paper: up to 19 look-ups a row for zeros alone. The spellings of 100000 (`1e5`, `+100000`, `=50000*2`) have no end, and a rounded number's originals can't be listed. |
| That for long histories, and the list for short ones | On paper: two mechanisms, and a check that weakens unseen as a treasury grows |
| **Read the requester's whole list, if the file has a fragile new id** | Chosen. It took about 0.25 s for 100,000 requests, while a list was one signer's word. It is linear, so a treasury with tens of millions of requests waits minutes. Ids with a word skip it. |

An id maps to the values that it is and that it may become (`meaning.go`). A match counts only with the same address and amount, so the relation can be generous. It can't be simply "both are numbers": a salary recurs under `1001` and `1002`.

The first rules came from memory of what spreadsheets do. We then had LibreOffice Calc save 20,000 random ids, with detection of special numbers on, and checked each changed id in both directions:

| rules | changed | refused by the reader | found as twins | missed |
|---|---|---|---|---|
| From memory | 2,442 | 1,347 | 848 | 247, such as `7+` to `7` and `0007am` to `07:00:00 AM` |
| Any odd figure may become any value | 2,442 | 1,347 | 1,084 | 11 |
| Those mended | 2,442 | 1,349 | 1,092 | 1: `=a7`, which became another row's cell, and is now refused unless marked |
| The same, on 20,000 new ids | 2,460 | 1,362 | 1,098 | 0 |

Not covered: Excel and other locales were not tried. An id sent through the API as `'abc` or with a space at its end is not found from a cell that holds exactly `abc`, because plain words don't read the history.

## Exports under another separator

`a;=1+1` was exported bare, and ran as a formula in a spreadsheet that also splits at semicolons. Quoting it is not enough: a reader that splits at semicolons alone sees the quote in mid-cell and ignores it. An apostrophe after the semicolon would have changed the meaning of cells in old result files. A full-width semicolon can't occur in an id, so it is reversible. Each set of 20,000 exported ids came back unchanged from LibreOffice under commas, semicolons, tabs, and all three.

## Ignored columns were not harmless

A `currency` column turned 1,500 dollars into 1,500 satoshis, and two ditto marks made valid CSV in which one row was a note of the row above. Refusing all unknown columns, or all cells with line breaks, would refuse ordinary files. So a cell is refused if it names a unit, or if it holds a line break and an address between separators, which any two joined rows must leave in it.
