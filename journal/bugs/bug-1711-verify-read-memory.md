# Bug 1711: `verify` checked memory in place of the disk

**How it showed.** `TestARereadCopyComesFromTheDevice` wipes a device under a store. Copies of 1,000, 65,535 and 65,536 bytes were still reread as sound.

**Cause.** We expected one: a store keeps new copies in memory for a few seconds. The test found a second. A copy under 64 KiB is read through the page cache, for as long as the kernel keeps it there.

**Fix.** `Disk.Reread` takes nothing from memory, and opens the file for direct reads. It widens a small copy's range to whole sectors.
Asking the kernel to drop the pages was not tried, since that is only advice. The scrubber keeps its plain reads: it spends hours on a round, and one direct read for each small copy would cost live frames their turns.
