# Bug 2608: `get --checksum` needed a site

**How it showed.** An independent test of the clients found it. Without one it exited 2, on an address of its own making.

**Cause.** Two queries were joined as text.

**Mend.** A reader keeps its query as `url.Values`.

**Test.** `TestAContentCanBeOpenedWithoutASite`.

**Cost.** None.
