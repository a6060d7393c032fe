# Bug 919: `--param` replaced bytes that are not UTF-8

An independent tester found it.

**How it showed.** A program got other bytes than the user had given, and nothing said so.

**Cause.** Parameters travel as JSON, and Go's encoder writes U+FFFD for such a byte.

**Fix.** `--param` and `--file` refuse them, and so does the Go client in the parameters of a run or a pass.

**Test.** `TestAParameterMustBeUTF8` and `TestParametersThatJSONWouldChangeAreRefused`, which failed first.

**Cost.** None.
