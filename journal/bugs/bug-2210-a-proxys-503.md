# Bug 2210: a proxy's 503 was taken for a loss

**How it showed.** An independent test of what the journal had admitted found it. After one bare 503, `send` and Python gave up frames that had no loss record.

**Cause.** They took any 503 without `Retry-After` for the buffer's refusal.

**Mend.** They repeat a 503, and believe only the 410 that follows a true refusal, as C++ did. The first repeat costs no patience. Going by a buffer's headers was rejected, since that would leave two rules.

**Test.** `test_a_proxys_503_is_no_refusal` in python/tests/test_vouching.py. The buffer in `TestSendDoesNotRepeatWhatIsRecordedAsLost` now confirms its refusal, as a real one does.

**Cost.** A refused frame is offered once more to each buffer.
