# Bug 3166: a ticket outlived its token

An independent reading of the documented limits found it.

**How it showed.** A reader was sent on to a store, its token was revoked, and the address still gave the frame.

**Cause.** A store checked only that it had issued the ticket.

**Mend.** A ticket is bound to the store's last revocation under its reader's name.

**Test.** `TestARevocationVoidsItsReadersTickets`.

**Cost.** Revoking an old token voids its successor's tickets too, as a store's restart does.
