# Bug 2314: parameters that were accepted started no program

**How it showed.** An independent test of the guards on input found it. A run was opened with 48 kB of XML as a parameter. Every attempt failed with "argument list too long", and 0 of 12 frames had results.

**Cause.** `$BUTTERFLY_PARAMETERS` is JSON, in which Go writes each angle bracket as six bytes. Linux allows a variable 128 KiB. The check counted the raw bytes.

**Mend.** One function makes that variable, with no escapes for HTML, and the check measures what it makes. So the XML now works. Parameters that are mostly quotes or control characters are refused when they are given.

**Test.** `TestAllParametersThatAreAcceptedReachTheProgram`, which failed first.

**Cost.** None.
