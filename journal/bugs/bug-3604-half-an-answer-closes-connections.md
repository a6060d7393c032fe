# Bug 3604: half an answer from the name servers closed every connection

**Who found it.** An independent test of the mends, before any release had it.

**How it showed.** Host names also had IPv6 addresses with no route, and the questions for IPv4 failed. Only 41 of 140 frames were saved.

**Cause.** The resolver then gives one family's addresses, and no error. Nodes took that for a move, and forgot the good addresses too.

**Mend.** If an answer lacks a connection's whole family, that is asked for by itself, and a failure closes nothing. A name keeps its last addresses of a family that an answer lacks, and those are tried last.

**Test.** `TestHalfAnAnswerMovesNoName`.

**Cost.** One more lookup for each such connection.
