# Bug 3986: a run with parameters of its own stalled because the default had changed

**Who found it.** An independent test of [bug 3981](bug-3981-an-opening-under-an-old-map.md)'s mend, which bred it.

**How it showed.** A default was changed while Corbel was cut off. A run that was opened there with `--param` stalled once the link was back, though it had taken nothing from either file.

**The cause.** The opening's digest covered all the defaults, used or not.

**The mend.** It covers what the map makes of the keys that were given, and the opening carries those.

**The test.** Run 3 of `TestAnOpeningUnderAnOldMapHidesNoStreamAndNoChangedDefault`. The tester's script showed the bug before the mend, and holds with it.
