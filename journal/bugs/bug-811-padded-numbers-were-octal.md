# Bug 811: `send --first 000012` saved frame 10

**How it showed.** An independent tester found it. The command exited 0, and the true frame 10 then got 409. Padded numbers are the project's own habit.

**The cause.** The flags' library reads a leading zero as octal. That held for `--frames` and `--span` too.

**The fix.** `cli.Main` has every flag of both programs that takes a whole number read it as decimal.

**The test.** `TestAPaddedNumberIsDecimal` failed before.

**The cost.** Hexadecimal numbers are now refused.

**An independent tester** played the script that had shown this on a real cluster after the mend, and it held.
