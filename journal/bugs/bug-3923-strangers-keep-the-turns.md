# Bug 3923: strangers could keep all of a lobby's turns at parsing

**Who found it.** An independent test of the mend of [bug 3781](bug-3781-first-frames-close-each-others-connections.md), before any release had it.

**How it showed.** Fourteen connections with no token left answers to `OPTIONS *` unread. A PUT on a new connection then hung.

**Cause.** net/http answers that request itself, so the lobby never heard that it was parsed. It also reads ahead while an answer is stuck, which took a turn for good.

**Mend.** That request is routed like any other, and nobody waits more than a second for a turn.

**Test.** `TestNoRequestGoesRoundTheLobby`.
