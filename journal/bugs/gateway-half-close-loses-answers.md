# A client that ended its side after a long pipeline lost answers

Found by a model trying the fix for waiting posts on real processes.

**Showed:** a client pipelined over 128 requests, shut down its sending side, and read. The port closed early, over HTTP and Redis alike: 0 of 129 answers came, and 1,821 of 2,000. No answer that came was wrong.

**Cause:** the end of the input arrived while `Intake` was paused. When the pause ended it asked for the socket to be read again, and with Netty's epoll transport the connection then closed. The gateway's tests use NIO, which does not show it.
What closes it within Netty was not traced.

**Fix:** `Intake` never reads a socket again once its input has ended.

**Test:** `IntakeTest`. On five processes, pipelines of 1 to 20,000 reads or updates now get every answer.

**Cost:** none.
