# Busy clients kept nodes from connecting to each other

Found by a model running a timetable on overloaded cores.

**How it showed.** After a power cut of all nodes, two stayed out of the cluster until the clients stopped.

**Cause.** Clients and peers share a port. The threads that serve clients also accepted connections and read their first bytes. A peer gives up its handshake after 5 s, so while those threads were that far behind, every try failed.

**Fix.** A thread of its own accepts and sorts connections, and passes those of clients on.

**Cost.** One more thread in each process, and one change of thread for each new client connection.

**Elsewhere.** The control log has its own port and threads.

**Test.** `TcpLinksTest.peersConnectWhileClientsTakeAllOfTheirThreadsTime`.
