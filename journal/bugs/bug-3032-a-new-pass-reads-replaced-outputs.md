# Bug 3032: a new pass is given outputs that have been replaced

**Who found it.** An independent test of the reading clients.

**How it showed.** A merge that began after its input was whole again read the old output, and was incomplete from the start.

**Cause.** Only a redo is told of its inputs' replacements.

**Fix.** Every pass that has an input fixes the replacements of incomplete and failed inputs as it begins. Replacements of outputs that only cannot be read are still chosen for each attempt, since the output may come back.

**Test.** `TestPassesAfterACorrectedEndReadWhatWasMeant`.

**Cost.** Beginning such a pass asks the ledger once more, and lists its input's redos.
