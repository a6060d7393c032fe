# Bug 3921: changed messages kept their version

**Who found it.** An independent test of the mends of bugs 2312 and 3861, before they were released.

**How it showed.** A new buffer among nodes of `74b17363` got no 426. It called itself ready, had nothing saved, and then refused frames.

**Cause.** Those mends changed three messages, and not the protocol's number.

**Mend.** The number is 5.

**Test.** lab/e2e/versions_test.go has the number. No test notices a message that changes under one number.
