"""A cluster of child processes on loopback."""
import contextlib
import os
import shutil
import signal
import socket
import subprocess

from . import disks

PORTS_PER_NODE = 10
# Short enough that checkpoints and clean-up are under way when faults strike.
SETTINGS = ("--partitions=64", "--param=N=4", "--checkpoint-age=5s", "--row-memory-limit=48MiB")


def free_base_port(node_count):
    """Looks below the range from which the system takes the ports of outgoing connections."""
    width = node_count * PORTS_PER_NODE
    for base in range(13700, 16000, width):
        try:
            for port in range(base, base + width):
                socket.create_server(("127.0.0.1", port)).close()
            return base
        except OSError:
            continue
    raise SystemExit("found no free ports; give --base-port")


class Node:
    def __init__(self, name, address, folder, command):
        self.name, self.address, self.data, self.log = name, address, folder / name, folder / f"{name}.log"
        self._command = [*command, f"--bind={address}", f"--data={self.data}"]
        self.process = None

    def start(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([*self._command, f"--id={self.name}"], stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def install(self, tidetable: os.PathLike[str]) -> None:
        """From its next start on, the node runs that build."""
        self._command[0] = tidetable

    def replace(self):
        """Makes this a new machine at the same address, with a new id and no data."""
        shutil.rmtree(self.data)
        shutil.rmtree(disks.old_copy(self.data), ignore_errors=True)
        self.name += "r"

    def kill(self):
        self.process.kill()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        if self.process.returncode is None:
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)


def kill(nodes):
    for node in nodes:
        node.kill()
    for node in nodes:
        node.process.wait()


@contextlib.contextmanager
def cluster(tidetable, folder, node_count, base_port, settings):
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run([tidetable, "secrets", "create", folder / "secrets", "--hosts", "localhost"], check=True,
                   stdout=subprocess.DEVNULL)
    addresses = [f"127.0.0.1:{base_port + n * PORTS_PER_NODE}" for n in range(node_count)]
    shared = [f"--secrets={folder / 'secrets'}", f"--seeds={','.join(addresses)}"]
    # No fault here cuts the machine's power, so a temporary folder in memory will do.
    command = [tidetable, "node", *shared, "--data-in-memory", f"--nodes-per-machine={node_count}", *(settings or SETTINGS)]
    nodes = [Node(f"n{n + 1}", address, folder, command) for n, address in enumerate(addresses)]
    for node in nodes:
        node.start()
    try:
        subprocess.run([tidetable, "found", *shared], check=True, stdout=subprocess.DEVNULL)
        yield nodes
    finally:
        kill(nodes)
