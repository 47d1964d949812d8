"""Pipelines HTTP posts on one connection, while another client reads."""
import re, socket, threading, time
from kit import Server, Setup, lines


def pipeline_beside_reads(server: Server, posts: list[tuple[str, str, int, dict]], table: str) -> tuple[list[int], int, str]:
    """Each post is a source, a stream, an offset and an event. Returns their statuses, how many reads of that table were stale, and a summary."""
    ended, stale = threading.Event(), []

    def read() -> None:
        while not ended.wait(0.05):
            stale.append(server.http("/v1/tables/%s/rows/ann" % table)[1]["stale"])

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    time.sleep(2)
    sender, answers, start = socket.create_connection(("127.0.0.1", server.port + 1), 90), b"", time.time()
    sender.sendall("".join(
        "POST /v1/sources/%s/events?stream=%s&offset=%d HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s"
        % (source, stream, offset, len(lines([event])), lines([event])) for source, stream, offset, event in posts).encode())
    while len(statuses := re.findall(rb"HTTP/1.1 (\d+)", answers)) < len(posts):
        more = sender.recv(65536)
        if not more:
            raise Setup("the connection was closed")
        answers += more
    seconds = time.time() - start
    ended.set()
    reader.join()
    summary = "%d posts took %.1f s; %d of another client's %d reads were stale" % (len(posts), seconds, sum(stale), len(stale))
    return list(map(int, statuses)), sum(stale), summary
