# Bug 210: a follower that resumed after a corrected end had the wrong results

**How it showed.** An independent review listed a run that had been ended too short, corrected the end, and resumed. The follower never got 10 of 20 results, and exited 0. With a shortened end it kept 10 too many.

**Cause.** A cursor was only a count of the ledger's results, while a listing leaves out those beyond the run's end.

**Fix.** A cursor also has the least and the greatest end that list the same results up to it. With any other end the keeper answers 409, and the clients say to list again from the first.
A listing checks that when it begins and before it ends.

**Tests.** `TestACursorHoldsOnlyForTheEndsThatListTheSame` and `TestAFollowerIsToldWhenWhatItWasGivenNoLongerStands`.

**Cost.** A cursor is no longer a plain number. One of the old form is still taken, unchecked.

An independent review read the cursor against an end that is withdrawn, or that changes during a listing, and it held. Python's `wait` passed on the error, though it gives its caller no result; see bug 211.
