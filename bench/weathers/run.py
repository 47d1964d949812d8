"""Runs one weather under a checked load, and prints its figures."""
import argparse
import collections
import json
import os
import random
import re
import subprocess
import sys
import time

from .cluster import TIDETABLE, Cluster, now
from .faults import Weather, start_trickle
from .probes import Probes
from .redis_reads import RedisReads

LOAD_JVM = "-XX:TieredStopAtLevel=1 -Xms512m -XX:SoftMaxHeapSize=2g -Xmx3g"
WARMUP = 5


def quantile(values: list[float], q: float) -> float:
    return sorted(values)[min(len(values) - 1, int(q * len(values)))] if values else float("nan")


def sickness(weather: Weather, probes: Probes, seen: list[dict]) -> dict:
    """A second misses the levels if over 5% of its probes are stale, fail or take over 100 ms."""
    seconds = collections.defaultdict(list)
    for p in seen:
        seconds[int(p["at"] - weather.start)].append(p["stale"] or p["code"] not in (200, 404) or p["took"] > 0.1)
    during = [(at - weather.start, status) for at, status in probes.statuses if at < weather.until]
    fenced = [(round(at, 1), n["id"]) for at, status in during for n in status["nodes"] if n["state"] == "slow"]
    return dict(sick=weather.sick, fenced=sorted({node for _, node in fenced}), first_fenced_s=fenced[0][0] if fenced else None,
                levels_back_s=max((second + 1 for second, bad in seconds.items() if sum(bad) > 0.05 * len(bad)), default=0),
                named=[line for line in during[-1][1]["problems"] if set(re.findall(r"\w+", line)) & set(weather.sick)])


def run(cluster: Cluster, name: str, options: argparse.Namespace) -> bool:
    method, number = re.fullmatch(r"(.*?)(?:-(\d+))?", name).groups()
    trickle = start_trickle(cluster) if name in ("producer", "hiccups") else None
    with open(f"{cluster.dir}/bench.json", "w") as out, open(f"{cluster.dir}/bench.log", "w") as log:
        bench = subprocess.Popen(
            [TIDETABLE, "bench", "--dir", cluster.dir, "--faults", "--json", f"--scale={options.scale}", f"--seconds={options.seconds}",
             f"--warmup={WARMUP}", f"--viewers={options.viewers}", f"--videos={options.viewers // 10}", "--streams=8", "--readers=8", "--moderators=4"],
            env=dict(os.environ, TIDETABLE_JAVA_OPTS=LOAD_JVM), stdout=out, stderr=log)
    try:
        deadline = now() + 300
        while not re.search(r"(?m)^ +0 s ", open(f"{cluster.dir}/bench.log").read()):
            if bench.poll() is not None or now() > deadline:
                sys.exit("bench did not start:\n" + open(f"{cluster.dir}/bench.log").read())
            time.sleep(0.05)
        redis = RedisReads(cluster)
        probes = Probes(cluster)
        probes.start()
        weather = Weather(cluster, probes, redis, options.seconds, random.Random(options.seed), trickle)
        getattr(weather, method.replace("-", "_"))(*([int(number)] if number else []))
        time.sleep(max(0, weather.until - now()))
        probes.going = False
        redis_figures = redis.stop()
        crashed = cluster.crashed()
        weather.notes += [f"{node} ended by itself: " + open(f"{cluster.dir}/{node}.log").read()[-3000:] for node in crashed]
        for node in sorted(cluster.down) + crashed:
            cluster.launch(node)
        healthy_after = cluster.await_health(180)
        probes.join()
        bench.wait(300)
        if trickle:
            trickle.communicate(b"\n", 30)
    finally:
        for process in filter(None, [bench, trickle]):
            process.kill()
    seen = [p for p in probes.seen if p["at"] < weather.until]
    for p in seen:
        p["touched"] = any(p["partition"] in t["partitions"] and t["at"] - p["took"] <= p["at"] <= t["at"] + t["seconds"] + 3 for t in weather.touches)
    reads, updates = ([p for p in seen if p["kind"] == kind and not p["touched"]] for kind in ("read", "update"))
    share = lambda part, whole: round(100 * part / max(1, whole), 2)
    millis = lambda some, q: round(1000 * quantile([p["took"] for p in some], q), 1)
    text = open(f"{cluster.dir}/bench.json").read()
    report = json.loads(text) if '"whole_run"' in text else None
    figures = dict(weather=name, nodes=cluster.count, faults=len(weather.touches), **sickness(weather, probes, seen), **redis_figures)
    if report:
        whole, requests = report["whole_run"], report["requests"]
        figures.update(
            stale_reads_pct=share(requests["stale_reads"], whole["read"]["count"]), failed_reads_pct=share(requests["failed_reads"], whole["read"]["count"]),
            failed_updates_pct=share(requests["failed_updates"], whole["update"]["count"]), longest_epoch_gap_ms=report["longest_epoch_gap_ms"],
            read_p99_ms=report["read_p99_ms"], update_p50_ms=whole["update"]["p50_ms"], update_p99_ms=report["update_p99_ms"],
            slowest_update_ms=whole["update"]["max_ms"],
            most_lag_ms=whole["freshness"]["max_ms"], tick_to_commit_ms=report["cluster"]["median_tick_to_commit_ms"],
            old_unmarked=report["old_reads"]["count"], wrong=report["wrong_answers"], unchecked=report["check"]["gaps"]["count"])
    else:
        weather.notes.append("bench failed: " + open(f"{cluster.dir}/bench.log").read()[-300:])
    figures.update(
        untouched_stale_or_refused_pct=share(sum(p["stale"] or p["code"] not in (200, 404) for p in reads), len(reads)),
        untouched_read_p99_ms=millis(reads, 0.99), untouched_update_p99_ms=millis(updates, 0.99),
        untouched_updates_over_100_ms_pct=share(sum(p["took"] > 0.1 for p in updates), len(updates)),
        most_nodes_out=max(sum(n["state"] != "up" for n in s["nodes"]) for _, s in probes.statuses),
        most_short_of_copies=max(s["partitions"]["short_of_copies"] for _, s in probes.statuses),
        most_owned=max(n["owned"] for _, s in probes.statuses for n in s["nodes"]),
        wrong_probes=probes.wrong() if healthy_after is not None else None, crashed=crashed, healthy_after_s=healthy_after, notes=weather.notes)
    print(name + "".join(f"\n  {key:36}{value}" for key, value in list(figures.items())[1:]) if not options.json else json.dumps(figures), flush=True)
    if options.keep:
        os.makedirs(options.keep, exist_ok=True)
        with open(f"{options.keep}/{name}-{cluster.count}-{time.strftime('%H%M%S')}.json", "w") as file:
            json.dump(dict(figures=figures, start=weather.start, bench=report, probes=seen, redis=redis.seen, touches=[dict(t, partitions=len(t["partitions"])) for t in weather.touches],
                           statuses=[(at, dict(s, owners=[], recent_epochs=s["recent_epochs"][-2:])) for at, s in probes.statuses]), file)
    return bench.returncode == 0 and figures["wrong_probes"] == 0 and not crashed
