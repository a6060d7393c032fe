# Bug 4127: the C++ sender's destructor waits for a silent name server

**Mended** with `CURLOPT_QUICK_EXIT` where libcurl is 7.87 or later, which `test_cpp_ends_while_a_keepers_name_is_being_looked_up` shows. The rest is the entry from while it was open.

**Who found it.** [Bug 883](bug-883-a-silent-name-server-stopped-the-sender.md) admitted it, before senders failed over. It still repeats.

**How it shows.** A keeper's name is being looked up, and no name server answers. Every frame is durable, but the destructor lasts as long as the lookup, which is 30 s with three name servers.

**Cause.** The destructor waits for its questions to the keepers, and libcurl waits for its lookup's thread.

**Why it is open.** `CURLOPT_QUICK_EXIT` should leave that thread behind, but it needs libcurl 7.87, and the sender builds with 7.61. It was not tried.

**Test.** `lab/known/frames/cpp_sender_ends_only_after_a_lookup.py` is expected to fail.
