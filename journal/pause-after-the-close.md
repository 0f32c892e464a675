# A pause after the close gave up honest requests for ever

**Found by** an independent tester, from the code. It was reproduced on the plan alone.

**Cause.** A pause holds the waiting requests of any key that has left the policy, even by a routine rotation. A closed group releases none. So three votes to pause, for any reason, could end acknowledged requests for good.

**Fix.** Under version 4, what is held after the close can be released until the resume, by listing the key again. Until then the handover isn't final. `resume` shows what it will not pay, and takes five operators.

Holding nothing in a closed group was the other choice. It would pay a thief whose key was removed just before the pause.

**Test.** `TestAPauseAfterTheCloseGivesUpNoRequestBeforeTheResume`.

**Cost.** Such a group must resume before it can export its handover. Operators who resume without listing the key still give the requests up.

**A twin.** The same tester read that a request whose key was listed again was still given up at the resume, if it then lacked volume. It now stays until the window lets it through, and the handover and the sweep wait for it. `TestAClosedGroupGivesUpNoListedRequestThatLacksOnlyVolume` shows it.
