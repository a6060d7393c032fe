# Bug 872: a cursor from another run or pass skipped results

**How it showed.** An independent tester found it. A script kept its last cursor, and went on to the next run. With a run of 2 frames and then one of 4, the follower got 2 of 4 results, and exited 0.
When the first run was the longer, the check of bug 210 happened to refuse the cursor.

**The cause.** A cursor was a count with two bounds on the run's end. Nothing in it said what it counted.

**The fix.** A cursor begins with a hash of the cluster's name, the run and the pass. A keeper answers 400 to one of another listing, and the command exits 2.

**The test.** `TestACursorResumesOnlyItsOwnListing`.

**The cost.** A cursor is 13 characters longer. A keeper of an earlier build refuses the new form with 400, so a listing that moves to one during an upgrade ends with an error.
A cursor of the old form is still taken, so that followers outlast an upgrade, and nothing can tell which listing it came from.
