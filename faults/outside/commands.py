"""Runs the `tidetable` command against a cluster, and records each run."""
import json
import pathlib
import subprocess
import time

BUILT = pathlib.Path(__file__).resolve().parent.parent / "target"
TIDETABLE = BUILT / "tidetable/bin/tidetable"
COMMAND_LIMIT = 100


def java(class_path: str, *arguments: object) -> list[object]:
    """The command for a small program that runs beside the cluster."""
    jdk = subprocess.check_output([BUILT / "tidetable/bin/find-jdk"], text=True).strip()
    return [f"{jdk}/bin/java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow", "-cp", class_path, *arguments]


class Commands:
    def __init__(self, nodes, record, credentials, ca=None, tidetable=TIDETABLE):
        self.record, self.tidetable = record, tidetable
        self._flags = ["--json", f"--connect={','.join(nodes)}", f"--credentials={credentials}", *([f"--ca={ca}"] if ca else [])]
        self._running = set()

    def run(self, *words, limit=COMMAND_LIMIT):
        """Returns the recorded fields. `answer` is the JSON that it printed, if any."""
        words = list(map(str, words))
        call = {"words": words, "t0": time.monotonic()}
        process = subprocess.Popen([self.tidetable, *words, *self._flags], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                   stderr=subprocess.PIPE, text=True)
        self._running.add(process)
        try:
            output, error = process.communicate(timeout=limit)
            call.update(ok=process.returncode == 0, answer=json.loads(output or "{}"), error=error)
        except subprocess.TimeoutExpired:
            process.kill()
            process.communicate()
            call.update(ok=False, answer={}, error=f"still ran after {limit} s")
        self._running.remove(process)
        call["t1"] = time.monotonic()
        self.record.add("command", **call)
        return call

    def lines(self, *words: str) -> list[str]:
        """For a command that prints many records. It is not recorded."""
        return subprocess.run([self.tidetable, *words, *self._flags], capture_output=True, text=True, timeout=COMMAND_LIMIT).stdout.splitlines()

    def kill(self):
        for process in list(self._running):
            process.kill()
