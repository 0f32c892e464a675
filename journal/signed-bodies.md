# What a requester signs, and what the API costs a signer

Every signer must check that a requester asked for a withdrawal, and a requester should need no more than curl and openssl.

| option | for | against |
|---|---|---|
| a signature for each withdrawal | simple | 52 µs at every signer, which is the whole budget at 20,000 a second |
| a signature over a binary encoding of the batch | small blocks | every client language needs the encoder |
| **a signature over the exact HTTP body** | nothing to canonicalize | blocks carry JSON, and every signer parses it |

The first two were rejected on paper. The third makes the parser part of the protocol, so it guesses nothing: repeated or unknown fields, and amounts such as `1e3`, make an item invalid. The JSON library's own checks for repeated names and bad UTF-8 would refuse the whole batch, so they are off, and each item checks for itself. A fuzz test compares every accepted item with the standard library's reading.

Reads carry a signed expiry time, and not a signature for each call. A signer verifies it once and remembers it. Expiry and the key's place in the policy are still checked on every call, and on every run of events.

## Cost

On one core of a busy shared machine, in batches of 200 with P2WPKH addresses (`go test ./internal/core/request ./internal/server/api -run - -bench . -cpu 1`):

| work for each withdrawal | paid by | at first | now |
|---|---|---|---|
| parsing, with the address | every signer | | 0.7 to 1.2 µs |
| the whole POST handler: signature, parsing, answer | one signer | 5.4 µs | 2.3 to 3.2 µs |
| encoding one event | the stream's signer | 1.8 µs | 0.3 to 0.5 µs |

Results were encoded by hand from the start, on the guess that JSON would be the cost. The cost was the library's bech32 encoder, with four allocations for each address. `bitcoin.AppendAddress` replaced it.

## Final and not final

A false "final" makes a client pay again under a new id, so errors lean the other way.

- An error code that the client doesn't know is not final.
- "No such treasury" was a final 404 at first. But a signer also says that when the group has failed there or moved, while the others may be paying. It is now `unavailable`.
- `unknown_requester` is final only for that call. A key can be removed between two tries, so both clients report an unknown outcome if an earlier try may have been ordered.
