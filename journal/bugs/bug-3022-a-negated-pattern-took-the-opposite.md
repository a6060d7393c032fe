# Bug 3022: a negated pattern took the streams that it was to leave out

**Who found it.** An independent test of the reading clients.

**How it showed.** `--streams 's00[!2]'` and a group of that pattern took s002 alone, and `wait` exited 0.

**Cause.** The manual says that patterns match as in a shell, but Go's matcher negates only with `^`.

**Fix.** `frame.Matches` gives `[!` the shell's meaning, for passes, runs and recalls. A stored pass or run keeps the streams that it had, since those are recorded beside its patterns.
Refusing the form was rejected, because a stored map or bundle may have it.

**Test.** `TestANegatedPatternLeavesItsStreamsOut`.

**Cost.** None.
