# A process's second group couldn't be reached with RootCAs, or by curl

**Found by** an independent tester of the libraries.

**Cause.** A process picks its identity key by the TLS server name. With `RootCAs` the Go client sent the host's name, and curl always did, so both got the first group's key.

**Fix.** With roots, Go tries the host's name and then the key's. The recipe asks for the key's name, through `--connect-to`.

**Cost.** Such a client makes two handshakes for each new connection to a later group.

**Tests.** `TestASecondGroupOfAProcessIsReachedWithRootsSet`; `TestCurlRecipe` runs the new recipe.
