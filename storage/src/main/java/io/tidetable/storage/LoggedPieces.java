package io.tidetable.storage;

import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import io.tidetable.core.port.PieceStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The piece store: a log for lineage and one for checkpoints, and parallel reads of both. */
final class LoggedPieces implements PieceStore {

    private final Folder folder;
    private final FileJournal journal;
    private final Map<PieceId.Kind, PieceLog> logs = new EnumMap<>(PieceId.Kind.class);

    private @Nullable ReadSweep gathering;

    LoggedPieces(Folder folder, FileJournal journal) throws IOException {
        this.folder = folder;
        this.journal = journal;
        for (PieceId.Kind kind : PieceId.Kind.values()) {
            Threads threads = folder.threads();
            logs.put(
                    kind,
                    new PieceLog(
                            folder, kind, kind == PieceId.Kind.LINEAGE ? threads.lineage() : threads.checkpoints()));
            log(kind).open();
            log(kind).segments().tidy();
        }
    }

    Collection<PieceLog> logs() {
        return logs.values();
    }

    private PieceLog log(PieceId.Kind kind) {
        return Objects.requireNonNull(logs.get(kind));
    }

    @Override
    public void put(List<Piece> pieces, Runnable synced) {
        if (pieces.isEmpty()) {
            folder.tasks().post(synced);
            return;
        }
        PieceId.Kind kind = pieces.getFirst().id().kind();
        for (Piece piece : pieces) {
            if (piece.id().kind() != kind) throw new IllegalArgumentException("one put mixes lineage and checkpoints");
            if (piece.id().partition() < 0) throw new IllegalArgumentException("no such partition: " + piece.id());
        }
        log(kind).put(pieces, synced);
    }

    @Override
    public List<Held> inventory(int partition) {
        List<Held> held = new ArrayList<>();
        for (PieceLog log : logs.values()) {
            PartitionIndex rows = log.index().partition(partition);
            for (int row = 0; row < rows.size(); row++) held.add(new Held(rows.id(row), rows.bytes(row)));
        }
        return held;
    }

    @Override
    public void read(List<PieceId> ids, Consumer<List<Piece>> then) {
        List<Place> places = new ArrayList<>(ids.size());
        for (PieceId id : ids) {
            Place place = log(id.kind()).index().find(id);
            if (place != null) places.add(place);
        }
        for (Place place : places) place.segment().pins++;
        sweep().add(places, found -> then.accept(collect(places, found)));
    }

    /** It starts once the protocol thread has done what it has at hand. */
    private ReadSweep sweep() {
        if (gathering != null) return gathering;
        ReadSweep sweep = new ReadSweep(folder);
        gathering = sweep;
        folder.tasks().post(() -> {
            gathering = null;
            sweep.start();
        });
        return sweep;
    }

    private List<Piece> collect(List<Place> places, Map<Place, Piece> found) {
        List<Piece> pieces = new ArrayList<>(places.size());
        for (Place place : places) {
            PieceLog log = log(place.id().kind());
            Piece piece = found.get(place);
            if (piece == null) log.lose(place);
            else pieces.add(piece);
            if (--place.segment().pins == 0 && place.segment().liveBytes == 0) log.planSoon();
        }
        return pieces;
    }

    @Override
    public void drop(int partition, Predicate<PieceId> unwanted) {
        for (PieceLog log : logs.values()) {
            if (log.index().partition(partition).removeIf(unwanted)) log.planSoon();
        }
    }

    @Override
    public void purge(long epoch, Pause pause, Runnable done) {
        new FilePurge(folder, logs(), epoch, pause, done).step();
    }

    @Override
    public void trySync(Consumer<Boolean> worked) {
        new TrialWrites(folder).trySync(worked);
    }

    @Override
    public void tryRoom(Consumer<Boolean> worked) {
        new TrialWrites(folder).tryRoom(worked);
    }

    /** With the journal's files. */
    @Override
    public long diskBytes() {
        long bytes = journal.diskBytes();
        for (PieceLog log : logs.values()) bytes += log.segments().diskBytes();
        return bytes;
    }
}
