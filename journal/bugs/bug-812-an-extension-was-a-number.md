# Bug 812: `send --follow` took the digits of an extension for the frame's number

**How it showed.** An independent tester found it. A checksum file `run7-000000.raw.sha256` was saved as frame 256, and `.uint16` and `.7z` went the same way. The true frame then got 409.

**The cause.** The mend of bug 110 knew only extensions of up to five characters that begin with a letter.

**The fix.** A last part that mixes letters and digits, or follows a number and an extension, is an error unless it ends in a number of four digits or more.

**The test.** The new rows of `TestAFileIsNotSentUnderAGuessedNumber` failed before.

**The cost.** A name such as `run7.frame12.raw` is now refused, and must be changed.

**An independent tester** played the script that had shown this on a real cluster after the mend, and it held.
