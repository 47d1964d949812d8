"""All that runs against a cluster while faults strike, and the options that choose it."""
import threading
import time

from .drills import DRILLS, TOPIC_DRILL
from .probe import Probe
from .recorder import Recorder

BENCH_VIEWERS = 100_000
BENCH_WARMUP = 10
# The last fault or drill may start just before the time is up.
BENCH_MARGIN = 45
CHECKS_OF_ANY_LOAD = ("P2", "P3", "P6", "conditions", "pools", "accounts", "overlaps")
CHECKS_OF_ANY_DRILL = ("books", "fresh books", "outputs", "dead letters", "expiry", "timers", "drills")
CHECK_OF_DRILL = {"deploy": "deploys", "backup": "backups"}


def add_options(parser):
    parser.add_argument("--pace", type=float, default=20, help="calls a second of each caller (default: 20)")
    parser.add_argument("--drill", action="append", default=[], choices=("all", *DRILLS, TOPIC_DRILL),
                        help="deploy the probe job, and repeat these drills beside the faults")
    parser.add_argument("--bench", type=float, metavar="SCALE", help="also run `tidetable bench` at this share of Tidewater")
    parser.add_argument("--bench-rows", type=int, metavar="VIEWERS",
                        help="drive so many viewers and a tenth as many videos, which `bench --only rows` has loaded with this seed")


def drills_of(options):
    if TOPIC_DRILL in options.drill and ("kafka" not in options.drill or {"all", "backup"} & set(options.drill)):
        raise SystemExit("--drill topic needs --drill kafka, and cannot go with backups")
    return list(DRILLS) if "all" in options.drill else options.drill


class Load:
    def __init__(self, options, access, commands, folder, kafka_address):
        self.options, self.commands = options, commands
        self.recorder = Recorder(access, commands.record, options.seed, options.pace)
        self.probe = Probe(self.recorder, commands, folder, drills_of(options), kafka_address) if options.drill else None
        self._bench = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.commands.kill()
        if self.probe:
            self.probe.close()

    def start(self, bench_seconds):
        """Returns once faults may begin. They must be healed after `bench_seconds`, when the load generator checks its rows."""
        self.recorder.start()
        drills = drills_of(self.options)
        self.commands.record.plan(*CHECKS_OF_ANY_LOAD, *(CHECKS_OF_ANY_DRILL if drills else ()),
                                  *filter(None, map(CHECK_OF_DRILL.get, drills)), *(["bench"] if self.options.bench else []))
        if self.probe:
            self.probe.start()
        if self.options.bench:
            viewers = self.options.bench_rows or BENCH_VIEWERS
            words = ("bench", "--faults", f"--scale={self.options.bench}", f"--viewers={viewers}", f"--videos={viewers // 10}",
                     *(["--only=run"] if self.options.bench_rows else []),
                     f"--seed={self.options.seed}", f"--warmup={BENCH_WARMUP}", f"--seconds={round(bench_seconds)}")
            self._bench = threading.Thread(target=self.commands.run, args=words, kwargs={"limit": bench_seconds + 300}, daemon=True)
            self._bench.start()
            time.sleep(BENCH_WARMUP)
        if self.probe:
            self.probe.operator.start()

    def finish(self):
        """Call this once the faults are healed."""
        if self.probe:
            self.probe.operator.stop()
        if self._bench:
            self._bench.join()
        self.recorder.finish()
        if self.probe:
            self.probe.finish()
