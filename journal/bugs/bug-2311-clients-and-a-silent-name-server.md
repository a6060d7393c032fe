# Bug 2311: clients could not connect while a name server was silent

**How it showed.** An independent test of field conditions found it. Lookups took 5 s. The C++ sender delivered no frame in 45 s, and `status` exited 7.

**Cause.** The lookup counted in the 3 s for connecting, and in C++ also as the buffer's silence.

**Mend.** Go and C++ time the connection from the lookup's end. Python always did. In the same play the C++ sender now delivers 45 frames, and `status` exits 0.

**Test.** `TestASlowLookupDoesNotCountAsConnecting` and `test_it_outwaits_a_slow_lookup`.

**Cost.** Go tries a name's addresses one after another, and no longer two families at once.

## The nodes

Nodes also counted the lookup in their two seconds for connecting, so no new connection was made, and 8 saved frames had no result after four deadlines.

A longer limit would not do, since most callers give up sooner than 5 s, and every connection would still pay that. So a lookup now outlasts its caller, and after 100 ms a node uses the name's last addresses (`wire/names.go`).
An old address does no harm, since the peer must show the right certificate. A name that is denied is dropped. The ledger's connections go the same way.

In the same play all 8 frames now get their results. `TestASilentNameServerHoldsUpOnlyTheFirstConnection` tests it. A node's first connection to each name still waits for the lookup.
