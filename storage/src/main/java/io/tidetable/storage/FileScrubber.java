package io.tidetable.storage;

import io.tidetable.core.port.DamageLog;
import io.tidetable.core.port.Scrubber;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.function.Consumer;

/** A pass verifies each file of pieces that was in use at its start, and last the mark and the journal. */
final class FileScrubber implements Scrubber {
    private final Folder folder;
    private final FileJournal journal;
    private final LoggedPieces pieces;
    private final boolean openedEmpty;
    private final Deque<SegmentCheck> unverified = new ArrayDeque<>();
    private boolean inPass;

    FileScrubber(Folder folder, FileJournal journal, LoggedPieces pieces) {
        this.folder = folder;
        this.journal = journal;
        this.pieces = pieces;
        this.openedEmpty = folder.mark().cluster() == 0;
    }

    @Override
    public void step(Consumer<Step> then) {
        if (!inPass) {
            for (PieceLog log : pieces.logs())
                log.segments().inUse().forEach(segment -> unverified.add(new SegmentCheck(folder, log, segment)));
        }
        while (!unverified.isEmpty() && unverified.getFirst().finished()) unverified.remove();
        inPass = !unverified.isEmpty();
        if (inPass) unverified.getFirst().step(bytes -> then.accept(new Step(bytes, false, false)));
        else folder.tasks().run(folder.threads().readers(), () -> endPass(then));
    }

    private void endPass(Consumer<Step> then) throws IOException {
        if (folder.mark().mend())
            folder.damage()
                    .found(DamageLog.Kind.MARK, "the file '" + Mark.FILE + "' had changed, and was written anew");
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
        pieces.logs().forEach(log -> log.takeHarmed(harmed));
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
