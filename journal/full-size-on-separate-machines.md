# Full size on separate machines

## The questions, written before any machine was borrowed

On one host a kill keeps the page cache and every write, and a signer's core runs no network stack of its own. So three questions need separate machines.

1. When all seven one-core signers lose power at 2,000 requests a second, at full size, do payments resume within 5 s, and does every request end within 10 s?
2. What do five one-core signers carry for ten minutes, while the other two return?
3. What is the smallest machine on which five hold 10,000 a second?

Nine machines in four sites answer those: seven signers, a ledger node and a load host.
