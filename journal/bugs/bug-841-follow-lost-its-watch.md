# Bug 841: `send --follow` saved half a file after its directory was made anew

**How it showed.** An independent tester found it. The directory was removed and made again between two looks. A file that was then written in place was sent when half of it was there.

**The cause.** The kernel's watch was on the old directory, and its end was taken for an ordinary event. The listing went by name.

**The fix.** The command stops with an error when the watch ends, or the name means another directory.

**The test.** `TestAFollowerStopsWhenItsDirectoryIsReplaced` fails without the mend.

**The cost.** Whoever replaces the directory must start the command again.

**An independent tester** played the script that had shown this on a real cluster after the mend, and it held.
