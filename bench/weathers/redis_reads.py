"""Plain Redis reads, which are refused where others are marked stale."""
import socket
import threading
import time

from .cluster import Cluster, now

CONNECTIONS = 4
READS_A_SECOND = 200
SLOW_SECONDS = 0.05


class RedisReads:
    """HGETs in an open loop, over a pool of open connections to the last node. Their account may update."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.node = list(cluster.nodes)[-1]
        self.going = True
        self.seen: list[tuple[float, float, str]] = []
        self.threads = [threading.Thread(target=self.read, args=(index,), daemon=True) for index in range(CONNECTIONS)]
        self.connections = self.connect(self.node)
        for thread in self.threads:
            thread.start()

    def connect(self, node: str) -> list[socket.socket]:
        """A new connection's first read waits for all earlier writes, so it is not counted."""
        host, port = self.cluster.nodes[node]["resp"].split(":")
        connections = [socket.create_connection((host, int(port)), 12) for _ in range(CONNECTIONS)]
        for connection in connections:
            hget(connection, "first")
        return connections

    def avoid(self, node: str) -> None:
        """Moves the pool off a node that is about to be restarted, as a load balancer would."""
        if node == self.node:
            self.node = next(other for other in self.cluster.nodes if other != node)
            self.connections = self.connect(self.node)

    def read(self, index: int) -> None:
        due = now() + index / READS_A_SECOND
        while self.going:
            time.sleep(max(0.0, due - now()))
            error = hget(self.connections[index], f"r{len(self.seen)}")
            self.seen.append((due, now() - due, error))
            due += CONNECTIONS / READS_A_SECOND

    def stop(self) -> dict[str, float]:
        self.going = False
        for thread in self.threads:
            thread.join()
        percent = lambda count: round(100 * count / max(1, len(self.seen)), 2)
        return dict(redis_refused_pct=percent(sum(bool(error) for _, _, error in self.seen)),
                    redis_refused_or_over_50_ms_pct=percent(sum(bool(error) or took > SLOW_SECONDS for _, took, error in self.seen)))


def hget(connection: socket.socket, key: str) -> str:
    """Reads a missing row, whose reply is one line. Returns the error, if there is one."""
    try:
        connection.sendall(f"HGET viewers:{key} strikes\r\n".encode())
        with connection.makefile("rb") as replies:
            line = replies.readline().decode().strip()
    except OSError as error:
        return str(error)
    return "" if line == "$-1" else line or "the connection closed"
