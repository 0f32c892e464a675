# Lists showed new requests without their time

Found by an independent tester of clients' records, in about 30% of the rows of a reader that followed a load. A reader that pages on never sees those rows again.

**Cause.** A request is dated a few rounds after it is recorded. Statuses waited for that, and lists didn't.

**Fix.** A page with such a row waits as a status does. The test is `TestAListWaitsForItsRequestsTimes`. That page costs one more read of the group.
