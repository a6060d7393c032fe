# Bug 3002: a buffer asked a removed keeper for ever (mended)

**Who found it.** An independent check of clients' records against the promises.

**How it showed.** A buffer restarted while a site's keeper was dead, and that keeper was then replaced under another name. At the next outage of a site, a skipped frame stayed `unknown`, and listings got 503.

**The cause.** The buffer listed the keepers once, and then tried only those, so it never became a witness.

**The mend.** It reads the map at each try.

**The test** is `TestABufferIsAWitnessByTheMapThatItHasNow`. It fails without the mend.

**The cost.** None.
