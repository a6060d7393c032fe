# Bug 2122: a worker's variables passed for the task's

**How it showed.** An independent test of workers in the field found it. Some workers were started from a shell that still exported `BUTTERFLY_PARAM_GAIN`, after a trial by hand. Of a pass with no parameters, 20 of 40 outputs were made with that gain.

**Cause.** A task's variables were added to the worker's. One that the task left unset was inherited.

**Mend.** The worker removes every variable that describes a task or a convention, once, as it starts. To remove all that begin with `BUTTERFLY_` would be shorter, but a site may have its own, and programs are promised the worker's environment.

**Test.** `TestOnlyTheTaskSetsTheVariablesThatDescribeIt`, which failed first.

**Cost.** None for a task. A default that was given by exporting `BUTTERFLY_PARAM_NAME` must become a parameter of the pass.
