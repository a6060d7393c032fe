# Bug 2223: the frames of a buffer whose host name had moved were called lost

An independent test of field conditions found it.

**How it showed.** A buffer's host name was given to a new machine while the old one ran on. Keepers went on asking the old one, and recorded the new one's frames as `never_received`.

**Cause.** A name was looked up only to make a connection, and connections last.

**Mend.** A node looks up, once a second, each host name to which it has connections, and closes those that lead elsewhere. That is done where connections are made, so it covers calls, transfers and the ledger's. A lookup that fails closes nothing.
Telling two lives of one name apart was not needed, since nobody then reaches the old one.

**Test.** `TestAConnectionEndsWhenItsHostNameMoves`.

**Cost.** One lookup a second for each peer that has a host name.
