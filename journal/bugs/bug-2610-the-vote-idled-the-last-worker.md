# Bug 2610: the vote on a build idled the last worker

**Who found it.** An independent review of what the journal had admitted.

**How it showed.** With one worker of six left, a new run had no result after 45 s.

**Cause.** A firm vote needed two voters, even for the last winner.

**Fix.** The last winner needs only one of the workers that backed it, while it has no rival.

**Test.** `TestTheLastWinnerNeedsNoSecondVoter`.

**Cost.** None.
