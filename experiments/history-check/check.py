#!/usr/bin/env python3
"""check.py FOLDER judges a record of Load.java. Exit code 1: a promise is broken. Lines marked "note" are admitted by the manual."""
import bisect, collections, itertools, json, os, re, sys

S, INF = 10**9, float("inf")
FIELDS = "u0 u1 u2 u3 e0 e1 e2 e3 last cas".split()


def load(folder):
    names = ["a", "b", "final", "faults"] + ["crowd"] * os.path.exists(f"{folder}/crowd.jsonl")
    return [json.loads(line) for name in names for line in open(f"{folder}/{name}.jsonl")]


def bits(row, at): return sum(row[at + i] << 62 * i for i in range(4)) if row else 0
def count(mask, slot): return mask >> 2 * slot & 3
def slots(mask): return [s for s in range(124) if count(mask, s)] if mask > 0 else []


class Floor:
    """The greatest value among those that had been answered before a time."""
    def __init__(self, items):
        self.times, self.best = [], []
        for t, value, why in sorted(items, key=lambda x: x[0]):
            if not self.best or value > self.best[-1][0]:
                self.times.append(t)
                self.best.append((value, why))

    def before(self, t):
        i = bisect.bisect_left(self.times, t)
        return self.best[i - 1] if i else (0, None)


def floors(items):
    groups = collections.defaultdict(list)
    for name, *rest in items: groups[name].append(rest)
    return collections.defaultdict(lambda: Floor([]), {name: Floor(g) for name, g in groups.items()})


def judge(record):
    broken, judged, kinds = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
    for r in record: kinds[r["k"]].append(r)

    def need(rule, holds, *evidence):
        judged[rule] += 1
        if not holds: broken[rule].append(evidence)

    final = {k: row for f in kinds["final"] if f["res"] == "ok" for k, row in zip(f["keys"], f["rows"])}
    need("C24 the final rows can be read", final)
    if not final: return broken, judged
    for r in record:
        if "res" in r: need("H2/R10/L2 no answer outside the manual's list", r["res"] != "odd", r)
        if r["k"] in ("u", "r") and r["p"] == "java": need("L1 a call ends by its deadline (3 s allowed)", r["t1"] - r["t0"] < 13 * S, r)
    for r in kinds["oops"]: need("the load itself ran without an error", False, r)
    if kinds["start"][0].get("crowd"): need("P1/P2 the crowd's rows hold each of its writes once", [r["wrong_rows"] for r in kinds["crowd"]] == [0], kinds["crowd"])
    for r in kinds["crash"]: need("no node ends by itself", False, r)
    for r in kinds["healthy"]: need("C24 healthy within two minutes", r["ok"], r)

    # Updates: one entry for all tries under one identity.
    ups, by_key = {}, collections.defaultdict(list)
    for t in sorted(kinds["u"], key=lambda t: t["t0"]): ups.setdefault(t["id"], {**t, "tries": []})["tries"].append(t)
    for u in ups.values():
        oks, seen = [t for t in u["tries"] if t["res"] == "ok"], {t["res"] for t in u["tries"]}
        u["state"] = "ok" if oks else "unmet" if "unmet" in seen else "unknown" if seen & {"unknown", "odd"} else "refused"
        u["acked"] = min((t["t1"] for t in oks), default=INF)
        if oks: u["stamp"], u["order"] = oks[0]["stamp"], (oks[0]["stamp"], oks[0]["pos"])
        if len(u["tries"]) > 1:
            need("C6/H3/R4 a retry gets the first answer", len({(t["stamp"], t["pos"]) for t in oks}) <= 1, u["tries"])
            need("C8 a retry gets the same verdict", not (oks and "unmet" in seen), u["tries"])
        if u["slot"] >= 0:
            n = u["applied"] = count(bits(final.get(u["key"]), 0), u["slot"])
            rule = {"ok": "B2/B3/C1/C4 an acknowledged update is applied once", "unknown": "C4 an unknown update is applied at most once"}
            need(rule.get(u["state"], "C4/H2/L2/R10 a refused or unmet update is never applied"), n in {"ok": (1,), "unknown": (0, 1)}.get(u["state"], (0,)), n, u["tries"])
        by_key[u["key"]].append(u)
    for key, us in by_key.items():
        done = Floor([(u["acked"], u["order"], u) for u in us if u["state"] == "ok"])
        for u in us:
            value, earlier = done.before(u["t0"])
            if earlier and u["state"] == "ok": need("C13 updates of a row take effect in real-time order", value < u["order"], earlier["tries"], u["tries"])
        winners = collections.defaultdict(list)
        for u in us:
            if u["kind"] == "cas" and u["applied"]: winners[u["expect"]].append(u)
        for expect, ws in winners.items():
            need("C8/H4 of racers one wins, on a value that the row had", len(ws) == 1 and (expect == 0 or ups[expect].get("applied")), [w["tries"] for w in ws])
        for u in us:
            if u["state"] == "unmet":
                told = min(t["t1"] for t in u["tries"] if t["res"] == "unmet")
                need("C8/H4 an unmet condition did not hold", any(w["t0"] < told for w in winners.get(u["expect"], ())), u["tries"])

    sums = collections.Counter()
    for t in kinds["s"]:
        n = count(bits(final.get(t["key"]), 0), t["slot"])
        need("P2 a large add is applied once if acknowledged, and never if unmet", n in {"ok": (1,), "unknown": (0, 1)}.get(t["res"], (0,)), n, t)
        sums[t["key"]] += n * t["amount"]
    for key, total in sums.items(): need("P2 no sum wraps", (final[key][9] if key in final else 0) == total, key)

    pipes = collections.defaultdict(list)
    for r in kinds["u"] + kinds["r"]:
        if r.get("pipe") and r["res"] == "ok": pipes[r["pipe"]].append(r)
    for pipe in pipes.values():
        pipe.sort(key=lambda r: r["turn"])
        for x, y in itertools.combinations(pipe, 2):
            pair = x["k"] + y["k"]
            if pair == "uu": need("R8 a row's pipelined updates take effect in order", (x["stamp"], x["pos"]) < (y["stamp"], y["pos"]), x, y)
            if pair == "ur": need("R8 a pipelined read shows the update before it", count(bits(y["rows"][0], 0), x["slot"]), x, y)
            if pair == "ru": need("R8 a pipelined read lacks the update behind it", not count(bits(x["rows"][0], 0), y["slot"]), x, y)

    # Events. The table "seen" gives each one's epoch, and the cell as the event saw it.
    events, events_of = {}, collections.defaultdict(list)
    for t in sorted(kinds["e"], key=lambda t: t["t0"]):
        other = t["variant"].partition(":")[2]
        if other:
            need("C9/H5 other events at taken offsets get no 200", t["res"] != "ok", t)
            need("C9/H5 other events at taken offsets are not applied", "seen:" + other not in final, t)
            continue
        need("C9/L3 a true resend is no conflict", t["res"] != "conflict", t)
        for i, name in enumerate(t["ev"]):
            e = events.setdefault(name, {"id": name, "t0": t["t0"], "acked": INF, "given": INF, "doubt": False, "stream": t["stream"], "off": t["off"] + i, "row": final.get("seen:" + name)})
            e["doubt"] |= t["res"] in ("unknown", "odd")
            if t["res"] == "ok":
                e["acked"] = min(e["acked"], t["t1"])
                if "given" in t and t["t0"] - e["t0"] < S // 100: e["given"] = t["given"]
                if e["row"] and t["epoch"] >= 0: need("H5/L7 the epoch of the answer holds the events", e["row"][8] <= t["epoch"], e, t)
    streams = collections.defaultdict(dict)
    for e in events.values():
        cell, slot = e["id"].split("/")
        e["slot"], e["epoch"] = int(slot), e["row"][8] if e["row"] else INF
        ns = {count(bits(final.get(k), 4), e["slot"]) for k in ("cells:" + cell, "mirror:m" + cell)} | {e["row"][9] if e["row"] else 0}
        need("B2/B3/C5/L7 an event is applied once in all three tables, or a refused one never", ns == {1} and (e["doubt"] or e["acked"] < INF) or ns == {0} and e["acked"] == INF, ns, e)
        events_of[cell].append(e)
        streams[e["stream"]][e["off"]] = e
        if e["row"]:
            saw = bits(e["row"], 0)
            for u in by_key.get("cells:" + cell, ()):
                if u["acked"] < e["t0"]: need("B9/C13 an event sent after an acknowledgement sees the update", count(saw, u["slot"]), e, u["tries"])
                if u["state"] == "ok": need("C13 an epoch applies its updates before its events", bool(count(saw, u["slot"])) == (u["stamp"] <= e["epoch"]), e, u["tries"])
    for stream in streams.values():
        for off, e in stream.items():
            if off - 1 in stream: need("C5 a stream is applied in order", stream[off - 1]["epoch"] <= e["epoch"], e)
    for m in kinds["mark"]:
        epoch, first, end = map(int, re.findall(r"-?\d+", m["mark"]))
        if epoch >= 0: need("L8 withOnCommit names the epoch that took the events", all(streams[m["stream"]][o]["epoch"] == epoch for o in range(first, end)), m)
    offsets = floors((e["stream"], e["acked"], e["off"] + 1, e) for e in events.values())
    for r in kinds["position"]: need("L8 position covers what was acknowledged", r["next"] >= offsets[r["stream"]].before(r["t0"])[0], r)

    # The row at each epoch. Only updates of unknown outcome that were applied have no known epoch.
    class Model:
        def __init__(self, key):
            table, name = key.split(":")
            us, es = by_key.get(key, []), [e for e in events_of.get(name[1:] if table == "mirror" else name, ()) if e["row"]]
            self.oks = sorted((u for u in us if u["state"] == "ok"), key=lambda u: u["order"])
            self.loose = [u for u in us if u["state"] == "unknown" and u.get("applied", 1)]
            self.maybe = {0 if u["kind"] == "del" else u["id"] for u in self.loose}
            self.free = sum(1 << 2 * u["slot"] for u in self.loose if u["slot"] >= 0)
            self.epochs = sorted({0} | {u["stamp"] for u in self.oks} | {e["epoch"] for e in es})
            self.states = [self.state([u for u in self.oks if u["stamp"] <= at], [e for e in es if e["epoch"] <= at]) for at in self.epochs]
            self.index = {s[:2]: i for i, s in enumerate(self.states)}
            self.due = Floor([(u["acked"], u["stamp"], u["tries"]) for u in self.oks] + [(e["acked"], e["epoch"], e) for e in es])
            self.given = Floor([(e["given"], e["epoch"], e) for e in es])
            self.account = floors((u["acct"], u["acked"], u["stamp"], u["tries"]) for u in self.oks)

        def state(self, us, es):
            last = us[-1]["id"] if us and us[-1]["kind"] != "del" else 0
            return sum(1 << 2 * u["slot"] for u in us if u["slot"] >= 0), sum(1 << 2 * e["slot"] for e in es), last, ([0] + [u["id"] for u in us if u["kind"] == "cas"])[-1]

        def at(self, epoch): return self.states[bisect.bisect_right(self.epochs, epoch) - 1]

        def fits(self, row, epoch):
            u, e, last, cas = self.at(epoch)
            return (bits(row, 0) & ~self.free, bits(row, 4)) == (u, e) and self.may_be(row[8] if row else 0, last) and self.may_be(row[9] if row else 0, cas) and (row is None or any(row))

        def may_be(self, value: int, known: int) -> bool: return value == known or value in self.maybe

        def fits_fields(self, fields: list[str], values: list[int] | None, epoch: int) -> bool:
            if values is None: return self.fits(None, epoch)
            u, e, last, cas = self.at(epoch)
            row = [mask >> 62 * i & (1 << 62) - 1 for mask in (u | self.free, e) for i in range(4)] + [last, cas]
            for field, value in zip(fields, values, strict=True): row[FIELDS.index(field)] = value
            return self.fits(row if any(row) or not self.loose else None, epoch)

        def span(self, row):
            i = self.index.get((bits(row, 0) & ~self.free, bits(row, 4)))
            return (INF, -1) if i is None else (self.epochs[i], self.epochs[i + 1] - 1 if i + 1 < len(self.epochs) else INF)

    models = {}
    def model(key): return models.get(key) or models.setdefault(key, Model(key))

    reads, shown = [r for r in kinds["r"] if r["res"] == "ok"], collections.defaultdict(dict)
    for r in reads:
        if r["epoch"] is None:
            spans = [(0, INF) if k.startswith("regs") else model(k).span(row) for k, row in zip(r["keys"], r["rows"])]
            r["lo"], r["hi"] = max(s[0] for s in spans), min(s[1] for s in spans)
            need("B4/R3 plain Redis reads show one epoch", r["lo"] <= r["hi"], r)
            continue
        r["lo"] = r["hi"] = r["epoch"]
        need("P3 a read has one row for each key", len(r["keys"]) == len(r["rows"]), r)
        for key, row in zip(r["keys"], r["rows"]):
            if r.get("fields"): need("P3 chosen fields are the state at their epoch", model(key).fits_fields(r["fields"], row, r["epoch"]), key, r)
            elif r.get("overlaid"):
                u, e, *_ = model(key).at(r["epoch"])
                own = sum(1 << 2 * x["slot"] for x in model(key).oks if x["sess"] == r["sess"] and x["slot"] >= 0)
                need("L5 an overlay adds only own updates, once", (bits(row, 0) & ~model(key).free | own, bits(row, 4)) == (u | own, e) and bits(row, 0) & u == u, r)
            else:
                need("B4/B7/B13/C11/H1/R3 a read is the state at its epoch", model(key).fits(row, r["epoch"]), key, r)
                need("C11 two reads at one epoch agree", shown[key].setdefault(r["epoch"], (row, r))[0] == row, key, r, shown[key][r["epoch"]][1])
    for key, at in shown.items():
        rows = [at[e] for e in sorted(at)]
        for (x, rx), (y, ry) in zip(rows, rows[1:]): need("C4/C11 an applied update stays", bits(x, 0) & ~bits(y, 0) == 0, key, rx, ry)

    dated = [r for r in reads + kinds["sync"] + kinds["catchup"] if r["res"] == "ok"]
    posts = [t for t in kinds["e"] if t["res"] == "ok" and t.get("sess")]
    session = floors((r["sess"], r["t1"], r["epoch"], r) for r in dated + posts if r.get("sess"))
    own = floors(((t["sess"], t["key"]), t["t1"], t["stamp"], t) for t in kinds["u"] if t["res"] == "ok" and t["sess"])
    pool = floors((r["pool"], r["t1"], r["lo"], r) for r in reads if "pool" in r and r["lo"] <= r["hi"])
    for pipe in pipes.values():
        for x, y in itertools.pairwise(r for r in pipe if r["k"] == "r"): need("R8 a pipeline's epochs never go back", x["lo"] <= y["hi"], x, y)
    everything = Floor([(u["acked"], u["stamp"], u["tries"]) for u in ups.values() if u["state"] == "ok"] + [(e["acked"], e["epoch"], e) for e in events.values() if e["row"]])
    of_cells = Floor([(u["acked"], u["stamp"], u["tries"]) for u in ups.values() if u["state"] == "ok" and u["slot"] >= 0] + [(e["acked"], e["epoch"], e) for e in events.values() if e["row"]])
    # P6 excuses a producer that is silent, or that no node knows yet.
    began = kinds["start"][0]["t0"]
    excused = [(began, began + 8 * S)] + [(f["t0"] - S, f["t1"] + 8 * S) for f in kinds["fault"] if f["kind"] in ("split", "splitreset", "clientcut", "clientpause", "killall")]
    given = Floor([(e["given"], e["epoch"], e) for e in events.values() if e["row"] and e["stream"].endswith("steady") and not any(x < e["given"] < y for x, y in excused)])
    for r in reads:
        if r["lo"] > r["hi"]: continue
        if not r["stale"]:
            least, why = everything.before(r["t0"] - S)
            need("P6 an unmarked read's epoch holds every write acknowledged a second before", r["hi"] >= least, r, why)
            least, why = given.before(r["t0"] - S)
            need("P6 an unmarked read's epoch holds what a steady producer was given a second before", r["hi"] >= least, r, why)
        if r.get("sess"):
            least, why = session[r["sess"]].before(r["t0"])
            need("B5/C12/H6/L5 a session's epochs never go back", r["hi"] >= least, r, why)
        if "pool" in r:
            least, why = pool[r["pool"]].before(r["t0"])
            if r["stale"]: need("B5 a Redis pool's stale read does not go back", r["hi"] >= least, r, why)
            else: need("B5/R6 a Redis pool's unmarked read does not go back", r["hi"] >= least, r, why)
            if r.get("behind"): need("R8 a pipelined read shows the update before it", r["hi"] >= ups[r["behind"]]["stamp"], r)
        for key, row in zip(r["keys"], r["rows"]):
            m = model(key)
            least, why = own[r.get("sess"), key].before(r["t0"])
            if why: need("B5/C12/H6/L5 a session sees its own updates", r["hi"] >= least or r.get("overlaid") and (why["slot"] < 0 or count(bits(row, 0), why["slot"])), r, why)
            least, why = m.account[r.get("acct")].before(r["t0"])
            if why: need("B5/R5 a stale read shows its account's updates" if r["stale"] else "B5/R5/L6 an unmarked read shows its account's updates", r["hi"] >= least, key, r, why)
            if not r["stale"]:
                least, why = m.due.before(r["t0"] - S)
                need("B6/B7/C15/R2 an unmarked read holds what was acknowledged a second before", r["hi"] >= least, key, r, why)
                least, why = m.given.before(r["t0"] - S)
                need("note C15 an unmarked read lacks what a producer was given a second before (known-docs 9)", r["hi"] >= least, key, r, why)

    anyone = Floor([(r["t1"], r["epoch"], r) for r in reads if r["epoch"] is not None])
    for r in dated:
        if r["k"] == "sync": need("L6 sync covers all that was acknowledged", r["epoch"] >= everything.before(r["t0"])[0], r, everything.before(r["t0"]))
        if r["k"] == "catchup": need("L6 catchUp is no older than any read", r["epoch"] >= anyone.before(r["t0"])[0], r, anyone.before(r["t0"]))
    for r in kinds["l"] + kinds["final"]:
        if r["res"] != "ok" or r["table"] == "seen": continue
        brief, (least, why), keys = {k: v for k, v in r.items() if k not in ("keys", "rows")}, (everything if r["p"] == "java" else of_cells).before(r["t0"]), set(r["keys"])
        need("H7/R9/L9 a listing has no key twice", len(keys) == len(r["keys"]), brief)
        if "epochs" in r:
            need("H7/L9 a listing has one epoch, with all that was acknowledged", len(r["epochs"]) == 1 and r["epochs"][0] >= least, brief, why)
            least = r["epochs"][0]
            for key, row in zip(r["keys"], r["rows"]): need("H7/L9 a listed row is the state at that epoch", key in sums or model(key).fits(row, least), key, row, brief)
        lacking = [k for k in final if k.startswith(r["table"] + ":") and k not in keys and not model(k).fits(None, least)]
        need("H7/R9/L9 a listing lacks no row", not lacking, lacking, brief)

    for f in kinds["fault"]:
        if f["kind"] in ("isolate", "split", "splitreset", "reset", "flap", "oneway"):
            for r in kinds["u"] + kinds["e"] + kinds["r"]:
                if r.get("node") in f["victims"] and f["t0"] + 1.2 * S < r["t0"] and r["t1"] < f["t1"]:
                    if r["k"] == "u" and ups[r["id"]]["t0"] == r["t0"] or r["k"] == "e" and r["variant"] == "new" and events[r["ev"][-1]]["t0"] == r["t0"]:
                        need("B8/C17 a cut-off node acknowledges no write", r["res"] != "ok", r, f)
                    if r["k"] == "r" and r["res"] == "ok": need("C17 a cut-off node marks its reads stale", r["stale"], r, f)
    for end in kinds["end"]:
        late = [r for r in reads if end["t0"] - 3 * S < r["t0"] < end["t0"] and r["epoch"] is not None]
        need("B6/C14/C16 stale marks clear once the cluster is healthy", any(not r["stale"] for r in late), len(late))
    return broken, judged


def main(folder, show=2):
    record = load(folder)
    began = next(r["t0"] for r in record if r["k"] == "start")
    broken, judged = judge(record)
    calls = collections.Counter((r["k"], r.get("p", "java"), r["res"] + (" stale" if r.get("stale") else "")) for r in record if "res" in r)
    print(sum(calls.values()), "calls:", "; ".join(f"{' '.join(k)} {n}" for k, n in sorted(calls.items())))
    for r in record:
        if r["k"] == "crowd": print("the crowd:", {k: v for k, v in r.items() if k not in ("k", "t0", "t1")})
    for rule in sorted(judged):
        print(f"{len(broken.get(rule, ())):6} of {judged[rule]:8}  {rule}")
        for evidence in broken.get(rule, ())[:0 if rule.startswith("note") else show]:
            text = re.sub(r'"rows?": \[(\[[-\d, ]*\]|[-\d, ]|null)*\]', "…", json.dumps(evidence))
            print("        ", re.sub(r'("(?:t0|t1|acked|given)": )(\d+)', lambda m: f"{m[1]}{(int(m[2]) - began) / S:.3f}", text).replace('"', "")[:1100])
    for what, times in (("an unmarked read", [r["t1"] for r in record if r["k"] == "r" and r["res"] == "ok" and not r["stale"]]),
                        ("an acknowledged write", [r["t1"] for r in record if r["k"] in "ue" and r["res"] == "ok"])):
        times.sort()
        gaps = sorted(((b - a, a) for a, b in zip(times, times[1:])), reverse=True)[:4]
        print(f"longest times without {what}:", ", ".join(f"{gap / S:.1f} s from {(at - began) / S:.1f}" for gap, at in gaps))
    bad = [rule for rule in broken if not rule.startswith("note")]
    print("BROKEN: " + "; ".join(bad) if bad else "HELD")
    return 1 if bad else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], *map(int, sys.argv[2:])))
