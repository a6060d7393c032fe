# Bug 2116: the newest calibration was misjudged

**How it showed.** An independent test of ordinary programs found it. A program chose a calibration by `ls -t`, or by the time of change. All 20 outputs used an older one.

**Cause.** Copied directories all had one time, as a mark, and copied files got new times of change.

**Mend.** An overlay shows the real times. Where there is none, copies of directories keep their times of modification and their modes.
No copy can keep a time of change, which is left as bug 3184.

**Test.** The row "the newest directory" of `TestAProgramGivesWhatItGivesByHand`.

**Cost.** See [the program's view](../the-programs-view.md).
