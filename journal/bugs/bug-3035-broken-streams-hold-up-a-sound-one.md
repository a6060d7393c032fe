# Bug 3035: broken streams keep a sound one from its results

**Who found it.** An independent test of the reading clients.

**How it showed.** The program broke for three streams of four. After 75 s, with a deadline of 60, the fourth had 2 or 3 of 15 results, beside idle slots.

**Cause.** By reading: canaries come from frames that once succeeded. Those now fail, which seems to quarantine every worker.

**Fix.** A canary comes from the stream that last succeeded at this keeper. If it fails, the next ones go round the streams as before.

**Test.** `TestBrokenStreamsDoNotHoldUpASoundOne`.

**Cost.** None.
