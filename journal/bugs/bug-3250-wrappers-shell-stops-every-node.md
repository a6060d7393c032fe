# Bug 3250: a wrapper's command line kept every node from starting (mended)

**Who found it.** An independent attack on the mends of programs.

**How it showed.** A wrapper handed its argument to a shell. 12 of 12 nodes refused the file.

**The cause.** That of [bug 3227](bug-3227-working-program-stops-every-node.md).

**The mend.** The same.

**The test** is `TestNoProgramGetsAVariablesNameForItsValue`.

**The cost.** None.
