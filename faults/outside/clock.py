"""The recording machine's monotonic clock, for other machines. Calendar clocks differ by more than a write takes."""
import socket
import time


def serve(port):
    with socket.create_server(("", port), backlog=128) as server:
        while True:
            with server.accept()[0] as asker:
                asker.sendall(repr(time.monotonic()).encode())


def read(address):
    """Returns a time that the clock showed during this call."""
    host, _, port = address.rpartition(":")
    with socket.create_connection((host, int(port)), timeout=5) as connection, connection.makefile() as answer:
        return float(answer.read())
