# Bug 814: a file that had been uploaded was not found

**How it showed.** An independent tester found it. In Python, `read(upload(data))` failed 63 times of 200. A site that had been dark also denied a file that was on two machines of the other.

**Cause.** A keeper went by what it had heard of the stores, and no record says which files exist.

**Fix.** If its view shows no copy, `locateFile` asks every store. It serves the first copy that is found, and answers 503 if a store is silent. A pass that names the file gets the same 503 in place of a 400.

**Test.** `TestWhatHasJustBeenTakenIsNotDenied` and `TestAKeeperThatIsCutOffDeniesNothing` in lab/e2e. Both failed without the fix.

**Cost.** A request for an unknown file is a question to every store, and gets 503 while any store is down.

**An independent tester.** The script that first showed it passes. A file can still be uploaded with a site dark, and with the buffer away.
