# The peer of a closed connection could stay blocked in a write for 107 s

**Found by** a run of the unit tests on a loaded machine, in which `SocketTest.CloseWakesWaitersAndFailsThePeersWrites` took that long. About one run in 140 repeated it.

**Cause.** `close()` of a descriptor with unread input resets the connection. The driver first calls `shutdown()`, which ends its pending receive, and that receive could consume all the input.
Linux does not reopen the window after `shutdown()`, so `ss` showed the closed end in `FIN-WAIT-2`, answering the peer's probes with a zero window. That state ends after 60 s, and only the next probe, with its exponential backoff, was reset.

**Fix.** The driver resets the connection if it has discarded 32 KiB or more after `shutdown()`.

**Rejected.** A reset after any discarded byte: it would drop a last response that is still in the kernel, because of one late request.

**Cost.** None.

**Test.** `KernelSocketTest.CloseWithAFullWindowResetsThePeer`.
