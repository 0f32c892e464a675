# Python's pin turned off under another TLS library

**Found by** an independent tester of the libraries. After `truststore.inject_into_ssl()`, or with `pip-system-certs` merely installed, servers with any key got signed batches and the read credential. Three of them made `withdraw` return `CONFIRMED`.

**Cause.** The context turned all checks off, and hung the pin on `sslobject_class`. A package that wraps or replaces the context never calls that hook, so the failure was open. We had chosen the hook so that no HTTP library could send a byte before the check, and had not asked what happens if nothing calls it.

**Fix.** `PinnedConnector` compares the peer's key itself, each time a call takes a connection, pooled or new. No TLS object, no certificate or another key all refuse. It overrides aiohttp's public `connect`. Reaching into truststore's inner context would have mended one package only.

The Go client has no such mistake: its check is a field of the `tls.Config` that its own transport uses.

**Cost.** One cached look-up of the certificate for each call. Not measured.

**Test.** `test_tls_is_pinned_under_a_library_that_calls_no_hooks`.
