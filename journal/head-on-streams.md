# HEAD on a stream kept its place for ever

**Found by** an independent tester of the API. After 128 of `HEAD events`, each followed by another call and a hang-up, that requester could open no stream at that signer.

**Cause.** net/http routes HEAD as GET, and throws its body away, so no write ever fails. It also stops watching for a hang-up once the next call's first byte has come.

**Fix.** A stream refuses HEAD as it does any unknown method. It costs nothing.

**Test.** `TestAHeadTakesNoPlaceAmongTheStreams`.
