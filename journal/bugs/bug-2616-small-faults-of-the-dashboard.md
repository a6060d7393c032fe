# Bug 2616: small faults of the dashboard

**Who found it.** An independent test of the dashboard, in Chromium.

| How it showed | Mend |
|---|---|
| The frames of a cancelled prompt pass were "waiting for a result" | The map has a state for them |
| `/?run=abc` hid the page under "No answer" | The page shows the newest run, and says why |
| A grey page showed run 10 while its picker said 1 | The picker names the run that is drawn, until the keeper answers |
| An error was cut in mid-word | It is cut at a space, and ends in an ellipsis |
| The forecast of room averaged idle time in, and gave 8 days for 2.3 | Time counts only while a run is being taken, or the stores grow |
| A lost frame's time was in raw UTC | It is in the browser's zone |

**Test.** `TestThePageTellsAFramesStateAsItIs` and `TestAPageOnAPhone`, in Chromium, `TestIdleTimeAddsNothingToTheForecastOfRoom` and `TestALongErrorIsCutBetweenWords`.

**Cost.** The warning that stores are filling up lasts for some hours after the last run.
