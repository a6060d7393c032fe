# Bug 3062: on thin disks, extra copies can outlast an outage (open)

**Who found it.** `TestThinDisksOutlastAnOutage`, in the full simulation.

**How it showed.** On disks of 1.5 times the data rate, a frame that closed 58 s after the other site had returned still got an extra copy. The test allows 30 s. No frame was refused.

**Cause.** It has not been traced. One timing in six shows it, and none of six did at `cc2766bd`. That is too few to tell whether a mend brought it in.

**Test.** That test is expected to fail in this way. The play is then repeated without the limit, and must keep every promise.
