"""One machine's part of a timetable's cuts of links. It needs Linux, root and `ip`."""
import contextlib
import fcntl
import os
import select
import socket
import struct
import subprocess
import time

from . import clock

# After these, a victim can reach no control majority.
ISOLATING = ("cut off", "cut off one way", "cut all links")
KINDS = (*ISOLATING, "split", "cut one link")
DEVICE = "cut0"
TUNSETIFF, IFF_TUN = 0x400454CA, 1


def unreachable(fault, machine, machine_count):
    """The machines that get nothing from this one during the fault."""
    victims = set(fault["victims"])
    others = set(range(machine_count)) - victims
    if fault["kind"] in ("cut one link", "cut all links"):
        return victims - {machine} if machine in victims else set()
    if machine in victims:
        return others
    return set() if fault["kind"] == "cut off one way" else victims


def follow(timetable, start, machine, nodes, recorders_clock, record):
    """`start` is on this machine's monotonic clock. A cut that should have ended by now is left out."""
    for fault in timetable:
        peers = unreachable(fault, machine, len(nodes)) if fault["kind"] in KINDS else ()
        if not peers or start + fault["at"] + fault["seconds"] < time.monotonic():
            continue
        time.sleep(max(0, start + fault["at"] - time.monotonic()))
        # Both readings are taken while the packets are dropped, so the cut is surely in force from the one to the other.
        with dropping([nodes[peer].rpartition(":")[0] for peer in peers]) as drop_for:
            t0 = clock.read(recorders_clock)
            drop_for(fault["seconds"])
            t1 = clock.read(recorders_clock)
        if machine in fault["victims"] and fault["kind"] in ISOLATING:
            record.add("cut", nodes=[nodes[machine]], t0=t0, t1=t1)
        if machine == fault["victims"][0]:
            record.add("fault", kind=fault["kind"], nodes=[nodes[victim] for victim in fault["victims"]], at=fault["at"])


@contextlib.contextmanager
def dropping(hosts):
    """Routes the hosts into a device that leads nowhere, so no sender gets an error. Device and routes end with this process."""
    routes = [f"route add {address} dev {DEVICE} src {source}" for source, address in map(_ends, hosts)]
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", DEVICE.encode(), IFF_TUN))
        subprocess.run(["ip", "-batch", "-"], input="\n".join([f"link set {DEVICE} mtu 65000 up", *routes, ""]), text=True, check=True)

        def drop_for(seconds):
            end = time.monotonic() + seconds
            while (left := end - time.monotonic()) > 0:
                if select.select([device], [], [], left)[0]:
                    os.read(device.fileno(), 1 << 16)

        yield drop_for


def _ends(host):
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((host, 1))
        return probe.getsockname()[0], probe.getpeername()[0]
