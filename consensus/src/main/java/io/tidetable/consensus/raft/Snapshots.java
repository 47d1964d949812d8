package io.tidetable.consensus.raft;

import io.tidetable.consensus.voters.Position;
import io.tidetable.consensus.voters.View;
import io.tidetable.wire.codec.Codec;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** A voter's snapshots, in a folder of ours that Ratis reads from and installs into. Only the newest is kept. */
final class Snapshots implements StateMachineStorage {
    private static final Codec<Snapshot> CODEC = Codec.of(Snapshot.class);

    /** @param configuration the newest stable one that had been committed; none in a group's first snapshot */
    record Snapshot(View view, View configuration, byte[] state) {}

    private final Path folder;
    private volatile @Nullable SnapshotInfo latest;

    Snapshots(Path voterFolder) {
        this.folder = voterFolder.resolve("snapshots");
    }

    synchronized void write(Snapshot snapshot) throws IOException {
        Files.createDirectories(folder);
        Path file = folder.resolve("%020d".formatted(snapshot.view().at().index()));
        CheckedFile.write(file, CODEC, snapshot);
        publish(file, snapshot);
        for (Path old : CheckedFile.list(folder)) {
            if (old.getFileName().toString().compareTo(file.getFileName().toString()) < 0) Files.delete(old);
        }
    }

    /** The newest snapshot, unless there is none or it is damaged. */
    synchronized Optional<Snapshot> read() throws IOException {
        List<Path> files = files();
        if (files.isEmpty()) return Optional.empty();
        Optional<Snapshot> snapshot = CheckedFile.read(files.getLast(), CODEC);
        snapshot.ifPresent(whole -> publish(files.getLast(), whole));
        return snapshot;
    }

    /** Ratis syncs neither a snapshot that it installs nor the folders that it makes. */
    synchronized void sync() throws IOException {
        for (Path file : files()) CheckedFile.sync(file);
        CheckedFile.sync(folder);
        CheckedFile.sync(Objects.requireNonNull(folder.getParent()));
    }

    List<Path> files() throws IOException {
        return CheckedFile.list(folder).stream()
                .filter(file -> file.getFileName().toString().matches("[0-9]{20}"))
                .toList();
    }

    private void publish(Path file, Snapshot snapshot) {
        Position at = snapshot.view().at();
        latest = new SingleFileSnapshotInfo(new FileInfo(file, null), at.term(), at.index());
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return latest;
    }

    @Override
    public File getSnapshotDir() {
        return folder.toFile();
    }

    @Override
    public void init(RaftStorage storage) {}

    @Override
    public void format() {}

    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
