# One signer's clock refused an approval for good

**Found by** reading the code, in an earlier review of which errors are final. A signer with a fast clock answered `invalid_approval` to a vote that was in date.

**Fix.** That clock now only raises the doubt. The signer takes a barrier, of the kind that unknown keys share, and goes by the group's time. Dropping the check was simpler, but an honest signer would then order an expired approval after an idle spell, when the group's time is old.

**Test.** `TestOneSignersClockRefusesNoApproval`. An expired approval now costs a barrier, at most four a second.
