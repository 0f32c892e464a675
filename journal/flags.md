# Flags that paid, or dropped a payment, by accident

**Found by** independent testers of payout files and of the libraries.

| command line | did |
|---|---|
| `--file a --file b` | paid only `b`, with exit 0 |
| `--results $UNSET --dry-run` | paid, and wrote its results to a file named `--dry-run` |
| `--after 0100`, `--threshold 010` | read octal |
| `--file payouts.jan`, then `payouts.feb` | replaced the first one's result file |

**Cause.** Those are pflag's defaults. The last came from dropping any extension.

**Twin.** A quoted unset variable gave a flag's default: another requester's key for `--key`, no limits for `--policy`, and none of the predecessor's ids for `--handover`.

**Fix.** Before any command starts, `checkFlags` parses its line again, and refuses two different values, an empty one, and a flag as a value. Integer flags drop leading zeros. Only `.csv`, `.tsv` and `.txt` are dropped from a result file's name.

**Cost.** A script can no longer override a flag by repeating it.

**Test.** `test/cli/mishaps.txtar`.
