# Bug 2509: a user's text steered another's terminal

**How it showed.** An independent test of the guards found it. Four commands passed a parameter's control sequences to the admin's terminal.

**Cause.** Nothing escaped them.

**Mend.** One writer escapes all that is printed for people: tables, notes, errors, and a log that goes to a terminal.

**Test.** `TestTextForPeopleSteersNoTerminal`.

**Cost.** None.
