# One key's streams exhausted a signer's memory

An independent tester of the API's guards crashed a capped signer with 3,200 streams over 800 treasuries.

**Cause.** A stream kept its largest buffer for life. Pages under way had no common bound, and neither had all keys' sure shares.

**Fix.** Large buffers are borrowed for a run. Keys share 65,536 items under way, and pages of up to 16 are exempt. No key's sure shares exceed what is left free. The same load now takes a signer from 411 to 737 MiB.

**Cost.** A key has at most 4,096 streams at a signer. A page that finds no room is read again. The bounds are for each group.

**Test.** `TestOneKeysStalledStreamsHoldBoundedPagesAndStopNoOther`, and `api/stream_test.go`.
