# Bug 3970: a listing of a copy was fed the files that its loop made

**Who found it.** An independent test of the mend of [bug 3511](bug-3511-a-listing-had-another-order.md).

**How it showed.** A loop renamed three files, and listed their directory again each time. It counted 21.

**Cause.** The second listing added the new names to the list that the first was reading.

**Mend.** A position also says how long the list was when its listing began.

**Test.** One more case of `TestACopyIsListedInItsSourcesOrder`, which failed first.

**Cost.** None.
