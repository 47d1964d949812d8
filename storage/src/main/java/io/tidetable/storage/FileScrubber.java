package io.tidetable.storage;

import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.core.spi.storage.Scrubber;
import io.tidetable.storage.folder.ClusterIdFile;
import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.segment.ChunkLog;
import io.tidetable.storage.segment.Segment;
import io.tidetable.storage.segment.SegmentCheck;
import io.tidetable.storage.wal.FileJournal;
import io.tidetable.storage.wal.JournalFiles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * A pass verifies each file of chunks that was in use at its start, and last the cluster id file and the journal. The files that
 * the opening has not read come before the first pass, several at a time.
 */
final class FileScrubber implements Scrubber {
    private static final int FILES_AT_ONCE = 8;

    private final Folder folder;
    private final FileJournal journal;
    private final LoggedChunks chunks;
    private final boolean openedEmpty;
    private final Deque<SegmentCheck> unverified = new ArrayDeque<>();
    private final List<SegmentCheck> unread = new ArrayList<>();
    private boolean inPass;

    FileScrubber(Folder folder, FileJournal journal, LoggedChunks chunks) {
        this.folder = folder;
        this.journal = journal;
        this.chunks = chunks;
        this.openedEmpty = folder.clusterIdFile().cluster() == 0;
        for (ChunkLog log : chunks.logs())
            for (Segment segment : log.segments().inUse())
                if (segment.unverified) unread.add(new SegmentCheck(folder, log, segment));
    }

    @Override
    public boolean hasVerifiedAll() {
        return unread.isEmpty();
    }

    @Override
    public void step(Consumer<Step> then) {
        unread.removeIf(SegmentCheck::finished);
        if (unread.isEmpty()) stepInPass(then);
        else stepInUnread(then);
    }

    private void stepInUnread(Consumer<Step> then) {
        List<SegmentCheck> checks = List.copyOf(unread.subList(0, Math.min(FILES_AT_ONCE, unread.size())));
        List<Long> done = new ArrayList<>();
        for (SegmentCheck check : checks) {
            check.step(bytes -> {
                done.add(bytes);
                if (done.size() < checks.size()) return;
                unread.removeIf(SegmentCheck::finished);
                then.accept(new Step(done.stream().mapToLong(Long::longValue).sum(), false, false));
            });
        }
    }

    private void stepInPass(Consumer<Step> then) {
        if (!inPass) {
            for (ChunkLog log : chunks.logs())
                log.segments().inUse().forEach(segment -> unverified.add(new SegmentCheck(folder, log, segment)));
        }
        while (!unverified.isEmpty() && unverified.getFirst().finished()) unverified.remove();
        inPass = !unverified.isEmpty();
        if (inPass) unverified.getFirst().step(bytes -> then.accept(new Step(bytes, false, false)));
        else folder.tasks().run(folder.threads().readers(), () -> endPass(then));
    }

    private void endPass(Consumer<Step> then) throws IOException {
        if (folder.clusterIdFile().mend())
            folder.damage()
                    .found(
                            DamageLog.Kind.MARK,
                            "the file '" + ClusterIdFile.FILE + "' had changed, and was written anew");
        JournalFiles.Verified verified = journal.verify();
        if (!verified.intact())
            folder.damage()
                    .found(
                            DamageLog.Kind.JOURNAL,
                            "records in the journal can no longer be read, so it is written anew");
        folder.tasks().post(() -> then.accept(new Step(verified.bytes(), true, !verified.intact())));
    }

    @Override
    public BitSet takeHarmed() {
        BitSet harmed = new BitSet();
        chunks.logs().forEach(log -> log.takeHarmed(harmed));
        return harmed;
    }

    @Override
    public boolean openedEmpty() {
        return openedEmpty;
    }

    @Override
    public int filesSetAside() {
        return folder.aside().count();
    }

    @Override
    public void deleteSetAside() {
        folder.tasks().run(folder.threads().readers(), folder.aside().deletion());
    }
}
