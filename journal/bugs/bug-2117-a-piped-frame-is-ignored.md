# Bug 2117: a frame that a wrapper piped was ignored

**How it showed.** An independent test of programs found it. Behind `gzip -dc $BUTTERFLY_INPUT |`, all 20 outputs counted 0 hits.

**Cause.** Both libraries left standard input unread whenever the task had inputs.

**Mend.** They read it, unless it is a terminal. The task keeps its inputs too, since a program that uses them may have anything on its standard input.

**Test.** `TestAWrapperMayPipeAnInput`, and `test_a_wrapper_may_pipe_an_input` in python/tests/test_serve.py.

**Cost.** One read of an empty input.
