"""The weathers: each is a method that disturbs the cluster until the time is up."""
import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator

from . import network
from .cluster import Cluster, now
from .probes import Probes
from .redis_reads import RedisReads

SLOW_SYNC = r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <sys/syscall.h>
static void dawdle(void) {
  char name[4200]; int ms = 0, one_in = 1;
  snprintf(name, sizeof name, FOLDER "/slow-%d", getpid());
  FILE *f = fopen(name, "r");
  if (f) { if (fscanf(f, "%d %d", &ms, &one_in) == 2 && random() % one_in == 0) usleep(ms * 1000); fclose(f); }
}
int fsync(int fd) { dawdle(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { dawdle(); return syscall(SYS_fdatasync, fd); }
"""
PRODUCER = """
import io.tidetable.client.*;
public class Trickle { public static void main(String[] nodes) throws Exception {
  try (Tidetable client = Tidetable.connect(nodes); Producer producer = client.producer("events")) {
    Schema s = client.source("events");
    for (int i = 0; i < 360_000 && System.in.available() == 0; i++) {
      EventBatch batch = producer.newBatch();
      batch.setString(s.field("viewer"), "trickle").setString(s.field("video"), "trickle").setString(s.field("type"), "like").endEvent();
      producer.send(batch);
      if (i == 0) { producer.flush(); System.out.println("ready"); }
      Thread.sleep(10);
    } } } }
"""


class Weather:
    def __init__(self, cluster: Cluster, probes: Probes, redis: RedisReads, seconds: float, dice: random.Random, trickle: subprocess.Popen | None) -> None:
        self.cluster, self.probes, self.dice, self.trickle = cluster, probes, dice, trickle
        self.start, self.until = now(), now() + seconds
        self.redis = redis
        self.touches, self.notes, self.sick = [], [], []

    def beats(self, gap: Callable[[], float]) -> Iterator[None]:
        at = self.start + 1
        while at < self.until - 1:
            time.sleep(max(0, at - now()))
            yield
            at += gap()

    def anyone(self, but: Iterable[str] = ()) -> str:
        up = {n["id"] for n in self.probes.status["nodes"] if n["state"] != "down"}
        names = [node for node in list(self.cluster.nodes)[:-1] if node not in but]
        return self.dice.choice([node for node in names if node in up] or names)

    def touch(self, node: str, seconds: float) -> dict:
        status = self.probes.status
        index = [n["id"] for n in status["nodes"]].index(node)
        self.touches.append(dict(node=node, at=now(), seconds=seconds, controller=node == status["controller"],
                                 partitions={p for p, owner in enumerate(status["owners"]) if owner == index}))
        return self.touches[-1]

    def bounce(self, node: str) -> None:
        self.touch(node, 0)
        self.cluster.end([node])
        time.sleep(1)
        self.cluster.launch(node)

    def calm(self) -> None:
        pass

    def pauses(self) -> None:
        for _ in self.beats(lambda: self.dice.uniform(1, 2)):
            self.pause(self.anyone(), self.dice.uniform(0.2, 0.9))

    def pause(self, node: str, seconds: float) -> None:
        self.touch(node, seconds)
        self.cluster.send(node, signal.SIGSTOP)
        time.sleep(seconds)
        self.cluster.send(node, signal.SIGCONT)

    def frozen_controller(self) -> None:
        for _ in self.beats(lambda: 20):
            if self.probes.status["controller"]:
                self.pause(self.probes.status["controller"], 5)

    def kill(self, every: int) -> None:
        for _ in self.beats(lambda: every):
            self.bounce(self.anyone())

    def controller(self) -> None:
        for _ in self.beats(lambda: 20):
            if self.probes.status["controller"]:
                self.bounce(self.probes.status["controller"])

    def kill_all(self) -> None:
        time.sleep(1)
        for node in self.cluster.nodes:
            self.touch(node, 0)
        self.cluster.end(list(self.cluster.nodes))
        for node in self.cluster.nodes:
            self.cluster.launch(node)

    def rolling(self) -> None:
        for node in self.cluster.nodes:
            if now() > self.until - 5:
                break
            self.redis.avoid(node)
            touch = self.touch(node, 0)
            self.cluster.end([node], signal.SIGUSR1)
            touch["seconds"] = now() - touch["at"]
            self.cluster.launch(node)
            self.notes.append(f"{node} stopped in {touch['seconds']:.1f} s, ready {self.cluster.await_health(120, 'ready_for_restart')} s later")

    def sicken(self, node: str = "") -> str:
        """Notes that the node is sick until the end. By default it is any but the controller."""
        node = node or self.anyone(but=[self.probes.status["controller"], *self.sick])
        self.touch(node, self.until - now())
        self.sick.append(node)
        return node

    def slow_cpu(self, period: float = 0.1) -> None:
        node = self.sicken()
        for _ in self.beats(lambda: period):
            self.cluster.send(node, signal.SIGSTOP)
            time.sleep(period - 0.01)
            self.cluster.send(node, signal.SIGCONT)

    def starved_node(self) -> None:
        self.slow_cpu(0.03)

    def crowded_node(self) -> None:
        pid, cores = self.cluster.nodes[self.sicken()]["pid"], os.sched_getaffinity(0)
        loops = [subprocess.Popen(["taskset", "-c", str(min(cores)), "sh", "-c", "while :; do :; done"]) for _ in range(2)]
        try:
            # The node places some of its threads itself, so this is done again and again.
            while now() < self.until:
                confine(pid, {min(cores)})
                time.sleep(0.05)
        finally:
            for loop in loops:
                loop.kill()
            confine(pid, cores)

    def slow_disk(self, millis: int, one_in: int = 1, node: str = "") -> None:
        flag = f"{self.cluster.dir}/slow-{self.cluster.nodes[self.sicken(node)]['pid']}"
        with open(flag, "w") as file:
            file.write(f"{millis} {one_in}")
        time.sleep(self.until - now())
        os.remove(flag)

    def stuttering_disk(self) -> None:
        self.slow_disk(400, 50)

    def hung_controller_disk(self) -> None:
        self.slow_disk(20_000, node=self.probes.status["controller"])

    def lossy_node(self, node: str = "") -> None:
        with network.losing(network.of_node(self.cluster.nodes[self.sicken(node)]), 10):
            time.sleep(self.until - now())

    def lossy_controller(self) -> None:
        self.lossy_node(self.probes.status["controller"])

    def dead_link(self) -> None:
        with network.losing(network.of_link(self.cluster.nodes[self.sicken()], self.cluster.nodes[self.sicken()]), 100):
            time.sleep(self.until - now())

    def crash_loop(self) -> None:
        node = self.sicken()
        for _ in self.beats(lambda: 6):
            self.bounce(node)

    def zone(self, silent: bool = False) -> None:
        nodes, zones = self.probes.status["nodes"], {}
        for node in nodes:
            zones.setdefault(node["domain"], []).append(node)
        lost = min((zone for zone in zones.values() if all(n["id"] != list(self.cluster.nodes)[-1] for n in zone)),
                   key=lambda zone: sum(n["voter"] for n in zone))
        time.sleep(1)
        for node in lost:
            self.touch(node["id"], 0)
        if silent:
            for node in lost:
                self.cluster.send(node["id"], signal.SIGSTOP)
            time.sleep(self.until - now())
        self.cluster.end([node["id"] for node in lost])
        self.notes.append(f"{lost[0]['domain']} had {len(lost)} nodes and {sum(n['voter'] for n in lost)} voters")

    def silent_zone(self) -> None:
        self.zone(silent=True)

    def stop_producer(self, gap: Callable[[], float], length: Callable[[], float]) -> None:
        for _ in self.beats(gap):
            self.trickle.send_signal(signal.SIGSTOP)
            time.sleep(length())
            self.trickle.send_signal(signal.SIGCONT)

    def producer(self) -> None:
        self.stop_producer(lambda: 5, lambda: 2)

    def hiccups(self) -> None:
        self.stop_producer(lambda: self.dice.uniform(1, 2), lambda: self.dice.uniform(0.2, 0.9))


def confine(pid: int, cores: set[int]) -> None:
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


def start_trickle(cluster: Cluster) -> subprocess.Popen:
    with open(f"{cluster.dir}/Trickle.java", "w") as source:
        source.write(PRODUCER)
    java = subprocess.check_output(["bin/find-jdk"], text=True).strip() + "/bin/java"
    trickle = subprocess.Popen([java, "-XX:TieredStopAtLevel=1", "-Xmx256m", "-cp", "lib/*:cli/target/lib/*", f"{cluster.dir}/Trickle.java",
                                list(cluster.nodes.values())[-1]["address"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    if not trickle.stdout.readline():
        sys.exit("the producer did not start")
    return trickle
