# Bug 2505: the process scope gave a way to read

**Who found it.** An independent test of the guards and limits.

**How it showed.** A token that could read one pass got another run's parameters by removing a tag, and a denied output by naming its pass as an input.

**Cause.** Only a pass's files were checked, and changes were answered with the whole run or pass.

**Fix.** Beginning a pass needs the right to read its input, or its frames. A change is answered with no more than the state if the token may not read what it changed. Checking only tokens that can read the new outputs was rejected, since a scope may name a single one of them.

**Test.** `TestATokenGetsNoMoreThroughPassesThanItsScopesGive`.

**Cost.** `compute.create` alone no longer begins a pass.
