# Bug 409: a token for one run read another run's output

**How it showed.** An independent review found it. A token for run 12 named an output of run 13 among a pass's `files`, and read its bytes in that pass's outputs.

**The cause.** A scope was checked only against the request's own path.

**The fix.** Each path in `files` needs the read scope at that path, when a pass begins and when a run is opened, and before anything is said of whether it exists. That goes for `files/CHECKSUM` too. The `detector` token is excepted: it can read no output back, and must be able to give a run its calibration.

**The test.** `TestNamingAFileNeedsTheRightToReadIt` in lab/e2e.

**The cost.** An issuer's token that names an upload needs `storage.read:/files`.

**An independent tester** reran the script, which passes, also for its other spellings of the path.
