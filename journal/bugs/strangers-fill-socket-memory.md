# Strangers filled the system's socket buffers

A client without the token asked for `/live` a hundred times and read nothing. The agent closed the connection after 10 s, but the system kept
2.7 MB of unsent answers for minutes, and the connection no longer counted among the strangers.

The gate bounded a stranger's time and the agent's own buffers, but not what was written to it. A stranger now gets one answer, and 256 KiB both ways
together. It keeps its place until it hangs up or its time is over, and its socket is then reset, which frees the buffers. The links' and the relay's strangers are
reset too. On the API's port they may take an eighth of the files that the agent may open, and as many on a relay's.

The test is `a_stranger_gets_one_answer_and_leaves_nothing_in_the_systems_buffers`. The cost is a new connection for each `/health` and `/live`.

**Tried against it.** Some 80,000 strangers began a handshake on the four ports of three agents, and went no further. No agent passed 57 MiB, and the run went on. The system's buffers were not measured.
