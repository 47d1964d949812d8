"""Machines that are made of a network namespace, a file system on a loop device, and some cores. They need Linux and root."""
import contextlib
import fcntl
import os
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

SWITCH = "switch"
RECORDER_HOST = "10.213.0.100"
FIFREEZE, FITHAW, FS_IOC_SHUTDOWN = 0xC0045877, 0xC0045878, 0x8004587D
WITHOUT_FLUSHING_THE_JOURNAL = struct.pack("I", 2)
DISK_BYTES = 24 << 30


def run(*words: object) -> None:
    subprocess.run([str(word) for word in words], check=True, stdout=subprocess.DEVNULL)


def pinned(cores: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


def make_switch() -> None:
    """Call this in a network and mount namespace of your own, so that nothing outlasts the run."""
    Path("/run/netns").mkdir(exist_ok=True)
    run("mount", "-t", "tmpfs", "none", "/run/netns")
    run("ip", "link", "set", "lo", "up")
    run("ip", "link", "add", SWITCH, "address", "02:00:00:00:00:01", "up", "type", "bridge")
    run("ip", "address", "add", f"{RECORDER_HOST}/24", "dev", SWITCH)


class Machine:
    def __init__(self, number: int, folder: Path, cores: list[int]) -> None:
        self.number, self.name, self.host = number, f"machine-{number}", f"10.213.0.{number + 1}"
        # No fault hits the folder itself, only the disk that is mounted in it.
        self.folder = folder / self.name
        self.disk, self._image, self._calendar = self.folder / "disk", self.folder / "disk.img", self.folder / "calendar"
        self._cores = cores
        self._started: list[subprocess.Popen[bytes]] = []
        self.disk.mkdir(parents=True)
        self.set_calendar(0)
        with self._image.open("wb") as image:
            image.truncate(DISK_BYTES)
        run("mkfs.ext4", "-q", "-b", 4096, "-m", 0, "-E", "lazy_journal_init", self._image)
        run("ip", "netns", "add", self.name)
        run("ip", "link", "add", self.name, "up", "type", "veth", "peer", "name", "eth0", "netns", self.name)
        for words in ("link set lo up", "link set eth0 up", f"address add {self.host}/24 dev eth0"):
            run("ip", "-n", self.name, *words.split())
        self.switch_on()

    def switch_on(self) -> None:
        run("mount", "-o", "loop,discard,noinit_itable", self._image, self.disk)
        run("ip", "link", "set", self.name, "master", SWITCH)

    def leave_no_room_to_spill(self) -> None:
        """A node spills no rows into the last tenth of its disk. The file that takes the rest takes nothing of the host's disk."""
        usage = shutil.disk_usage(self.disk)
        with (self.disk / "other-data").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, usage.free - usage.total // 10)
            os.fsync(file.fileno())

    def start(self, log_name: str, *words: object) -> None:
        """The process and all that it starts end with the machine's power."""
        command = ["nsenter", f"--net=/run/netns/{self.name}", *pinned(self._cores), *map(str, words)]
        with (self.folder / log_name).open("a") as log:
            self._started.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True))

    def cut_power(self) -> None:
        """Peers hear nothing of it, and the disk keeps only what was synced."""
        run("ip", "link", "set", self.name, "nomaster")
        for process in self._started:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        with self._file_system() as descriptor:
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, WITHOUT_FLUSHING_THE_JOURNAL)
        while self._started:
            self._started.pop().wait()
        # The disk is busy until the last of their children has gone.
        while subprocess.run(["umount", self.disk], stderr=subprocess.DEVNULL).returncode:
            time.sleep(0.1)

    def slow_down_disk(self, seconds: float, iops: int) -> None:
        """Lets writes through only `iops` times a second. Reads are as quick as ever."""
        end = time.monotonic() + seconds
        with self._file_system() as descriptor:
            while time.monotonic() < end:
                fcntl.ioctl(descriptor, FIFREEZE)
                try:
                    time.sleep(1 / iops)
                finally:
                    fcntl.ioctl(descriptor, FITHAW)

    def set_calendar(self, seconds_ahead: int) -> None:
        new = self._calendar.with_suffix(".new")
        new.write_text(f"{seconds_ahead:+d}\n")
        new.replace(self._calendar)

    def on_own_calendar(self) -> list[str]:
        """Put before a command, this makes it follow `set_calendar`, within a second."""
        return ["env", "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1", f"FAKETIME_TIMESTAMP_FILE={self._calendar}",
                "FAKETIME_CACHE_DURATION=1", "NO_FAKE_STAT=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]

    @contextlib.contextmanager
    def _file_system(self) -> Iterator[int]:
        if not self.disk.is_mount():
            raise RuntimeError(f"{self.disk} is not mounted, so this would hit the host's own disk")
        descriptor = os.open(self.disk, os.O_RDONLY)
        try:
            yield descriptor
        finally:
            os.close(descriptor)
