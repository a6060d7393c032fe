# Bug 2012: a full disk served with half an index

**Found by** an independent test of the core.

**How it showed.** A buffer restarted with a damaged log on a full filesystem. 24 of 120 acknowledged frames were called destroyed while they were intact, and were erased once there was room.

**Cause.** A rebuild begins by writing a new log. With no room for that, `Open` gave up and served what was left of the old one. Keepers took that for all that the disk had.
Later the last copy that the index knew in a data file was released, and the file went with all the others in it. A missing data file stayed listed in the same way.

**Mend.** Finding the copies needs no room, so `Open` always finds them. It writes each step as before, and from the first that does not fit it goes on in memory alone.
It then closes the log, so the first change has to begin a new one with the whole index in it. Until that succeeds nothing is changed or freed, and a restart does the same work again.

The other design was to report the disk as unread and to try again later. It denies nothing, but the frames would have stayed on one damaged disk until somebody made room. Now they reach the sites at once.

A relative: a rebuild that could not read a part of a data file forgot the copies there, and the file went with its last known copy. Such a file now gets a second name, `damaged/data.N`.

**Tests.** `TestADamagedIndexIsMendedWithNoRoom` fills the filesystem at each step of four kinds of mending. It and `TestAFileThatARebuildCouldNotReadWholeIsKept` failed before.

**Cost.** None on a frame's path. While there is no room, the rebuilt part of the index is all in memory, and the disk can record no deletion.
