# Bug 2607: a merge of a sample was refused

**Who found it.** An independent test of physicists' programs.

**How it showed.** A merge of 72 outputs was said to have 65,600 inputs.

**Cause.** The count left out the input pass's choice of frames.

**Fix.** All three checks count the inputs of the fullest task.

**Test.** `TestAMergeOfASampleCountsOnlyTheSample`.

**Cost.** None.
