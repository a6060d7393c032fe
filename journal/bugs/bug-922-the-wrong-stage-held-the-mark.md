# Bug 922: a pipeline's stage that stopped with status 0 gave an empty output

An independent tester found it. The mend of bug 905 had brought it in.

**How it showed.** In `bash -o pipefail -c 'python3 a.py | python3 b.py'`, both stages used `serve`, and one function called `os._exit(0)`. The result was `ok`, with no bytes.

**Cause.** The file at `$BUTTERFLY_UNFINISHED` was made before the task was read. So the stage that started first held it and removed it, and the other had none.

**Fix.** Both libraries make it once they have read the task, or have failed to. An earlier stage is done with it by then.

**Test.** `TestAProgramLeavesTheMarkAloneUntilItsInputHasEnded`, which failed first in both languages.

**Cost.** None.

**Left.** A later stage that uses `serve` takes over the file of one that raised an exception, as a fallback does. Such a pipeline needs `pipefail`, as bug 905 says. Stages that read `inputs` do not wait for each other, and only one of them has the file.
