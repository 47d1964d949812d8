package io.tidetable.simulator.disk;

import io.tidetable.simulator.time.Dice;
import io.tidetable.storage.io.Disk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A machine's disk, which outlives its processes. It keeps just what a real one is bound to keep. */
public final class Drive {
    /** Enough to hold whatever a watcher looks for, when that lies across two writes. */
    private static final int MARGIN = 16;

    /** A change to the folder that a power cut may undo. An empty name stands for none. */
    private record Move(Inode inode, String from, String to) {
        void applyTo(Map<String, Inode> folder) {
            folder.remove(from, inode);
            if (!to.isEmpty()) folder.put(to, inode);
        }
    }

    private final Dice dice;
    private final int blockBytes;
    private final Consumer<byte[]> watcher;
    private final List<Move> unsyncedMoves = new ArrayList<>();
    private final Map<Inode, List<byte[]>> syncedButUnnamed = new LinkedHashMap<>();
    private Map<String, Inode> folder = new TreeMap<>();
    private Map<String, Inode> durableFolder = new TreeMap<>();
    private boolean rotten;
    private boolean full;
    private boolean isCopy;
    private long totalBytes;
    private long foreignBytes;
    private int syncsToFail;
    private int damages;
    private String failingFiles = "";

    /** @param watcher sees bytes at the moment from which no power cut can take them */
    public Drive(Dice dice, int blockBytes, Consumer<byte[]> watcher) {
        this.dice = dice;
        this.blockBytes = blockBytes;
        this.watcher = watcher;
    }

    public Mount mount() {
        return new Mount(this, blockBytes);
    }

    public long bytes() {
        return folder.values().stream().mapToLong(Inode::size).sum();
    }

    /** Without this, it has no size. */
    public void limit(long totalBytes, long foreignBytes) {
        this.totalBytes = totalBytes;
        this.foreignBytes = foreignBytes;
    }

    public Disk.Capacity capacity() {
        return totalBytes == 0
                ? Disk.Capacity.UNKNOWN
                : new Disk.Capacity(Math.max(0, totalBytes - foreignBytes - bytes()), totalBytes);
    }

    boolean hasRoomFor(long moreBytes) {
        return moreBytes <= 0
                || (!full && (totalBytes == 0 || moreBytes <= capacity().freeBytes()));
    }

    public void setFull(boolean full) {
        this.full = full;
    }

    /** Writes fail to the files whose names start so, as with bad blocks. An empty start ends that. */
    public void failWrites(String nameStart) {
        failingFiles = nameStart;
    }

    boolean failsWrites(String name) {
        return !failingFiles.isEmpty() && name.startsWith(failingFiles);
    }

    public void failSyncs(int count) {
        syncsToFail = count;
    }

    public void cutPower() {
        for (Move move : unsyncedMoves) if (dice.chance(0.5)) move.applyTo(durableFolder);
        durableFolder.values().forEach(inode -> inode.tear(dice, blockBytes));
        folder = new TreeMap<>(durableFolder);
        syncFolder();
    }

    /** What a backup taken now would hold. */
    public Drive copy() {
        Drive copy = new Drive(dice, blockBytes, watcher);
        durableFolder.forEach((name, inode) -> copy.folder.put(name, inode.durableCopy()));
        copy.syncFolder();
        copy.isCopy = true;
        return copy;
    }

    public boolean isCopy() {
        return isCopy;
    }

    /** The files that hold these bytes, or would after a power cut. */
    public List<String> filesWith(byte[] bytes) {
        return Stream.concat(folder.entrySet().stream(), durableFolder.entrySet().stream())
                .filter(file -> file.getValue().holds(bytes))
                .map(Map.Entry::getKey)
                .distinct()
                .toList();
    }

    public Drive blank() {
        return new Drive(dice, blockBytes, watcher);
    }

    /** Flips a bit in one file, cuts it short or removes it. The power must be off. */
    public String damage() {
        if (folder.isEmpty()) return "nothing";
        damages++;
        var file = dice.pick(List.copyOf(folder.entrySet()));
        String name = file.getKey();
        return switch (dice.between(0, 3)) {
            case 0 -> {
                folder.remove(name);
                syncFolder();
                yield "removed " + name;
            }
            case 1 -> {
                file.getValue().cut(dice);
                yield "cut " + name;
            }
            default -> {
                file.getValue().flip(dice);
                yield "flipped a bit in " + name;
            }
        };
    }

    /** How often {@link #damage} has harmed it. */
    public int damages() {
        return damages;
    }

    /** Flips a bit of the first chunk in each file whose name starts so. The power must be off. */
    public void flipInEach(String nameStart) {
        folder.forEach((name, file) -> {
            if (name.startsWith(nameStart)) file.flipFirst();
        });
    }

    /** Whether bits have flipped behind a running node's back. */
    public boolean rotten() {
        return rotten;
    }

    public void rot() {
        rotten = true;
        if (!folder.isEmpty()) dice.pick(List.copyOf(folder.values())).flip(dice);
    }

    List<String> names() {
        return List.copyOf(folder.keySet());
    }

    Inode open(String name) {
        if (!folder.containsKey(name)) move(new Move(new Inode(), "", name));
        return Objects.requireNonNull(folder.get(name));
    }

    /** @return false if there is no such file */
    boolean rename(String from, String to) {
        Inode inode = folder.get(from);
        if (inode != null) move(new Move(inode, from, to));
        return inode != null;
    }

    public boolean full() {
        return full;
    }

    /** @return false if it failed, which loses some of what was to be synced */
    boolean sync(Inode inode) {
        if (syncsToFail > 0) {
            syncsToFail--;
            inode.tear(dice, blockBytes);
            return false;
        }
        List<byte[]> stretches = inode.sync(MARGIN);
        if (durableFolder.containsValue(inode)) stretches.forEach(watcher);
        else syncedButUnnamed.computeIfAbsent(inode, _ -> new ArrayList<>()).addAll(stretches);
        return true;
    }

    void syncFolder() {
        unsyncedMoves.clear();
        durableFolder = new TreeMap<>(folder);
        syncedButUnnamed.forEach((inode, stretches) -> {
            if (durableFolder.containsValue(inode)) stretches.forEach(watcher);
        });
        syncedButUnnamed.clear();
    }

    private void move(Move move) {
        move.applyTo(folder);
        unsyncedMoves.add(move);
    }
}
