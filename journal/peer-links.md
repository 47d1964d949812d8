# Links between nodes

The protocol wants each lane delivered exactly once and in order, however often connections break, and a healed network back in use
within a second. Messages reach 256 MB. TCP alone gives neither: after a partition its retransmission timer has backed off for seconds.

## Count bytes, not messages

The plain design numbers messages, and dials again when a connection has been silent for 300 ms. On paper that livelocks: a lossy link
pauses that long now and then, each new connection starts the large message again, and it never ends. So it was not built.

A lane is one stream of bytes, numbered across connections. The receiver keeps the start of a message when a connection breaks, and
tells the next one where to go on. A silent connection is kept while another is dialled beside it, and whichever answers first is
used, so a needless redial loses nothing. It does cost a handshake, which [brought down a fleet](fleet.md), so it now waits 2 s
unless TCP is backing off. The same count tells a long transfer from a stall. `TcpLinksTest` sends 9 MB messages
through connections that never live for more than 2 MB.

At first each direction had its own connection, which spared the rules for two nodes dialling each other at once. That was [undone](#one-connection-for-both-directions).

Hails first had a connection each. A joining node hails every seed ten times a second, which with 90 seeds would have been 900 TLS
handshakes a second on each node. They now share a connection per address.

Five nodes with TLS ran in network namespaces on one bridge, and one was taken off it for 1, 8 and 20 s. It was ready again 0.30, 0.49
and 0.59 s after the heal; the last two include being told of its expulsion and starting a new incarnation. After `kill -9` of an
idle node, the controller had expelled it in 97 ms.

## One connection for both directions

Between nodes that talk once an epoch, a message took four packets: itself, the link's acknowledgement after 100 ms, and TCP's for each. Now it takes two.
Each write is a segment that says how much has arrived from the other side. An acknowledgement goes alone only after 700 ms, which is longer than an interval, or after 1 MiB.

| question | choice | rejected |
| --- | --- | --- |
| Both dial at once, as they do at every first shuffle. | The lower incarnation refuses the other's dial while its own has been accepted. | Only the lower one dials: the higher could not mend a connection that only it finds silent. Keep both: neither would carry answers. |
| Where does a new connection go on? | Each segment carries its position, and the handshake both counts. | The handshake's count alone: the old connection may deliver more while the new one shakes hands. |
| Where do acknowledgements go? | In the segment's header, outside the numbered bytes. | As messages: two full windows would wait for each other. |

The price is that a link cannot be called stalled before 900 ms. The protocol acts at 3 s, and a redial for lost packets still starts at 300 ms, since it asks TCP.
A node that has paused its reading cannot hear acknowledgements, so it does not count that time against its peer.

A message that arrives whole is decoded from the buffer that it was read into, and a write is one buffer with the header in it. All links' timers fire together.
The gain of these three was not measured apart.

## TLS

`experiments/link-cost` sends 1 MiB messages over loopback. These are medians of four rounds after a warm-up, for both ends together,
on 16 shared cores of a busy virtual machine (AMD EPYC).

| | processor seconds a GB | MB/s on one link |
| --- | --- | --- |
| no TLS | 1.5 | 1,130 |
| BoringSSL (netty-tcnative) | 2.2 | 880 |
| the JDK's TLS | 3.0 | 660 |

BoringSSL halves what TLS adds, so it ships. The cost on a whole cluster is in [threads-and-priority.md](threads-and-priority.md).

On loopback the lanes run in the clear behind a proof of the cluster's secret. The control log uses mutual TLS even there: its traffic is
small, and a local user who could append to it could deploy code.

Certificates were first made with Bouncy Castle. Netty found it on the class path and loaded 766 of its classes, from a signed jar, into
every node at start. The JDK's `keytool` does the job with no dependency.

## A timer that outlived its connection

Each break in the middle of a message set a timer to drop that message ten seconds later, if the link was then without a connection. No new connection cancelled it.
So after ten seconds of frequent breaks, a large message was dropped again and again. `TcpLinksTest` showed it as a timeout, which we first took for busy cores.
With twelve copies of its TLS case running at once, four took 32 s or more and the others 15 to 19. Now that a connection cancels the timer, all twelve take 16 to 23 s.

## A failed write that threw away what had arrived

The timer was only half of it, and the same test timed out again. A trace of each handshake showed 3,000 connections in a row over which not one byte was counted.
Each end encrypted its whole window of 8 MB before it read anything. By then the connection had broken, the write failed, and Netty closed the channel with the peer's bytes unread.
Now a failed write ends only the writing. The TLS case takes 150 to 720 connections, and passed 24 times of 24 with six copies running at once.
Fifteen seconds for 22 MB on loopback should have told us the first time that something was still wrong.
