# Bug 2232: the dashboard cut digits off

**How it showed.** An independent test in Chromium found it. On a page 390 pixels wide, 1,199 read 1,19.

**Cause.** A row's fixed columns were wider than its card.

**Mend.** They may shrink.

**Test.** `TestAPageOnAPhone`.

**Cost.** None.
