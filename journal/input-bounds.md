# Inputs that cost far more than their size

## Files

A bound on a file's size was not enough. One run each of the whole command, on a busy machine:

| file | cause | before | after |
|---|---|---|---|
| Payouts: a header and 50 MiB of commas | `encoding/csv` keeps about 96 bytes for each cell of a row | 9.0 s, 4,757 MiB | 0.5 s, 166 MiB |
| Payouts: 26 million bad rows | All were described. It now stops at a million. | 9.2 s | 0.7 s |
| TOML: 30,000 unknown keys, 259 KB | The strict decoder reads the whole file again for each | 37 s | 0.02 s |
| TOML: 100,000 members, 2 MB | Our own search for an error's line counted from the start for each key | over 15 s | 0.6 to 1.2 s |
| TOML: 3 million `{}`, 9 MB | About 600 bytes for each | 5 s, 1,660 MiB | refused unparsed |

Deep nesting was the first suspect, and the library already bounds it.

Checking the length of lines would have been simpler than a limit under the CSV reader, but a quoted cell spans lines, so a row can be long when no line is. The limit first returned an error, and then the reader forgot the line on which an open quote began. It now ends the input there, and replaces the reader's complaint.

For unknown keys, decoding prefixes of doubling length was the first idea. It is still quadratic if the bad keys begin halfway. So one pass compares keys with the type's fields, and the strict decoder still runs after it: the pass can't let anything in.

Still slow: 50 title lines of 65,000 cells take 3.4 s to refuse. The decoder also compares each key of a table with all before it, which is unbounded only in `peer.via`.

Sixty spreadsheet variants of a payout file showed no misreading: 44 gave the expected result, and 16 were refused with their cause. One of those is `2.5000E+04`, which is on purpose.

## The longest URL

A `GET status` for 1,000 ids of 128 characters takes 132 KB, or 388 KB if all must be escaped. The server took 64 KiB, and answered with the library's plain-text 431. The clients use `POST`, and never met it.

| option | verdict |
|---|---|
| State a smaller limit for `GET` | Takes back a stated limit, and the error is still plain text |
| Raise the limit to 512 KiB | 2,048 strangers could hold 1 GiB of unfinished heads, where they held 128 MiB |
| Make long heads wait for a place | A flood then holds the places, and locks real callers out |
| **Raise it, and keep at most 128 strangers whose heads passed 64 KiB** | Chosen. It adds 56 MiB of heads, and uses the listener's rule that the largest source loses its oldest. |

Only the last was built. Bodies are not counted, or a burst of large batches on new connections would displace each other. With curl, 1,000 escaped ids got 200, 1,001 and 1,300 got `too_large`, and 2,000 got the library's 431, which no handler sees.
