"""The switches that `instrument` adds. README.md lists them."""
edit("node/ThreadPlacement", "tiesWorkers = tiesWorkers(", 'tiesWorkers = T.k("tie", 1) == 1 && tiesWorkers(')
edit("node/IdleWorker", "if (onRequestCore.getAsBoolean())", 'if (T.k("oc", 1) == 1 && onRequestCore.getAsBoolean())')
edit("core/CheckpointPace", "watchedNanos = now;", '@@ if (T.k("give", 1) == 0) start = 1; T.at(22, (long) (start * 100), (long) (pressure * 100), 0);')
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
