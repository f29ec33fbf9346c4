# Commits waited behind the replicas' alarms

**Found by** a model-run review of the code.

**How it showed.** With a replica's detection held up, it did not answer as a witness. The fallback needs every controller.

**Cause.** A witness answered from the inbox, on the thread that detects. At a controller, Raft's messages shared an inbox with every edge.

**Fix.** The connections answer as witnesses themselves, and hand Raft its messages. A connection still reads no further while an earlier message of its own waits for room in the inbox. The first version gave consensus a doorman of its own. That displaced the controller's, so no window could be read, and only the simulator and the program's tests showed it.

**Test.** `a_commit_is_witnessed_while_detection_is_held_up`.
