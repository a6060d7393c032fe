# Bug 3730: an issuer's token went on getting results after it had expired

**Who found it.** An independent test of the clients.

**How it showed.** `results --follow` with a token of 4 s printed a result that was committed 70 s later.

**Cause.** A token was checked only when its request began. A followed listing is the one answer that has no end of its own.

**Mend.** The listing checks its token again each second, when it checks its pass, and breaks off if that fails. That also covers a key that the issuer has withdrawn. Clients resume by their cursor, with the token that their file has by then.

**Test.** `TestAFollowerGoesOnOnlyIfItsTokenIsRenewed`.

**Cost.** One signature is checked each second for each follower with an issuer's token.
