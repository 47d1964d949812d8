"""One machine's part of a timetable. What it has done is kept in a file, so that it goes on after a power cut."""
import contextlib
import json
import os
import random
import select
import shutil
import signal
import subprocess
import time

from . import disks
from .connections import Http
from .recorder import is_whole

# A status is asked for this long before a fault, so that all machines choose their victims before any is hit.
RUN_UP = 1.0
RESTART_AFTER = 0.5
OWN_KINDS = ("kill", "SIGTERM", "pause", "retire", "full disk", "clock step", "power cut")


class Injector:
    def __init__(self, machine, command, data, folder, access, commands):
        """`command` starts this machine's node, less its id and data folder. `folder` must outlast a power cut whole."""
        self.machine, self.command, self.data, self.folder = machine, command, data, folder
        self.access, self.commands = access, commands
        self._file = folder / "injector.json"
        self.state = json.loads(self._file.read_text()) if self._file.exists() else {"id": f"n{machine}", "pid": None, "done": 0}

    def switch_on(self):
        """Starts the node unless it runs, with the harm that a power cut was to do, and after a retirement that it cut short."""
        if not self._wait_for_exit(0):
            return
        if harm := self.state.pop("harm", None):
            self._harm(harm)
        if self.state.get("retiring"):
            self._retire()
        self._start()

    def follow(self, timetable, start):
        """`start` is when `faults/record` was started, on this machine's monotonic clock."""
        for number, fault in list(enumerate(timetable))[self.state["done"]:]:
            victims = fault["victims"]
            if fault["kind"] not in OWN_KINDS or not (isinstance(victims, str) or self.machine in victims):
                continue
            time.sleep(max(0, start + fault["at"] - RUN_UP - time.monotonic()))
            status = self._status(3 if isinstance(victims, str) else 1)
            is_safe = bool(status and is_whole(status, upset=True))
            harm = fault["harm"] if fault.get("harmed") == self.machine and is_safe else None
            self._save(done=number + 1, harm=harm if fault["kind"] == "power cut" else None)
            if fault["kind"] == "power cut" or not self._is_victim(victims, status):
                continue
            time.sleep(max(0, start + fault["at"] - time.monotonic()))
            kind = "kill" if fault["kind"] == "retire" and not is_safe else fault["kind"]
            self._note(kind, late=round(time.monotonic() - start - fault["at"], 1), at=fault["at"])
            self._strike(kind, fault, harm)

    def _strike(self, kind, fault, harm):
        if self._wait_for_exit(0):
            self.commands.record.stuck(f"{self.state['id']} has exited, though no fault ended it")
        elif kind == "pause":
            self._signal(signal.SIGSTOP)
            time.sleep(fault["seconds"])
            self._signal(signal.SIGCONT)
        elif kind == "full disk":
            self._fill_disk(fault["seconds"])
        elif kind == "clock step":
            place = fault["victims"].index(self.machine)
            for wait, sign in ((place, 1), (fault["seconds"] - 1, -1)):
                time.sleep(wait)
                time.clock_settime(time.CLOCK_REALTIME, time.time() + sign * fault["by"][place])
        else:
            self._signal(signal.SIGTERM if kind == "SIGTERM" else signal.SIGKILL)
            self._wait_for_exit(None)
            if harm:
                self._harm(harm)
            if kind == "retire":
                self._retire()
            time.sleep(RESTART_AFTER)
            self._start()

    def _retire(self):
        self._save(retiring=True)
        while not self.commands.run("retire", self.state["id"], "--force")["ok"]:
            time.sleep(0.2)
        shutil.rmtree(self.data, ignore_errors=True)
        self._save(id=self.state["id"] + "r", retiring=False)

    def _is_victim(self, victims, status):
        if victims == "controller":
            return bool(status) and status["controller"] == self.state["id"]
        if victims == "three voters":
            return bool(status) and self.state["id"] in sorted(node["id"] for node in status["nodes"] if node["voter"])[:3]
        return True

    def _status(self, tries):
        nodes = self.access.nodes[self.machine:] + self.access.nodes[:self.machine]
        with contextlib.closing(Http(self.access)) as http:
            answers = (http.call(node, "/v1/status", timeout=RUN_UP)["answer"] for node in nodes[:tries])
            return next((answer for answer in answers if answer.get("controller")), None)

    def _fill_disk(self, seconds):
        filler = self.data.with_name("filler")
        with open(filler, "wb", buffering=0) as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, max(1, shutil.disk_usage(self.data).free - (16 << 20)))
            file.seek(0, os.SEEK_END)
            while file.write(bytes(1 << 16)):
                pass
        time.sleep(seconds)
        filler.unlink()

    def _harm(self, kind):
        self._note(f"disk {kind}", detail=disks.harm(self.data, kind, random.Random()))

    def _start(self):
        with open(self.folder / "node.log", "a") as log:
            command = [*self.command, f"--id={self.state['id']}", f"--data={self.data}"]
            self._save(pid=subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log).pid)

    def _signal(self, number):
        os.kill(self.state["pid"], number)

    def _wait_for_exit(self, seconds):
        """The node may be an earlier injector's child."""
        if not self.state["pid"]:
            return True
        try:
            handle = os.pidfd_open(self.state["pid"])
        except ProcessLookupError:
            return True
        with open(handle) as process:
            return bool(select.select([process], [], [], seconds)[0])

    def _save(self, **changes):
        self.state.update(changes)
        new = self._file.with_suffix(".new")
        new.write_text(json.dumps(self.state))
        new.replace(self._file)

    def _note(self, kind, **details):
        self.commands.record.add("fault", kind=kind, nodes=[self.state["id"]], wall=time.time(), **details)
