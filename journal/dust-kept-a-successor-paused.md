# Dust kept a successor paused

**Found by** an independent tester of the operator's tools. A treasury had two coins of 330 satoshis and an unpaid id of 600. `move` found nothing worth moving, and `resume` said to move the funds first.

**Cause.** The resume counted coins gross, and the move net of fees.

**Fix.** A deposit counts less its input's fee at one satoshi a vbyte, below which no policy goes.

**What stays.** An id of a few hundred satoshis can still fit what is too little to move, since payees' outputs can be smaller than the successor's, and change counts gross. The error now says to pay that treasury more.

**Test.** `TestDustThatCanPayNoIDHoldsUpNoSuccessor`. There is no cost.
