# Bug 2123: a program got a variable's name for its value (mended)

**Who found it.** An independent test of programs.

**How it showed.** A command with no shell had `gain=$BUTTERFLY_PARAM_GAIN` as an argument. All 10 outputs were made with a gain of 0.

**The cause.** A worker replaces only paths, and leaves the rest for a shell, even if there is none.

**The mend.** A cluster file is refused if any other `$BUTTERFLY_` variable stands outside the script that follows a shell's `-c`. The error shows the command with a shell.
A map that is already saved still opens. A program that is started for each task then fails with that cause, as it does if its pass lacks a `$BUTTERFLY_FILE_NAME` of the command.

Replacing the variable was rejected. The argument may be code for awk, ROOT or Python, and a pass must not be able to give a worker any. A resident program has no one value either.

**The test** is `TestNoProgramGetsAVariablesNameForItsValue`. It fails without the mend.

**The cost.** A command that reaches a shell by another name, such as `flock FILE -c SCRIPT`, must now say `sh -c`.
