"""One of faults/timetables on one machine. `faults/inject` and `faults/record` run as they do on separate machines."""
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from . import machines
from .commands import BUILT, TIDETABLE
from .machines import RECORDER_HOST, Machine, pinned, run
from .record import Record

FAULTS = BUILT.parent
MACHINES, SPARE_NODES, CORES_EACH = 7, 5, 2
PORT, SPARE_PORT, CLOCK_PORT, KAFKA_PORT = 7400, 7500, 7399, 9092
# What a node takes by default on a machine of 8 GiB.
MEMORY_LIMIT = "--memory-limit=7782MiB"
SMALL_ROWS = ("--partitions=256", "--param=N=4", "--checkpoint-age=5s", "--row-memory-limit=48MiB")
SPARE_SETTINGS = ("--partitions=64", "--param=N=4", "--checkpoint-age=5s")
# A machine cannot do these to itself. A step of its clock would be one of the host's.
HOSTS_KINDS = ("power cut", "slow disk", "clock step")

Fault = dict[str, Any]


class Plan(NamedTuple):
    """The settings in timetables/README.md."""
    settings: tuple[str, ...]
    disk_io: str
    seconds: int
    seed: int
    bench: float
    viewers: int = 0  # With so many rows loaded first, there are no drills and no restore.

    @property
    def cores(self) -> int:
        return MACHINES * CORES_EACH + (8 if self.viewers else 4)


PLANS = {
    "A": Plan(SMALL_ROWS, "direct", 545, 65, 0.02),
    "B": Plan(SMALL_ROWS, "buffered", 545, 66, 0.02),
    "C": Plan(SMALL_ROWS, "buffered", 400, 67, 0.05),
    "D": Plan(("--partitions=256", "--param=N=256"), "direct", 330, 68, 0.1, viewers=6_300_000),
}


class TimetableRun:
    def __init__(self, name: str, folder: Path, cores: list[int]) -> None:
        self.plan, self.folder = PLANS[name], folder
        self.faults: list[Fault] = [json.loads(line) for line in (FAULTS / f"timetables/{name}.jsonl").read_text().splitlines()]
        self.record = Record(folder / "host-faults.jsonl")
        self._secrets, self._machines_timetable = folder / "secrets", folder / "timetable.jsonl"
        self._machines_timetable.write_text("".join(json.dumps(fault) + "\n" for fault in self.faults if fault["kind"] != "clock step"))
        self._recorders_cores = pinned(cores[MACHINES * CORES_EACH:self.plan.cores])
        self._start: float | None = None
        machines.make_switch()
        self.machines = [Machine(n, folder, cores[n * CORES_EACH:(n + 1) * CORES_EACH]) for n in range(MACHINES)]
        self._nodes = ",".join(f"{machine.host}:{PORT}" for machine in self.machines)
        self._spare_nodes = "" if self.plan.viewers else ",".join(f"{machine.host}:{SPARE_PORT}" for machine in self.machines[:SPARE_NODES])
        self._way_in = [f"--connect={self._nodes}", f"--ca={self._secrets}/authority.pem", f"--credentials={self._secrets}/admin.credentials"]

    def run(self) -> list[Path]:
        """Returns the files of the record. What it starts ends with the caller's PID namespace."""
        self.record.plan("P7", "fresh again")
        self._found()
        subprocess.Popen([*self._recorders_cores, FAULTS / "clock", str(CLOCK_PORT)])
        self._start = time.time()
        start = time.monotonic()
        recorder = subprocess.Popen([*self._recorders_cores, FAULTS / "record", self.folder / "record.jsonl", *self._way_in, *self._load()])
        for machine in self.machines:
            self._inject(machine)
        with ThreadPoolExecutor(MACHINES) as pool:
            list(pool.map(lambda machine: self._follow(machine, start), self.machines))
        if recorder.wait():
            self.record.stuck(f"faults/record exited with {recorder.returncode}")
        return [self.folder / "record.jsonl", self.folder / "host-faults.jsonl", *(machine.folder / "faults.jsonl" for machine in self.machines)]

    def _found(self) -> None:
        run(TIDETABLE, "secrets", "create", self._secrets, "--hosts", ",".join(machine.host for machine in self.machines))
        for machine in self.machines:
            # The memory drill must reach the limit, and rows that move to disk never would.
            if not self.plan.viewers:
                machine.leave_no_room_to_spill()
            self._boot(machine)
        for seeds in filter(None, (self._nodes, self._spare_nodes)):
            run(TIDETABLE, "found", f"--secrets={self._secrets}", f"--seeds={seeds}")
        if viewers := self.plan.viewers:
            run(*self._recorders_cores, TIDETABLE, "bench", *self._way_in, "--only=rows", f"--seed={self.plan.seed}",
                f"--viewers={viewers}", f"--videos={viewers // 10}")

    def _load(self) -> list[str]:
        plan = self.plan
        shared = [f"--seconds={plan.seconds}", f"--seed={plan.seed}", f"--bench={plan.bench}"]
        if plan.viewers:
            return [*shared, "--pace=5", f"--bench-rows={plan.viewers}"]
        return [*shared, "--drill=all", f"--kafka={RECORDER_HOST}:{KAFKA_PORT}", f"--restore-into={self._spare_nodes}"]

    def _boot(self, machine: Machine) -> None:
        self._inject(machine)
        if self._spare_nodes and machine.number < SPARE_NODES:
            machine.start("spare.log", *self._node(machine, SPARE_PORT, self._spare_nodes), *SPARE_SETTINGS,
                          f"--id=s{machine.number}", f"--data={machine.disk}/spare")

    def _inject(self, machine: Machine) -> None:
        """Starts the machine's node unless it runs, and its part of the timetable once that has begun."""
        timing = [f"--start={self._start}", f"--clock={RECORDER_HOST}:{CLOCK_PORT}"] if self._start else []
        machine.start("inject.log", FAULTS / "inject", self._machines_timetable, f"--machine={machine.number}", f"--dir={machine.folder}",
                      f"--data={machine.disk}/node", *timing, *self._way_in, "--", *self._node(machine, PORT, self._nodes), *self.plan.settings)

    def _node(self, machine: Machine, port: int, seeds: str) -> list[object]:
        is_stepped = any(fault["kind"] == "clock step" and machine.number in fault["victims"] for fault in self.faults)
        return [*(machine.on_own_calendar() if is_stepped else ()), TIDETABLE, "node", f"--secrets={self._secrets}", f"--seeds={seeds}",
                f"--bind={machine.host}:{port}", f"--disk-io={self.plan.disk_io}", MEMORY_LIMIT]

    def _follow(self, machine: Machine, start: float) -> None:
        for fault in self.faults:
            if fault["kind"] not in HOSTS_KINDS or machine.number not in fault["victims"]:
                continue
            time.sleep(max(0, start + fault["at"] - time.monotonic()))
            place = fault["victims"].index(machine.number)
            if place == 0:
                self.record.add("fault", kind=fault["kind"], nodes=[f"n{victim}" for victim in fault["victims"]], at=fault["at"], wall=time.time())
            if fault["kind"] == "power cut":
                machine.cut_power()
                time.sleep(max(0, start + fault["at"] + fault["seconds"] - time.monotonic()))
                machine.switch_on()
                self._boot(machine)
            elif fault["kind"] == "slow disk":
                machine.slow_down_disk(fault["seconds"], fault["iops"])
            else:
                for wait, seconds_ahead in ((place, fault["by"][place]), (fault["seconds"] - 1, 0)):
                    time.sleep(wait)
                    machine.set_calendar(seconds_ahead)
