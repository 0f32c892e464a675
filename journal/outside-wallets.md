# Addresses in other wallets

## The descriptor's first address

Index 0 of treasury 0 is the charter's own address, which has no marker. But the ranged descriptor has a child 0 too, and it is the first address that another wallet hands out. At first nothing watched it.

| option | why not |
|---|---|
| Say in the manual that addresses count from 1 | A wallet doesn't read the manual. |
| Let index i be child i − 1 in treasury 0 | Neither ledger would change. But whoever derives by descriptor would credit each deposit to the next customer. |
| **Give child 0 a reserved index, watched along with index 1** | Chosen. Users see it as index 0, like the home. |

## The clients

The marker's chain code is a hash of the charter's fingerprint. The Python client worked out another fingerprint for a charter with `addresses` or `[bitcoin]`, since it passes over fields that it doesn't know. That used to mean refused calls. Here it would have meant addresses that nobody watches. So `Addresses` takes the fingerprint too, and refuses a file that doesn't match.

The shared vectors in `client/testdata` came from BDK 3.1.1, given the printed descriptors. Five BDK wallets sign a spend of every coin of three treasuries, and four can't. Bitcoin Core was not tried.

## Speed

`go test ./internal/base/bitcoin -run '^$' -bench Derive` first gave 39 µs for one address, 12 each for four, and 2.0 each for 256 of one treasury, with AVX-512 IFMA. So signing and assembling derive a whole job's at once.
