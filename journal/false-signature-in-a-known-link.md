# A liar could leave a false signature in a signer's chain of eras

**Found by** seed 800084000107, in which a signer began an era whose chain the founders' committee refused.

**Cause.** A chain's signatures are checked only on the links that the reader lacks. An era that changed no member was then stored with its sender's own bytes of the
chain. So a liar could spoil a signature on an earlier link, and the stored chain would fail for any reader that knew only the charter.

**Fix.** The member keeps the era with the chain that it has checked itself.

**Test.** `TestAnEraIsKeptWithNoFalseSignatureOnALinkThatTheMemberKnows`.
