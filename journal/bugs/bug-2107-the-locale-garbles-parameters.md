# Bug 2107: the locale garbled a parameter

**How it showed.** An independent test of field conditions found it. Under Latin-1, a script that was started for one frame got µs as Âµs.

**Cause.** The worker writes UTF-8, and `os.environ` decodes by the locale.

**Mend.** `serve` parses the bytes of the variable and of the list of inputs. Paths in the worker's JSON had the opposite mistake, and are turned back into their bytes.

**Test.** `test_the_locale_changes_no_parameter_or_path` in python/tests/test_serve.py.

**Cost.** None.
