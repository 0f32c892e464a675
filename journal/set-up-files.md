# Three faults with the files of a set-up

**Found by** independent testers of the documented steps and of the libraries.

| showed as | cause | fix | test |
|---|---|---|---|
| `charter create` failed if a requester was in both `--policy` and a card | The card was appended as a second entry | An entry with the same name and key counts once | `test/cli/setup.txtar` |
| A fleet's lists refused semicolons, tabs, UTF-16 and empty rows | They had their own reader | They share the payout files' decoding and separators | `TestAListReadsAlikeHoweverASpreadsheetSavedIt` |
| A file that was replaced under `sudo` became root's | The rename kept only its mode | The owner and group are kept, where the system allows | `TestAReplacedFileKeepsItsOwner` |
