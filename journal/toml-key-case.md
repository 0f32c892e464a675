# Keys that differ in case replaced each other

**Found by** an independent tester of the libraries. A policy had `deny = [A]`, and someone added `Deny = [B]`. The charter denied only B, and A was paid. `[[Requester]]` after `[[requester]]` dropped the first requester.

**Cause.** TOML has two keys there. The decoder matches struct fields in any case, but looks for repeated keys exactly, so the later one won. Our own strict check folded case too. Every TOML file of the product took that path.

**Fix.** The check remembers how each field of a table was spelt, and refuses a second spelling, with both and the line. Each row of a list starts afresh.

The proposed fix was to compare exactly. That would refuse a hand-edited charter or configuration with a lone `Threshold`, which released programs run on, and which means only one thing. So a lone key is still read in any case, and the two readers that disagreed with that now agree:

- `File.Has` was exact, so `Deny = [...]` alone counted as a missing limit.
- The Python client's `tomllib` is exact, so it derived another fingerprint, or raised `KeyError`. It also refused a byte order mark that the signers accept.

**Cost.** A file with both spellings no longer loads. Deleting the earlier one gives what earlier releases read, and so the same fingerprint.

**Tests.** `TestKeysThatDifferOnlyInCaseAreRefused`, `TestALoneKeyIsReadInAnyCase`, and Python's `test_an_edited_file_is_read_as_the_program_reads_it`.
