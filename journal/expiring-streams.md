# Go's Events ended with a false, final bad_credential

**Found by** an independent tester of the clients, with proxies that shortened the credential's life. By the code it took 6 to 12 hours and nothing else.

**Cause.** The three streams share a credential, and the signers end them in the same second. Three equal objections are believed.

**Fix.** A stream that has spoken and then ends with `bad_credential` counts no objection, and is opened again with the present credential. If that is really bad, three signers refuse it at the opening. A timer would not do, since the signers' clocks may be hours ahead. It costs nothing.

**Test.** `TestEventsOutliveTheirCredential`.
