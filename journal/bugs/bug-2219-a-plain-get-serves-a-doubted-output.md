# Bug 2219: a plain GET served a doubted output

**How it showed.** An independent test of what the journal had admitted found it. `curl --fail` exited 0 while `wait` exited 3.

**Cause.** The keeper refused only incomplete outputs.

**Mend.** One with a `doubt` gets 409 too, with the cure, unless the reader accepts doubt.

**Test.** `test_every_reader_has_a_doubt_until_it_is_accepted` in python/tests/test_verdicts.py.

**Cost.** Grid tools cannot copy such a pass until its doubt is accepted.
