"""The second half of `run`: it reads the trace, and prints the sections that --show names. Times are in ms."""


def read(pid):
    events = np.fromfile(f"{trace}/{pid}.ev", dtype=np.int64).reshape(-1, 5)
    return events[(events[:, 1] >= begin - 2e9) & (events[:, 1] <= end + 1e9)]


def of(events, kind):
    return events[events[:, 0] == kind][:, 1:]


def quantiles(values, *shares, digits=1):
    return "/".join(f"{np.percentile(values, share) / 1e6:.{digits}f}" for share in shares) if len(values) else "-"


def within(times, some):
    return np.any([(times >= start) & (times < stop) for _, start, stop, _ in some], axis=0)


def cores(some, column=0):
    total = collections.Counter()
    for *_, used in some:
        total.update({name: values[column] for name, values in used.items()})
    return collections.Counter({name: value / sum(stop - start for _, start, stop, _ in some) for name, value in total.items()})


events, client = {pid: read(pid) for pid in nodes}, read(bench.pid)
names = {pid: {int(line.split()[0]): re.sub(r".*\.|\$\$Lambda.*", "", line.split()[-1].split("/")[0]) for line in open(f"{trace}/{pid}.names")} for pid in nodes}
phases = collections.defaultdict(lambda: collections.defaultdict(list))
sizes = {}
for pid in nodes:
    for at, epoch, phase, size in of(events[pid], 20):
        phases[epoch][phase].append(at)
        sizes[epoch] = max(size, sizes.get(epoch, 0))
whole = [epoch for epoch in sorted(phases) if phases[epoch][0] and phases[epoch][9] and epoch - 1 in phases and phases[epoch - 1][0] and begin < phases[epoch][9][0] < end]
commits = np.array([phases[epoch][9][0] for epoch in whole])
lengths = commits - [phases[epoch][0][-1] for epoch in whole]
ages = commits - [phases[epoch - 1][0][-1] for epoch in whole]
counts = np.array([sizes[epoch] for epoch in whole])
updates, reads = of(client, 1), of(client, 2)
reads = reads[reads[:, 0] - reads[:, 1] < 5e9]
syncs = np.concatenate([of(events[pid], 9) for pid in nodes])
calls = np.concatenate([of(events[pid], 7) for pid in nodes])
bulk = calls[np.isin(calls[:, 3], (1, 2, 9, 10))]
if "variants" in show:
    for variant in options.by.split() or variants:
        some = [turn for turn in turns if variant == turn[0] or options.by and variant in turn[0].split(",")]
        e, u, r, s, used = within(commits, some), updates[within(updates[:, 2], some)], reads[within(reads[:, 1], some)], syncs[within(syncs[:, 0], some)], cores(some)
        seconds = sum(stop - start for _, start, stop, _ in some) / 1e9
        print(f"{variant} {counts[e].sum() / seconds / 1e6:.2f}M ep {quantiles(lengths[e], 50, 90, 100, digits=0)} late {(ages[e] > 975e6).sum()}/{e.sum()} up {quantiles(u[:, 0] - u[:, 2], 50, 90, 99)}",
              f"rd {quantiles(r[:, 0] - r[:, 1], 50, 99)} sy {quantiles(s[:, 0] - s[:, 1], 50, 99)}",
              f"w{used['worker'] + used['relief'] + used['hot-key-'] + used['hot-key']:.2f} c{used['clients']:.2f} p{used['protocol']:.2f} b{used['bulk']:.2f} i{used['idle']:.2f}")
if "threads" in show:
    waits, wakes = cores(turns, 1), cores(turns, 2)
    print("cores,queued,kwakes:", *(f"{name} {used:.2f},{waits[name]:.2f},{wakes[name] * 1e6:.0f}" for name, used in cores(turns).most_common() if used >= 0.015))
if "epochs" in show:
    labels = {1: "open", 2: "r0in", 3: "r0", 4: "r1in", 5: "r1", 8: "synced", 9: "commit"}
    since = lambda phase, pick: np.median([pick(phases[epoch][phase]) - phases[epoch][0][-1] for epoch in whole if phases[epoch][phase]]) / 1e6
    print("from tick, first/median/last node:", *(f"{label} {since(phase, min):.0f}/{since(phase, np.median):.0f}/{since(phase, max):.0f}" for phase, label in labels.items()))
    work = collections.defaultdict(lambda: np.zeros(2))
    for pid in nodes:
        for at, start, cpu, name in of(events[pid], 21):
            work[names[pid].get(name, "?")] += (cpu, at - start) if begin < at < end else (0, 0)
    print("workers cpu,wall:", *(f"{name} {cpu / (end - begin):.2f},{wall / (end - begin):.2f}" for name, (cpu, wall) in work.items()))
    print("MB/s,busy:", *(f"{name} {bulk[bulk[:, 3] % 8 == kind + 1, 2].sum() * 1e3 / (end - begin + 3e9):.0f},{(bulk[:, 0] - bulk[:, 1])[bulk[:, 3] % 8 == kind + 1].sum() / (end - begin + 3e9):.2f}" for kind, name in enumerate(("lineage", "ckpt"))))
stops = {pid: np.array([(int(at), int(at) - int(took)) for at, took in re.findall(r"\[(\d+)ns\].*Total: (\d+) ns", open(f"{trace}/{pid}.safe").read())] + [(0, 0)]) for pid in nodes}
if "updates" in show:
    served = {}
    for pid in nodes:
        answered = {(caller, number): (at, arrived) for at, arrived, caller, number in of(events[pid], 4).tolist()}
        sent = {(arrived, number): at for at, arrived, _, number in of(events[pid], 5).tolist()}
        for at, identity, caller, number in of(events[pid], 3).tolist():
            if (caller, number) in answered:
                acked, arrived = answered[caller, number]
                served[identity] = (arrived, at, acked, sent.get((arrived, number), acked))
    steps = np.array([(due, flushed, *served[identity], at) for at, identity, due, flushed in updates.tolist() if identity in served and flushed and begin < due < end])
    total = steps[:, -1] - steps[:, 0]
    slow = steps[(total > np.percentile(total, 99)) & (total < np.percentile(total, 99.9))]
    mean = lambda rows: " ".join(f"{value / 1e6:.1f}" for value in np.diff(rows).mean(axis=0))
    print(f"update: client socket inbox copies mailbox back; all {mean(steps)}; slowest 1% {mean(slow)}")
    tasks = {pid: of(events[pid], 12) for pid in nodes}
    longest = lambda spans, start, stop: max(0, (np.minimum(spans[:, 0], stop) - np.maximum(spans[:, 1], start)).max(initial=0))
    pauses, long_tasks, long_syncs = np.concatenate(list(stops.values())), np.concatenate([t[t[:, 0] - t[:, 1] > 2e6] for t in tasks.values()]), syncs[syncs[:, 0] - syncs[:, 1] > 2e6]
    blame = collections.Counter()
    for row in slow:
        held = {"pause": longest(pauses, row[1], row[5]) * 1.3, "sync": longest(long_syncs, row[3], row[4]), "task": longest(long_tasks, row[2], row[4]),
                "client": max(row[1] - row[0] - 3e6, row[6] - row[5]), "loop": max(row[2] - row[1], row[5] - row[4]), "none over 4 ms": 4e6}
        blame[max(held, key=held.get)] += 1
    print("longest wait of those:", *(f"{name} {100 * count // len(slow)}%" for name, count in blame.most_common()))
    pauses = pauses[(pauses[:, 0] > begin) & (pauses[:, 0] < end)]
    print(f"pauses {len(pauses)}, sum {(pauses[:, 0] - pauses[:, 1]).sum() / 1e6:.0f}, {quantiles(pauses[:, 0] - pauses[:, 1], 50, 90, 100)}")
if "tasks" in show:
    spent, over = collections.Counter(), collections.Counter()
    for pid in nodes:
        for at, start, name, _ in of(events[pid], 12).tolist():
            spent[names[pid].get(name, "?")] += at - start
            over[names[pid].get(name, "?")] += at - start > 3e6
    print("protocol ms/s,over 3 ms:", *(f"{name[:14]} {took * 1e3 / (end - begin + 3e9):.0f},{over[name]}" for name, took in spent.most_common(13)))
if "time" in show:
    rows, pace = [], np.concatenate([of(events[pid], 22) for pid in nodes])
    for at in range(0, len(turns), 3):
        some = turns[at:at + 3]
        u, s, b, used = updates[within(updates[:, 2], some)], syncs[within(syncs[:, 0], some)], bulk[within(bulk[:, 0], some)], cores(some)
        rows.append(f"{quantiles(lengths[within(commits, some)], 50, digits=0)},{quantiles(u[:, 0] - u[:, 2], 99, digits=0)},{quantiles(s[:, 0] - s[:, 1], 99)},{(b[:, 3] > 8).mean():.1f},{used['Ctwo Com']:.2f},{b[b[:, 3] % 8 == 2, 2].sum() * 1e3 / sum(t[2] - t[1] for t in some):.0f},{pace[within(pace[:, 0], some), 2].mean() / 100:.1f}")
    print("in turn epoch,up99,sync99,growing,C2,ckpt MB/s,pressure:", *rows)
if "disk" in show:
    calls = calls[calls[:, 0].argsort()]
    second = lambda times: (times - begin) // 1000000000
    slow_seconds = [at for at in range(options.seconds) if np.percentile((syncs[:, 0] - syncs[:, 1])[second(syncs[:, 0]) == at], 95) > 3e6]
    print("seconds of a slow disk:", *slow_seconds)
    # A stop is a time without any call's end, during all of which a call waited. The first call to end is the likely cause.
    silent = np.diff(calls[:, 0], prepend=calls[0, 0])
    stopped = (silent > 2e6) & (np.minimum.accumulate(calls[::-1, 1])[::-1] < calls[:, 0] - silent)
    kinds = {0: "jw", 4: "js", 1: "lw", 9: "lgrow", 5: "ls", 2: "cw", 10: "cgrow", 6: "cs"}
    for label, chosen in (("slow", np.isin(second(calls[:, 0]), slow_seconds)), ("quick", ~np.isin(second(calls[:, 0]), slow_seconds))):
        length = max(1, len(set(second(calls[chosen, 0]).tolist())))
        print(f"{label} {calls[chosen, 2].sum() / length / 1e6:.0f} MB/s, stops/s {(chosen & stopped).sum() / length:.0f} of {quantiles(silent[chosen & stopped], 10, 50, 90, 99)}; calls/s,ms,after a stop:",
              *(f"{name} {(some := chosen & (calls[:, 3] == kind)).sum() / length:.0f},{quantiles(calls[some, 0] - calls[some, 1], 50, 90)},{(some & stopped).sum() // length}" for kind, name in kinds.items()))
    for variant in options.by.split() or variants:
        some = [turn for turn in turns if variant == turn[0] or options.by and variant in turn[0].split(",")]
        picked = lambda times: within(times, some) & np.isin(second(times), slow_seconds)
        u, s = updates[picked(updates[:, 2])], syncs[picked(syncs[:, 0])]
        if len(u):
            print(f"slow, {variant}: {len(u) // 1000}k, {(u[:, 0] - u[:, 2] > 20e6).mean():.1%} late, up {quantiles(u[:, 0] - u[:, 2], 50, 90, 99, digits=0)} sy {quantiles(s[:, 0] - s[:, 1], 50, 90, 99)} ep {quantiles(lengths[picked(commits)], 50, 100, digits=0)}")
for section in (name for name in show if name.startswith("profile:")):
    _, threads, most, *kind = section.split(":")
    leaves, whole_count = collections.Counter(), 0
    for path in glob.glob(f"{trace}/*.stacks"):
        for line in open(path):
            stack, count = line.rsplit(" ", 1)
            frames = stack.split(";")
            if re.match(rf"\[({threads})", frames[0]):
                whole_count += int(count)
                own = [frame for frame in frames if "tidetable" in frame and not re.search(r"/memory/|Lambda|Varints", frame)]
                calls = [frame for frame in frames if "__x64_sys_" in frame]
                if kind == ["all"]:
                    leaves.update({frame.split("/")[-1]: int(count) for frame in own + calls if "lambda$" not in frame})
                    continue
                leaves[frames[-1].split("/")[-1] if kind else calls[0][10:-4] if calls else (own or frames)[-1].split("/")[-1]] += int(count)
    print(f"{threads} {whole_count}, per mille:", *(f"{name.replace('lambda$', '').replace('_[k]', '')[:26]} {1000 * count // whole_count}" for name, count in leaves.most_common(int(most))))
