# Bug 3901: advice that could not help

**Who found it.** An independent test of the operator's tools.

**How it showed.** `status` advised starting revoked nodes, and ledger members that wait for an operator. A cluster file inside a Markdown fence got an error with no line.

**The cause.** The advice did not depend on why a node was out, and the YAML parser names no line for that error.

**The mend.** `status` advises a new certificate or a restore of the ledger. The error names the fence and its line.

**The test.** `TestNoRestartIsAdvisedThatCannotHelp`, and a case in lab/scenario/slips_test.go.
