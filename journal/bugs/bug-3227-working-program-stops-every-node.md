# Bug 3227: a program that had worked kept every node from starting (mended)

**Who found it.** An independent attack on the mends of the map.

**How it showed.** The command was `flock lock -c SCRIPT`, with a variable in the script. After the upgrade, 13 of 13 nodes refused the file.

**The cause.** The mend of bug 2123 knows shells by their names, and every node made that check as it started.

**The mend.** Only `cluster check` makes it, and a change of the map for new commands. `init` warns. A worker passes over an argument of several words.

**The test** is `TestNoProgramGetsAVariablesNameForItsValue`.

**The cost.** None.
