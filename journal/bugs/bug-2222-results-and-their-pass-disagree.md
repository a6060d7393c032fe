# Bug 2222: results and their pass disagreed about doubt

**How it showed.** An independent test of the clients found it. With a calibration from a reused run number, `wait` exited 3, but `get` by frame, `file get`, `export` and Python succeeded. After `accept-doubt` of a conflict it was the other way round.

**Cause.** A result had only `conflict`, which knows neither other doubts nor acceptance.

**Mend.** The keeper gives each result a `doubt`, from the function that judges its pass, and every reader goes by that. `conflict` stays as a plain fact.

**Test.** `test_every_reader_has_a_doubt_until_it_is_accepted` in python/tests/test_verdicts.py. `TestTheSameBytesAtTwoBuffersAreOneFrameAndOthersAreAConflict` had demanded exit 3 after the acceptance. It now demands that before, and 0 afterwards.

**Cost.** None: the doubts were worked out for each listing already.
