# Bug 2123: a program got a variable's name for its value (mended)

**Who found it.** An independent test of programs.

**How it showed.** A command with no shell had `gain=$BUTTERFLY_PARAM_GAIN` as an argument. All 10 outputs were made with a gain of 0.

**The cause.** A worker replaces only paths, and leaves the rest for a shell, even if there is none.

**The mend.** `cluster check` refuses a command in which any other `$BUTTERFLY_` variable stands outside the script that follows a shell's `-c`. So does every change of the map, unless that command is already in use.
A program that is started for each task also fails if an argument of one word is left with such a variable, or with a `$BUTTERFLY_FILE_NAME` that its pass lacks. At first nodes refused such a file too, which was bug 3227.

Replacing the variable was rejected. The argument may be code for awk, ROOT or Python, and a pass must not be able to give a worker any. A resident program has no one value either.

**The test** is `TestNoProgramGetsAVariablesNameForItsValue`. It fails without the mend.

**The cost.** A new command that reaches a shell by another name, such as `flock FILE -c SCRIPT`, must now say `sh -c`.
