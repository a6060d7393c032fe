# Bug 2101: a link that was pointed elsewhere was not seen

**How it showed.** An independent test of ordinary programs found it. Between two runs, `current` was pointed from `v1` to `v2`. All 40 outputs of the second were made by v1, under v2's `program_id`.

**Cause.** The mirror of a program's `dir` copied a link's text once, and never compared it again. Mirrors are used again by later processes, so a restart did not help.

**Mend.** Each entry remembers its source's kind and link text. They are compared whenever its directory has changed, also above `dir`. A resident or shared process whose mirror differs is replaced before its next task, and so is one whose `dir` is itself a link that has moved.

**Test.** `TestAProgramSeesWhereALinkPointsNow`, which failed first.

**Cost.** `dir` is resolved again for each task of a resident or shared program. A link that moves in or above `dir` restarts such a program, even if it does not use it.
