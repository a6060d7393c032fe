# A failure waits for its log (bug 3703)

A failure was committed even if no store had taken its log, or the keeper could not have it copied. Readers then got 410.

Now a log is treated as an output is. The worker hands the attempt back if it cannot store the log, and the keeper commits only once a second machine has it. If that fails three times, the third strike is taken back and made again, since the log's store may be gone for good.

An earlier try was taken back because failures at a full site were then not committed. But successes are not committed there either, and the pass says that it waits for room.
A reserve for logs in each store was weighed, and not built. A store cannot tell a log from an output except by the worker's word, and the reserve would help only a pass whose successes are stuck anyway.

**Cost.** A failure's result is as late as a success's while stores are full or away.
