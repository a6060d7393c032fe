# Bug 3922: frames with a short wait overtook those with a long one

**Who found it.** An independent test of the mend of [bug 304](bug-304-a-full-buffer-drains-late.md), before any release had it.

**How it showed.** At a full buffer, frames with `?wait=30s` were overtaken by about 150 with `?wait=4s`, and some were refused.

**Cause.** Room beyond the capacity went to whichever wait ended first, which kept the buffer too full for the others.

**Mend.** A frame gets such room only after all before it that may have it.

**Test.** `TestRoomBeyondTheCapacityIsGivenInOrder`.
