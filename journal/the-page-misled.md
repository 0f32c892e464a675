# The page left out money, and offered old addresses

**Found by** an independent tester, in Chromium.

**How it showed.** A treasury with 2.77 BTC frozen showed a balance of 0, and advice to deposit. Written-off and uncredited sums were nowhere. A signer that was cut off offered an old wallet's address, or a retired treasury's, as the present one. A leaver said that no coins were being moved. The group's rates stood under one treasury's title. On a phone the sums were out of view, and the field for an id moved while it was in use.

**Cause.** The page took a zero for a fact. Rules that it had not read meant "not retired", and figures that it lacked meant "no moves". It had also not followed screening and closings.

**Fix.** An address is derived only after the group has answered, and only for a treasury that is open. What a signer lacks is called unknown. The frozen, written-off and uncredited sums are shown. Narrow tables wrap, and a refresh keeps the field in its place. The list of treasuries turns its pages without changing the chosen one.

An address with the mark "may be old" was the other choice. Someone who copies an address doesn't read the mark, and a payment to a closed wallet is not credited.

The badge of a treasury at its volume limit is still `no-funds`, since the runbook is ordered by those names. The line below it names the limit.

**Tests.** All of `admin/misleading_test.go`, one of them in a browser over TLS. `TestAFrozenDepositGoesBackThroughAReorganisationAndAnotherIsReleased` reads the page on Bitcoin. `TestThePageKeepsUpWhileItIsInUse` selected the address and lost its quorum, so it now selects a member's name.
