"""The named kit, with a five-node cluster whose main job is given, and a development server. Run from the root of a built checkout."""
import importlib.util, json, os, subprocess, sys

sys.dont_write_bytecode = True
_spec = importlib.util.spec_from_file_location("named", os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "named", "kit.py"))
named = importlib.util.module_from_spec(_spec)
_spec.loader.exec_module(named)
import jobs
from jobs import CONTROL, PORT, TT, WORK, Setup, main, wait

__all__ = ["CONTROL", "Cluster", "Dev", "Setup", "TT", "file", "jar", "lines", "main", "wait"]

jar = named.jar


def file(name, text):
    path = os.path.join(WORK, name)
    with open(path, "w") as f:
        f.write(text)
    return path


def lines(events):
    return "".join(json.dumps(event) + "\n" for event in events)


class Cluster(named.Cluster):
    def __init__(self, job=None, name="cluster", port=PORT, extra=()):
        self.dir = os.path.join(WORK, name)
        jobs._clusters.append(self)
        self.start("--base-port", str(port), "--memory-limit", "4GiB", "--partitions", "16", *(("--job", job) if job else ("--empty-main",)), *extra)

    def metrics(self, node=0):
        with jobs._http.open("http://%s/metrics" % self.nodes[node]["http"], timeout=20) as page:
            return {k: float(v) for k, v in (line.rsplit(" ", 1) for line in page.read().decode().splitlines() if line and line[0] != "#")}


class Dev(Cluster):
    def __init__(self, job, name="dev", port=PORT, extra=()):
        self.dir, self.port = os.path.join(WORK, name), port
        jobs._clusters.append(self)
        self.start("--job", job, *extra)

    def start(self, *args):
        log = self.dir + ".log"
        self.process = subprocess.Popen([TT, "dev", "--dir", self.dir, "--base-port", str(self.port), *args], stdout=open(log, "w"), stderr=subprocess.STDOUT)
        wait("the server", lambda: "Serving" in open(log).read() or self.process.poll() is not None, 90)
        if self.process.poll() is not None:
            raise Setup(open(log).read()[-600:])
        self.nodes = json.load(open(os.path.join(self.dir, "cluster.json")))["nodes"]

    def kill(self):
        self.process.kill()
        self.process.wait()

    def stop(self):
        if self in jobs._clusters:
            jobs._clusters.remove(self)
            self.kill()
