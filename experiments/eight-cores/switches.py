"""The switches that `instrument` adds. README.md lists them."""
edit("node/WorkerPool", "return count;", 'return (int) T.k("w", count);')
edit("node/WorkerPool", "busy.set(false);", """@@
    if (priority == WorkerPriority.IDLE) {
        while (isSpare(self) && !stopped) java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
        if (slice != T.k("sl", 2000)) Scheduler.schedule(0, Scheduler.Policy.IDLE, 0, Duration.ofNanos(1000 * (slice = T.k("sl", 2000))));
    }""")
edit("node/WorkerPool", "AtomicBoolean busy = new AtomicBoolean();", "@@ long slice = 2000; Thread self = Thread.currentThread();")
edit("node/WorkerPool", "() -> permits.availablePermits() > 0 ||", "() -> (permits.availablePermits() > 0 && !isSpare(self)) ||")
edit("node/WorkerPool", "private void wakeAll() {", 'private boolean isSpare(Thread worker) { return threads.indexOf(worker) >= T.k("w", count); } @@')
edit("node/WorkerMover", "LockSupport.parkNanos(PERIOD_NANOS);", 'LockSupport.parkNanos(T.k("mv", PERIOD_NANOS / 1000000) * 1000000);')
edit("node/IdleWorker", "if (onRequestCore.getAsBoolean())", 'if (T.k("oc", 1) == 1 && onRequestCore.getAsBoolean())')
edit("node/ThreadPlacement", "else if (!roomy) cores = allowed;", '@@ else if (placed.isWorker && T.k("pin", 0) > 0 && thread.name().startsWith("worker")) cores = T.k("pin", 0) == 3 ? allowed : thread.name().equals("worker-1") ? own : T.k("pin", 0) == 1 ? unclaimed : open;')
edit("core/UpdateInbox", "hasCompany ? lingerNanos /", 'hasCompany ? T.k("g", 6) * 1000000 /')
edit("client/Packets", "(isUpdate ? UPDATE_STEPS : STEPS)", "(isUpdate ? uh : rh)")
edit("client/Packets", "heldFromStep = planned;", '@@ uh = T.k("uh", UPDATE_STEPS); rh = T.k("rh", STEPS);')
edit("client/Packets", "private long step;", "@@ long uh = UPDATE_STEPS, rh = STEPS;")
edit("storage/FrameWriter", "% STEPS_PER_SYNC", '% T.k("per", STEPS_PER_SYNC)')
edit("core/EpochCoordinator", "beat.quicken(state.intervalNanos() - context.tuning().beatNanos(state.intervalNanos()));", 'beat.quicken(state.intervalNanos() - T.k("beat", 250) * 1000000);')
edit("net/Gathering", "pays && batchesRun ? turnNanos", 'pays && batchesRun ? T.k("turn", turnNanos / 1000) * 1000')
edit("storage/FrameWriter", "if (bytes > 0) file.write(buffer.flip(), bufferOffset);", """
    boolean bulk = !Thread.currentThread().getName().startsWith("journal");
    int step = bulk ? (int) T.k("st", 256) << 10 : bytes;
    for (int at = 0; at < bytes; at += step) {
        if (bulk) T.beforeBulk();
        file.write(buffer.limit(Math.min(bytes, at + step)).position(at), bufferOffset + at);
    }""")
edit("storage/FileJournal", "files.write(records);", "T.syncing = new java.util.concurrent.CountDownLatch(1); @@ T.syncing.countDown();")
edit("core/Checkpointer", "return job.replica.inEpoch && pace.patient();", 'return T.k("ck", 0) == 1 || (job.replica.inEpoch && pace.patient());')
