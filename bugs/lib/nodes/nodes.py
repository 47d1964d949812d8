"""Five nodes that start from settings files, with the job Labels, beside ../kafka/kit.py."""
import json, os, subprocess, sys

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(HERE, "../kafka"))
from kit import CONTROL, ROOT, Setup, main, until

__all__ = ["CONTROL", "Nodes", "Setup", "main"]

TT = f"{ROOT}/bin/tidetable"
os.environ.setdefault("TIDETABLE_JAVA_OPTS", "-XX:TieredStopAtLevel=1")


class Nodes:
    def __init__(self, lab):
        self.folder, self.processes, self.jar = lab.folder, [], lab.jar(f"{HERE}/Labels.java")
        self.seeds = [f"127.0.0.1:{lab.port + 10 * n}" for n in range(5)]
        subprocess.run([TT, "secrets", "create", f"{self.folder}/secrets"], check=True, capture_output=True)
        lab.things.append(self)

    def start(self, lines, *flags):
        """DATA in the lines stands for a node's data folder. Returns the message of a node that refuses to start."""
        for n, address in enumerate(self.seeds):
            with open(f"{self.folder}/{n}.conf", "w") as out:
                out.write("\n".join([f"id = n{n}", f"bind = {address}", f"secrets = {self.folder}/secrets", "seeds = " + ",".join(self.seeds),
                                     "memory-limit = 2GiB", "partitions = 16", f"job = {self.jar}", *lines, ""]).replace("DATA", f"{self.folder}/data{n}"))
            with open(f"{self.folder}/{n}.log", "w") as log:
                self.processes.append(subprocess.Popen([TT, "node", "--config", f"{n}.conf", *flags], cwd=self.folder, stdout=log, stderr=log))
        found = subprocess.run([TT, "found", "--config", f"{self.folder}/0.conf"], capture_output=True, text=True)
        if found.returncode and until(lambda: self.processes[0].poll() is not None, 30):
            return open(f"{self.folder}/0.log").read().strip()[-300:]
        if found.returncode or not until(lambda: self.cli("status").returncode == 0, 90):
            raise Setup("no cluster: " + found.stderr)

    def cli(self, *words, stdin=""):
        return subprocess.run([TT, *words, "--connect", self.seeds[0], "--credentials", f"{self.folder}/secrets/admin.credentials"],
                              input=stdin, capture_output=True, text=True, timeout=120)

    def row_after_one_spam(self):
        self.cli("ingest", "-", stdin='{"user":"ann","label":"spam"}\n').check_returncode()
        print(self.cli("job", "show", "main").stdout)
        return json.loads(self.cli("export", "users").stdout)["row"]

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
