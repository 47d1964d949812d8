"""A local cluster whose processes can be stopped, killed and started one by one."""
import json
import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterable

TIDETABLE = os.path.abspath("bin/tidetable")
NODE_JVM = os.environ.get("TIDETABLE_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -Xms64m -Xmx512m -XX:ActiveProcessorCount=2")
now = time.monotonic
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def alive(pid: int) -> bool:
    try:
        with open(f"/proc/{pid}/stat") as stat:
            return stat.read().rsplit(")", 1)[1].split()[0] != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


class Cluster:
    def __init__(self, folder: str, count: int, port: int, flags: Iterable[str] = (), jvm: str = NODE_JVM, env: dict[str, str] | None = None) -> None:
        self.dir, self.count, self.port, self.flags = folder, count, port, list(flags)
        self.env = dict(os.environ, TIDETABLE_JAVA_OPTS=jvm, **(env or {}))
        self.nodes, self.down = {}, set()
        os.makedirs(folder, exist_ok=True)
        for i in range(count):
            with open(f"{folder}/n{i + 1}.own.conf", "w") as own:
                own.write(f"domain = zone-{'abc'[i % 3]}\n")

    def start(self) -> None:
        try:
            subprocess.run([TIDETABLE, "cluster", "start", "--dir", self.dir, "--nodes", str(self.count), "--base-port", str(self.port),
                            *self.flags], env=self.env, check=True, stdout=subprocess.DEVNULL)
        finally:
            if os.path.exists(f"{self.dir}/cluster.json"):
                with open(f"{self.dir}/cluster.json") as listing:
                    self.nodes = {node["id"]: node for node in json.load(listing)["nodes"]}
        self.down.clear()

    def send(self, node: str, number: int) -> None:
        if node not in self.down and alive(self.nodes[node]["pid"]):
            os.kill(self.nodes[node]["pid"], number)

    def end(self, nodes: Iterable[str], number: int = signal.SIGKILL) -> None:
        nodes = [node for node in nodes if node not in self.down]
        for node in nodes:
            self.send(node, number)
        self.down.update(nodes)
        deadline = now() + 60
        while now() < deadline and any(alive(self.nodes[node]["pid"]) for node in nodes):
            time.sleep(0.02)

    def launch(self, node: str) -> None:
        """`cluster start` would wait for health, and start all nodes that are down."""
        with open(f"{self.dir}/{node}.log", "a") as log:
            self.nodes[node]["pid"] = subprocess.Popen([TIDETABLE, "node", f"--config={self.dir}/{node}.conf"], cwd=self.dir, env=self.env,
                                                       stdin=subprocess.DEVNULL, stdout=log, stderr=log).pid
        self.down.discard(node)
        with open(f"{self.dir}/cluster.json.new", "w") as listing:
            json.dump({"nodes": list(self.nodes.values())}, listing)
        os.replace(f"{self.dir}/cluster.json.new", f"{self.dir}/cluster.json")

    def status(self) -> dict | None:
        for node in [node for node in reversed(self.nodes) if node not in self.down][:2]:
            try:
                return json.load(HTTP.open(f"http://{self.nodes[node]['http']}/v1/status", timeout=4))
            except Exception:
                pass

    def healthy(self, field: str) -> bool:
        status = self.status()
        return bool(status and status[field] and all(n["state"] == "up" for n in status["nodes"] if n["id"] not in self.down))

    def await_health(self, seconds: float, field: str = "healthy") -> float | None:
        start = now()
        while now() - start < seconds:
            if self.healthy(field):
                return round(now() - start, 1)
            time.sleep(0.3)

    def crashed(self) -> list[str]:
        return [node for node in self.nodes if node not in self.down and not alive(self.nodes[node]["pid"])]
