# A newcomer under the leaver's name hid an exposed key

**Found by** a reviewer. It was listed as a limit, and a test demanded it.

**How it showed.** The third departure needed no `--exposed` if the newcomer kept the seat's name, though three former operators and two liars could then spend.

**Cause.** The group told a rotation from a departure by the name, which proves nothing.

**Fix.** Under plan 8, and in every command, each new identity counts the seat's wallet keys as exposed. The check of names in `keygen` is gone. Plan 7 keeps its own rule, as `CheckUnderPlan7`.

**Cost.** An honest rotation counts too, until its wallets are closed.

**Tests.** `TestAThirdRotationMustAcceptItsExposure`, and `TestAThirdDepartureMustSayThatItExposesTheWallet`, whose line on rotations is now the opposite.
