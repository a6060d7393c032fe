# Bug 1440: busy sites keep a slow buffer from splitting its frames

**How it shows.** A buffer's own uplink can carry each of its frames once, but not twice. The stores of both sites are busy, but not full. The buffer fills, and frames wait or are refused, on record.
Four buffers in [the play at 12 GB/s](twelve-gigabytes.md#the-play-at-12-gbs) fit that.

**Cause.** Busy stores end a split, and it begins again only while one site's stores have time. But a store calls itself busy from two thirds of its speed on.

**Test.** `TestAShortUplinkIsSparedThoughBothSitesAreBusy`, in lab/sim with `-full`, is expected to fail. When it ends, 22 of 540 frames are waiting at a full buffer. With quick disks none waits, and the buffers are about half full.
