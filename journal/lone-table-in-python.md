# Python could not read a charter with a lone `[policy.requester]`

A lead from an independent tester of the clients. Go's decoder reads a single table where an array of tables is expected, so signers ran such a charter. The Python client raised `TypeError`.

It now does the same for requesters, and for a directory's lone `[treasury]`. `test_fingerprints_are_the_programs` compares such a file with `quorate charter show`.
