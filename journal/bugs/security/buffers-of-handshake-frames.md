# One more byte retained the buffer of a large handshake frame

**Found by** an independent model that tested the fix of [large handshake frames](large-handshake-frames.md).

**Symptom.** 6,000 connections without a login each sent a complete `STARTUP` of 60 KB and one more byte, or a wrong password of 60 KB. A node of 128 MiB reached 421 to 474 MiB.

**Cause.** The permit ended with the request, but the socket kept its grown buffer while that had unconsumed input, or while the reader waited for the login. The input budget counts sizes, not capacities.
A search for the same mistake found a third way: a connection that sent one byte received the spare buffer of another connection's large frame, and kept it.

**Fix.** A socket that does not read ahead, as before the login, takes no spare buffer, and moves its remaining input to a buffer of that size when its reader waits. The handshake causes that move before it releases the permit.
The node stays at its initial 155 MiB in both cases.

| Option | Verdict |
|---|---|
| Count capacities in the input budget | Not tried: a few spare buffers would exhaust it, and stop the read-ahead of ordinary clients |

**Cost.** While a core is congested or its input budget is exhausted, other client sockets also allocate their buffers from the block pool. That was not measured.

**The same after the login.** A further model sent partial frames on 1,500 ready connections, beside one reader of 400 KB values. A node of 128 MiB reached 637 MiB. All client sockets now shrink their buffer when the reader waits, and input that does not wake the reader takes no spare buffer
(`test_partial_frames_retain_no_spare_buffer`). Complete frames take the same path as before.

**Test.** `test_buffers_of_large_handshake_frames_are_freed`. Without the fix, its three cases reach 166, 186 and 174 MiB, and with it 92 MiB.
