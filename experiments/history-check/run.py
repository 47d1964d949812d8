#!/usr/bin/env python3
"""Runs the load under random faults, then the checker. Start it from the root of a built checkout. See README.md."""
import argparse, json, os, random, shutil, signal, subprocess, sys, time
sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.append(f"{HERE}/../../bugs/lib/history")
from cluster import Cluster, now, sh
import check

ALL = "isolate,split,oneway,link,link1,bridge,reset,flap,pause,pause,kill,term,wipe,rollback,clientcut,clientpause,splitreset,lossy,stutter,cutkill"
p = argparse.ArgumentParser()
p.add_argument("--nodes", type=int, default=5)
p.add_argument("--seconds", type=int, default=180)
p.add_argument("--seed", type=int, default=1)
p.add_argument("--faults", default=ALL, help=ALL + "; also: killall, none, and losetwo, which wipes two disks as soon as a third node is back")
p.add_argument("--calm", type=float, default=6, help="most seconds between two faults")
p.add_argument("--lengths", default=".5,.8,1.2,2,3,5,5,8,8,18", help="seconds that a fault may last")
p.add_argument("--sparse", action="store_true", help="writes in short bursts, each fault just after one, and an idle cluster between")
p.add_argument("--sums", action="store_true", help="adds that overflow too")
p.add_argument("--whole", action="store_true", help="each fault waits until the cluster is healthy")
p.add_argument("--defaults", action="store_true", help="4,096 partitions and the shipped JVM options")
p.add_argument("--crowd", type=float, default=0, metavar="SCALE", help="a further load with that share of Tidewater's rates")
p.add_argument("settings", nargs="*", help="after --, flags for the nodes")
a = p.parse_args()
rng = random.Random(a.seed)
if a.sparse: os.environ["SPARSE"] = "1"
if a.crowd: a.settings.append("--param=crowd=1")
if a.sums: os.environ["SUMS"] = "1"


def both(xs, ys): return [(x, y) for x in xs for y in ys] + [(y, x) for x in xs for y in ys]


def note(**fields):
    faults.write(json.dumps(fields) + "\n")
    faults.flush()
    print(f"{(fields['t0'] - began) / 1e9:6.1f}", {k: v for k, v in fields.items() if k not in ("t0", "t1")}, flush=True)


def healthy():
    t0 = now()
    ok = c.wait_healthy(125)
    note(k="healthy", t0=t0, t1=now(), ok=ok, took=round((now() - t0) / 1e9), **({} if ok else {"status": c.last_status.get("problems")}))
    return ok


def alert() -> None:
    for load in loads:
        load.stdin.write(b"!")
        load.stdin.flush()


def fault(kind: str, chosen: list[int] | None = None) -> None:
    if kind == "losetwo":
        first, *others = rng.sample(c.nodes, 3)
        fault(rng.choice(["kill", "kill", "pause", "isolate"]), [first])
        return fault("wipe", others)
    if (a.whole or kind in ("wipe", "rollback")) and not healthy(): return
    leader = c.controller()
    victims = rng.sample(c.nodes, rng.choice([1, 1, 2]))
    if leader and leader not in victims and rng.random() < .35: victims[0] = leader
    victims = chosen or victims
    rest = [i for i in c.nodes if i not in victims]
    other = leader if leader in rest and rng.random() < .6 else rng.choice(rest)
    seconds = float(rng.choice(a.lengths.split(",")))
    cuts = {"isolate": both(victims, rest), "reset": both(victims, rest), "flap": both(victims, rest),
            "lossy": both(victims, rest), "cutkill": both(victims[:1], [i for i in c.nodes if i != victims[0]]),
            "split": both(victims + [102], rest) + both([101], victims),
            "splitreset": both(victims + [102], rest) + both([101], victims),
            "oneway": rng.choice([[(v, r) for v in victims for r in rest], [(r, v) for v in victims for r in rest]]),
            "link": both(victims[:1], [other]), "link1": [rng.choice(both(victims[:1], [other]))],
            "bridge": both(victims, [r for r in rest if r != other]), "clientcut": rng.choice([both(victims, [101]), [(v, 101) for v in victims]])}
    if a.sparse: time.sleep((rng.uniform(20, 150) - now() / 1e6) % 2300 / 1e3)
    t0 = now()
    if kind in cuts:
        for _ in range(4 if kind == "flap" else 1):
            hosts = c.cut(cuts[kind], "reject with tcp reset" if kind.endswith("reset") else "numgen random mod 100 < 20 drop" if kind == "lossy" else "drop")
            t0 = now()
            alert()
            if kind == "cutkill":
                time.sleep(rng.uniform(.1, 1.2))
                c.kill(other)
                c.start(other)
            time.sleep(rng.uniform(.4, 1.5) if kind == "flap" else seconds)
            t1 = now()
            c.heal(hosts)
            note(k="fault", kind=kind, t0=t0, t1=t1, victims=victims, other=other, leader=leader, s=round((t1 - t0) / 1e9, 1))
            if kind == "flap": time.sleep(rng.uniform(.2, 1))
        if kind == "cutkill": healthy()
        return
    if kind == "pause":
        for v in victims: c.signal(v, signal.SIGSTOP)
        alert()
        time.sleep(seconds)
        for v in victims: c.signal(v, signal.SIGCONT)
        alert()
    elif kind == "stutter":
        for v in rng.choices(c.nodes, k=8):
            c.signal(v, signal.SIGSTOP)
            alert()
            time.sleep(rng.uniform(.2, .9))
            c.signal(v, signal.SIGCONT)
            time.sleep(rng.uniform(.1, 1))
    elif kind == "clientpause":
        loads[1].send_signal(signal.SIGSTOP)
        time.sleep(min(seconds, 2.5))
        loads[1].send_signal(signal.SIGCONT)
    elif kind != "none":
        if kind == "killall": victims = c.nodes
        for v in victims: c.signal(v, signal.SIGTERM if kind == "term" else signal.SIGKILL)
        alert()
        for v in victims:
            c.procs[v].wait(90)
            data = f"{c.dir}/n{v}"
            if kind in ("wipe", "rollback"): shutil.rmtree(data)
            if kind == "rollback": sh("cp", "-a", data + ".old", data)
            if kind in ("kill", "term") and rng.random() < .5: keep(v)
        time.sleep(min(seconds, 3))
        for v in victims: c.start(v)
    note(k="fault", kind=kind, t0=t0, t1=now(), victims=victims, leader=leader, s=round((now() - t0) / 1e9, 1))
    if kind in ("kill", "term", "wipe", "rollback", "killall"): healthy()


def keep(v):
    shutil.rmtree(f"{c.dir}/n{v}.old", ignore_errors=True)
    subprocess.run(["cp", "-a", f"{c.dir}/n{v}", f"{c.dir}/n{v}.old"], stderr=subprocess.DEVNULL)


with Cluster(a.nodes, a.settings, quick=not a.defaults) as c:
    sh(f"{c.jdk}/bin/javac", "-proc:none", "-cp", "cli/target/lib/*", "-d", f"{c.dir}/classes", *(f"{HERE}/{name}.java" for name in ("Load", "Batches", "Sentries", "Crowd")))
    for v in c.nodes: keep(v)
    faults, began = open(f"{c.dir}/faults.jsonl", "w"), now()
    note(k="start", t0=began, t1=began, **vars(a))
    loads = [c.java(host, "Load", c.dir, c.port, c.n, side, stdin=subprocess.PIPE, stderr=open(f"{c.dir}/{side}.log", "w")) for host, side in ((101, "a"), (102, "b"))]
    if a.crowd: loads.append(c.java(101, "Crowd", c.dir, c.port, c.n, a.crowd, stdin=subprocess.PIPE, stderr=open(f"{c.dir}/crowd.log", "w")))
    time.sleep(10)
    while now() < began + a.seconds * 1e9:
        fault(rng.choice(a.faults.split(",")))
        for i, proc in c.procs.items():
            if proc.poll() is not None:
                note(k="crash", t0=now(), t1=now(), node=i, code=proc.returncode)
                c.start(i)
        time.sleep(rng.uniform(0, a.calm))
    healthy()
    print("cold rows:", [(node.get("load") or {}).get("spill") for node in c.last_status.get("nodes", ())])
    time.sleep(8)
    note(k="end", t0=now(), t1=now())
    for load in loads: load.stdin.close()
    for load in loads: load.wait(180)
    c.java(101, "Load", c.dir, c.port, c.n, "final").wait(180)
    for i in c.nodes: c.kill(i)
    verdict = check.main(c.dir)
sys.exit(verdict)
