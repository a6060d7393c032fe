# Bug 3008: as a cut ended, a keeper listed a stream without its saved frames (mended)

**Who found it.** An independent check of clients' records against the promises.

**How it showed.** A listing at the site that had been cut off got 200, and lacked frames that the other site had shown as saved for six seconds.

**The cause.** One machine of a second location was enough to confirm the run's record. The stream's buffer and the other site's stores might still be silent, and the buffer's last word from before the cut was believed.

**The mend.** While a site is silent, a stream that may still grow is listed only if all its buffers answer. What the listing owes is worked out after that, and includes frames that are on record as saved but not yet shown at this site.

**The test** is `TestAStreamIsListedOnlyOnTheWordOfItsBuffersOrOfBothSites`. It failed first.

**The cost.** With a site and one of its buffers both silent, an open stream's listing gets 503.
