# How a syslog server acknowledges

**Problem.** Syslog has no acknowledgement, and [what was written was taken as delivered](bugs/syslog-lost-messages.md).

**Options.** One is to keep the connection, and wait until the server's kernel has acknowledged every byte. That survives a pause, but not a server that is killed or restarted with messages unread. The other is a connection for each batch. A server closes once it has read to the end, and its kernel resets the connection if anything is unread, so the close comes from the program itself. That was chosen, and the script kills rsyslog in its pause. The client waits until its own side is closed too, since a server's close can cross the batch.

A TLS server refuses after the client has finished, and a proxy in front may read on and close cleanly. So the client first waits for twice as long as the handshake took.

**What it costs.** Each batch takes a connection, and under TLS a handshake and at least 50 ms, so a batch grew from 64 messages to 512. A server that needed longer than `timeout_s` for that many then got the same batch for ever, as a tester showed, so a batch is sent in parts that shrink while the server is slow. A paused server can get a batch once for each attempt. A receiver that never closes after the end of its input gets each batch again, and `status` names the hook. UDP waits 300 ms after a batch for a refusal, where it waited 20, and cannot notice a silent loss.
