# Bug 3302: the OpenAPI description gave one 409 no body

**Who found it.** An independent check of clients' histories, in which 2 of 620 answers did not fit the description.

**Cause and mend.** The 409 for the files of an incomplete output was described without its content. It has that now.

**Test.** `TestEveryErrorHasABody`.

**Cost.** None.
