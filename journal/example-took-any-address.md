# One customer's address stopped the example's payouts

Found by an independent tester of the gateway. An address of 50,000 characters made each call `too_large`, and the example sent that batch again for ever.

**Fix.** The example takes an address of at most 90 ASCII characters, and sends 250 withdrawals a call. Those fit even if JSON escapes every character. `TestTheExampleKeepsItsBooksThoughItIsKilled` tries such an address. A long queue takes twice as many calls.
