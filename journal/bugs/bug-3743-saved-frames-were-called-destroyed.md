# Bug 3743: under a new authority, saved frames were called destroyed

**Who found it.** An independent test of the operator's tools. The mend of bug 2405 had bred it.

**How it showed.** Stores had been added with `cluster apply`. The authority was replaced, and one ledger member started late. Until it did, the frames on those stores were recorded as `destroyed`, and got 404.

**Cause.** Every node passes over a map that it saved under another authority. Keepers went by their own files, met nobody with a newer map, and took the first stores for all.

**Mend.** A run's record that a ledger wrote shows that the cluster has had a map. A keeper that has heard one, and has no map, denies nothing and records no loss.

**Test.** `TestANewAuthorityDoesNotBringBackTheFirstFile`.
