# Bug 964: the check refused sound archives (mended)

**How it showed.** A Tape REST API that answers for only 50 paths at once could never pass, and nor could an archive whose data servers want the token after a redirect. Neither lost data, but such a site could delete no run.

**Relatives.** A stand-in that answers in other lawful ways found five more refusals: a 302 turned the API's POST into a GET; a token was sent beside a signed address on the same host; one 429 or 503 ended a check of hours;
a file sent in chunks had "-1 bytes"; and a token that was renewed during the check was not read.

**The token.** Sending it to every host, as davix does, breaks a redirect into S3, which refuses two kinds of authority at once. Never sending it was the bug. So another host gets it only after refusing the request without it.
That costs one more round trip for such an archive. The host must have a certificate that the archive's authority vouches for, as before.

**A hang-up** (bug 1087). On a running cluster, one connection that the archive closed before it answered still ended the check. It now counts as a busy answer, and the test's case for it failed first.
A refused connection, or an answer that breaks off in the middle, still ends the check.

**What still refuses,** on purpose: 202, a `HEAD` with no length or no adler32, and an answer of the API that brings no news.

**The test** is `TestASoundArchivePassesHoweverItAnswers`, of whose first eight cases seven failed first. The eighth passed only because its two servers share a host's name. It has met no real dCache, EOS or tape.
