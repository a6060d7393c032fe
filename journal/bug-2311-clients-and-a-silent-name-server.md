# Bug 2311: clients could not connect while a name server was silent

**How it showed.** An independent test of field conditions found it. Lookups took 5 s. The C++ sender delivered no frame in 45 s, and `status` exited 7.

**Cause.** The lookup counted in the 3 s for connecting, and in C++ also as the buffer's silence.

**Mend.** Go and C++ time the connection from the lookup's end. Python always did. In the same play the C++ sender now delivers 45 frames, and `status` exits 0.

**Test.** `TestASlowLookupDoesNotCountAsConnecting` and `test_it_outwaits_a_slow_lookup`.

**Cost.** Go tries a name's addresses one after another, and no longer two families at once.

**Left.** Nodes still count the lookup in their time for connecting. One play since had no results, and one had them all, so the bug stays open.
