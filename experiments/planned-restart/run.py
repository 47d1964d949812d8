#!/usr/bin/env python3
"""Restarts nodes in turn under checked load with wide rows, behind a balancer. From the root: run.py VIEWERS SCALE SECONDS SIGNAL..."""
import http.client, itertools, json, os, re, shutil, signal, subprocess, sys, tempfile, threading, time, uuid
from collections import Counter
sys.path.insert(0, "bench")
from weathers.cluster import TIDETABLE, Cluster, now

viewers, scale, seconds, *signals = sys.argv[1:]
folder = tempfile.mkdtemp(prefix="planned-restart-")
cluster = Cluster(folder, 5, 7400, ["--memory-limit=5GiB", "--param=N=1024", "--partitions=" + os.environ.get("PARTITIONS", "256")],
                  jvm=os.environ.get("TIDETABLE_JAVA_OPTS", ""))
ready, seen, done = set(), Counter(), threading.Event()


def call(node, method, path, body=None, headers={}):
    link = http.client.HTTPConnection(cluster.nodes[node]["http"], timeout=5)
    try:
        link.request(method, path, body, headers)
        answer = link.getresponse()
        return answer.status, answer.read()
    except OSError as problem:
        return type(problem).__name__, b""
    finally:
        link.close()


def probe(node):
    while not done.wait(1):
        (ready.add if call(node, "GET", "/readyz")[0] == 200 else ready.discard)(node)


def client():
    for turn in itertools.count():
        if done.wait(0.02): return
        if not (nodes := sorted(ready)): continue
        node, path = nodes[turn % len(nodes)], f"/v1/tables/viewers/rows/probe{turn % 997}"
        if turn % 7:
            status, body = call(node, "GET", path)
            seen["stale" if b'"stale":true' in body.replace(b" ", b"") else "read" if status in (200, 404) else f"read {status}"] += 1
        else:
            status, _ = call(node, "POST", path, '{"add": {"strikes": 1}}', {"Idempotency-Key": str(uuid.uuid4()), "Content-Type": "application/json"})
            seen["update" if status == 200 else f"update {status}"] += 1


bench = None
try:
    cluster.start()
    with open(f"{folder}/bench.json", "w") as out, open(f"{folder}/bench.log", "w") as log:
        bench = subprocess.Popen([TIDETABLE, "bench", "--dir", folder, "--load=wide", "--faults", "--json", f"--scale={scale}",
                                  f"--seconds={seconds}", f"--viewers={viewers}", "--videos=10000"], stdout=out, stderr=log)
    while not re.search(r"(?m)^ +0 s ", open(f"{folder}/bench.log").read()):
        if bench.poll() is not None: sys.exit(open(f"{folder}/bench.log").read())
        time.sleep(0.3)
    end = now() + float(seconds)
    for node in cluster.nodes: threading.Thread(target=probe, args=[node], daemon=True).start()
    for _ in range(3): threading.Thread(target=client, daemon=True).start()
    time.sleep(8)
    cluster.await_health(60, "ready_for_restart")
    print("before:", dict(seen), flush=True)
    for node, name in zip(cluster.nodes, signals):
        if now() > end - 15: break
        seen.clear()
        start = now()
        cluster.end([node], signal.Signals["SIG" + name])
        stopped = now() - start
        cluster.launch(node)
        while call(node, "GET", "/readyz")[0] != 200 and now() < start + 90: time.sleep(0.1)
        serves = now() - start
        cluster.await_health(90)
        healthy = now() - start
        cluster.await_health(90, "ready_for_restart")
        print(f"{node} {name}: ended {stopped:.1f} s, serves {serves:.1f} s, healthy {healthy:.1f} s, next {now() - start:.1f} s", dict(seen), flush=True)
    done.set()
    os.system(f"grep -hE 'fencing|full handover|handed all|keeping the' {folder}/n?.log | sort | cut -c1-170")
    bench.wait(float(seconds) + 60)
    print({name: value for name, value in json.load(open(f"{folder}/bench.json")).items() if not isinstance(value, (dict, list))})
finally:
    if bench: bench.kill()
    cluster.end(list(cluster.nodes))
    shutil.rmtree(folder)
