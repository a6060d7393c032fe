# Bug 3045: after a restore beside full stores, no result could be read

**Who found it.** An independent test of the operator's tools.

**How it showed.** `ledger recover` and `wait` exited 0, but the results and outputs of a finished run got 503.

**Cause.** Only backups of the present ledger counted, and full stores refuse its first.

**Mend.** While backups fail, a keeper shows what the restore wrote, since that came from backups. It first notes the new ledger on its own disk.
The last of those backups may have been on one store alone. So a later restore refuses if a keeper knows of a ledger that was never backed up, and any store has been emptied.

**Test.** `TestARestoreBesideFullStoresShowsWhatItBroughtBack` fails without either half. The tester's script fails at `74b17363`, and passes with the mend.

**A fault in the list of known bugs.** The copy of that script in lab/known lacked a module, and its crash passed for the expected failure. No other case lacked one. A case that crashes now counts as not played.
