"""Lost packets between local nodes. It needs root, `ip` and `nft`, and touches only a network namespace of its own."""
import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator

CLONE_NEWNET = 0x40000000
# All nodes have one address, so each marks the connections that it opens with its process id.
MARKING = r"""
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int fd, const struct sockaddr *to, socklen_t length) {
  int pid = getpid();
  setsockopt(fd, SOL_SOCKET, SO_MARK, &pid, sizeof pid);
  return syscall(SYS_connect, fd, to, length);
}
"""


def isolate() -> None:
    """Moves this process, and all that it starts, to a network of their own. Call it before any thread starts."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise SystemExit("this weather needs root, to make a network namespace: " + os.strerror(ctypes.get_errno()))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def port(node: dict) -> str:
    return node["address"].rpartition(":")[2]


def of_node(node: dict) -> list[str]:
    return [f"meta mark {node['pid']}", f"tcp dport {port(node)}", f"tcp sport {port(node)}"]


def of_link(one: dict, other: dict) -> list[str]:
    return [f"meta mark {a['pid']} tcp dport {port(b)}" for a, b in ((one, other), (other, one))]


@contextlib.contextmanager
def losing(packets: list[str], percent: int) -> Iterator[None]:
    """They are dropped on arrival, so no sender gets an error."""
    chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
    rules = "".join(f"{which} {chance} drop; " for which in packets)
    subprocess.run(["nft", "-f", "-"], text=True, check=True,
                   input=f"table inet weather {{ chain in {{ type filter hook input priority 0; {rules}}}; }}\n")
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "weather"], check=True)
