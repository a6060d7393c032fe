# Bug 2234: an unreadable frame was green, and a standing debt had a forecast

**Who found it.** An independent test of the dashboard, in Chromium.

**How it showed.** A frame whose stores were dead read "Saved. Still to reach ridgeway". With one store dead, a debt that did not move was to be repaid in "2 days", "4.3 h" and "10.2 h".

**Cause.** The story went by the frame's state alone. The forecast took the slope of bytes that include frames on their way, which is noise.

**Mend.** The story says that no machine which answers has the frame, and the page shows that as a warning. A forecast needs the number of overdue items to have fallen in both halves of its window.

**Test.** `TestThePageTellsAFramesStateAsItIs`, in Chromium, and `TestADebtThatDoesNotMoveHasNoForecast`.

**Cost.** A debt that loses less than one item in 15 s is called "not shrinking".
