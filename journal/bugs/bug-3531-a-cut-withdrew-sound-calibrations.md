# Bug 3531: a cut withdrew calibrations that were in use

**Who found it.** An independent attack on the calibration's mends.

**How it showed.** While the sites were apart, one slow task made the other site's keeper withdraw four sound calibrations.

**Cause.** The mend of bug 2309 went by one keeper's view, and counted a running task as waiting.

**Fix.** While the sites are apart, only a lost output is withdrawn. A task that is claimed does not wait.

**Test.** The finder's case. There is no Go test.

**Cost.** If the only site with the calibration has no workers, frames wait for the cut's end.
