"""HTTP and Redis-protocol connections that never retry, so that every try is in the record."""
import base64
import functools
import http.client
import json
import socket
import ssl
import time
from dataclasses import dataclass

from .record import NO_ANSWER, NOT_SENT


@dataclass(frozen=True)
class Access:
    """Nodes as `HOST:BASE_PORT`, and what it takes to be let in."""
    nodes: tuple[str, ...]
    ca: str | None = None
    credentials: str | None = None

    @functools.cached_property
    def tls(self) -> ssl.SSLContext | None:
        return ssl.create_default_context(cafile=self.ca) if self.ca else None

    def connect(self, node, port_offset, timeout):
        host, _, port = node.rpartition(":")
        link = socket.create_connection((host, int(port) + port_offset), timeout)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self.tls.wrap_socket(link, server_hostname=host) if self.tls else link


class Http:
    """One caller's connections. If it has a session name, it sends back the latest token."""

    def __init__(self, access, session=None):
        self.access, self.session = access, session
        self.token = None
        self._open = {}

    def call(self, node, path, body=None, timeout=7.0, headers=(), drop_reply=False):
        """Returns a call's fields, as the record holds them."""
        call = {"session": self.session, "node": node, "t0": time.monotonic(), "status": NOT_SENT, "answer": {}}
        connection = self._open.pop(node, None) or http.client.HTTPConnection(node)
        try:
            connection.sock = connection.sock or self.access.connect(node, 1, timeout)
            connection.sock.settimeout(timeout)
            call["status"] = NO_ANSWER
            connection.request("GET" if body is None else "POST", path, body and body.encode(), self._headers(headers))
            if not drop_reply:
                reply = connection.getresponse()
                content = reply.read()
                call.update(status=reply.status, answer=json.loads(content))
                if self.session:
                    self.token = reply.getheader("Tidetable-Session", self.token)
                self._open[node] = connection
        except (OSError, http.client.HTTPException) as error:
            call["answer"] = {"error": type(error).__name__}
        if node not in self._open:
            connection.close()
        return {**call, "t1": time.monotonic()}

    def close(self):
        while self._open:
            self._open.popitem()[1].close()

    def _headers(self, extra):
        headers = dict(extra)
        if self.token:
            headers["Tidetable-Session"] = self.token
        if self.access.credentials:
            headers["Authorization"] = "Basic " + base64.b64encode(self.access.credentials.encode()).decode()
        return headers


class RedisError(Exception):
    pass


class Redis:
    """One RESP2 connection."""

    def __init__(self, access, node, name, timeout=7.0):
        self.node, self.connected = node, time.monotonic()
        self._socket = access.connect(node, 2, timeout)
        self._replies = self._socket.makefile("rb")
        if access.credentials:
            self.call("AUTH", *access.credentials.split(":", 1))
        self.call("CLIENT", "SETNAME", name)

    def call(self, *words):
        self.send(*words)
        return self._reply()

    def send(self, *words):
        parts = [word.encode() for word in words]
        self._socket.sendall(b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(p), p) for p in parts))

    def close(self):
        self._replies.close()
        self._socket.close()

    def _reply(self):
        line = self._replies.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionResetError
        kind, text = line[:1], line[1:-2].decode()
        if kind == b"-":
            raise RedisError(text)
        if kind == b"+":
            return text
        number = int(text)
        if kind == b":":
            return number
        if number < 0:
            return None
        if kind == b"*":
            return [self._reply() for _ in range(number)]
        content = self._replies.read(number + 2)
        if len(content) < number + 2:
            raise ConnectionResetError
        return content[:-2].decode()
