# Bug 2302: a value that begins with a tab crashed every node (mended)

**Who found it.** An independent test of the guards against bad input.

**How it showed.** A pass's parameter had several lines, and began with a tab. `cluster check` exited 0, but `cluster apply` panicked, and so did buffers, stores and keepers that started with the file.

**The cause.** To compare two files, `Settings` wrote each as YAML, read that back, and asserted that this worked. The library writes such text as a block which it cannot parse.

**The mend.** `strictyaml.Encode` builds the tree of a value by the tags that `Decode` reads, with no text in between. `Settings` walks that tree. `Marshal` writes it, with double quotes around text of several lines, so `up -- PROGRAM` with such an argument works too.
Refusing the value was rejected: it is a table that somebody meant. Comparing JSON was rejected because saved maps list the digests of earlier files, which must stay as they are.

**The tests.** `TestAnyTextIsComparedAndWrittenAsItIs` panicked first. `TestAFileKeepsItsDigest` has a digest that the code gave before the change.

**The cost.** None.
