package io.tidetable.bench.check;

import static io.tidetable.bench.check.Column.ABUSE_SCORE;
import static io.tidetable.bench.check.Column.DROPPED;
import static io.tidetable.bench.check.Column.FLAG;
import static io.tidetable.bench.check.Column.LABEL;
import static io.tidetable.bench.check.Column.LAST_TS;
import static io.tidetable.bench.check.Column.LAST_VIDEO;
import static io.tidetable.bench.check.Column.MODEL;
import static io.tidetable.bench.check.Column.STRIKES;
import static io.tidetable.bench.check.Column.VIEWS;
import static io.tidetable.bench.check.Column.WATCH_AVG;
import static io.tidetable.bench.check.Column.WATCH_MS;

import io.tidetable.bench.load.Events;
import io.tidetable.bench.load.Moderation;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.load.Workload;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.zip.CRC32C;

/**
 * The Tidewater job on one thread, in arrays by key number. It shares no code with the job or the engine.
 *
 * <p>A cluster's viewers may not fit one machine, so it keeps rows for some, and of the others only who is banned. Even
 * their model vectors may not fit, so those are kept for one slice of the rows at a time. No other field depends on them.
 */
public final class Model {
    private static final int NO_SLOT = -1;
    private static final int VIEWER_WIDTH = Column.of(Side.VIEWERS).size();
    private static final int VIDEO_WIDTH = Column.of(Side.VIDEOS).size();

    private final Workload workload;
    private final int modelSize;
    private final int[] viewerInSlot;
    private final int[] slotOfViewer;
    private final int[] slotOfEvent = new int[Events.CAPACITY];
    private final BitSet banned = new BitSet();
    private final long[] viewers;
    private final long[] videos;
    private final int[] elementOfVideo;
    private final float[] vectors;
    private int sliceFrom;
    private int sliceTo;

    @SuppressWarnings("unused") // Keeps the compiler from dropping the loads of prefetch().
    private long prefetched;

    /** @param kept the viewers whose rows it keeps, each in the slot of its index */
    public Model(Workload workload, int modelSize, int[] kept, int sliceViewers) {
        Plan.Keys keys = workload.plan().keys();
        this.workload = workload;
        this.modelSize = modelSize;
        viewerInSlot = kept;
        slotOfViewer = new int[keys.viewers()];
        Arrays.fill(slotOfViewer, NO_SLOT);
        for (int slot = 0; slot < kept.length; slot++) slotOfViewer[kept[slot]] = slot;
        viewers = new long[kept.length * VIEWER_WIDTH];
        videos = new long[keys.videos() * VIDEO_WIDTH];
        vectors = new float[sliceViewers * modelSize];
        elementOfVideo = new int[keys.videos()];
        Arrays.setAll(elementOfVideo, video -> {
            CRC32C crc = new CRC32C();
            crc.update(Side.VIDEOS.key(video).getBytes(StandardCharsets.UTF_8));
            return (int) (crc.getValue() % modelSize);
        });
    }

    /** Goes back to the rows as they were loaded, with vectors for this slice. Earlier slices keep their last digests. */
    public void restart(int fromSlot, int toSlot) {
        for (int slot = sliceFrom; slot < sliceTo; slot++)
            viewers[slot * VIEWER_WIDTH + MODEL.ordinal()] = digest(slot);
        for (int row = 0; row < viewers.length; row += VIEWER_WIDTH)
            Arrays.fill(viewers, row, row + MODEL.ordinal(), 0);
        Arrays.fill(videos, 0);
        banned.clear();
        sliceFrom = fromSlot;
        sliceTo = toSlot;
        for (int slot = fromSlot; slot < toSlot; slot++)
            for (int i = 0; i < modelSize; i++)
                vectors[vectorAt(slot) + i] = workload.firstModelElement(viewerInSlot[slot], i);
    }

    public void apply(Moderation update) {
        boolean viewer = update.target().side() == Side.VIEWERS;
        int number = update.target().number();
        if (viewer && update instanceof Moderation.Verdict verdict) banned.set(number, verdict.flag());
        if (viewer && !keeps(number)) return;
        long[] table = viewer ? viewers : videos;
        int row = viewer ? slotOfViewer[number] * VIEWER_WIDTH : number * VIDEO_WIDTH;
        switch (update) {
            case Moderation.Verdict verdict -> {
                table[row + LABEL.ordinal()] = verdict.label();
                table[row + FLAG.ordinal()] = verdict.flag() ? 1 : 0;
            }
            case Moderation.Strike strike -> {
                table[row + STRIKES.ordinal()] += strike.strikes();
                table[row + (viewer ? ABUSE_SCORE : VIEWS).ordinal()] += strike.correction();
            }
        }
    }

    public void apply(Events events) {
        for (int i = 0; i < events.count; i++) slotOfEvent[i] = slotOfViewer[events.viewer[i]];
        prefetch(events);
        for (int i = 0; i < events.count; i++) {
            if (slotOfEvent[i] != NO_SLOT)
                fold(slotOfEvent[i], events.video[i], events.type[i], events.watchMillis[i], events.timestamp[i]);
            if (!banned.get(events.viewer[i]))
                count(videos, events.video[i] * VIDEO_WIDTH, events.type[i], events.watchMillis[i]);
        }
    }

    private void fold(int slot, int video, int type, int watchMillis, long timestamp) {
        int row = slot * VIEWER_WIDTH;
        if (!count(viewers, row, type, watchMillis)) return;
        viewers[row + LAST_TS.ordinal()] = timestamp;
        viewers[row + LAST_VIDEO.ordinal()] = video + 1L;
        if (type == Events.WATCH) {
            viewers[row + WATCH_AVG.ordinal()] += Math.floorDiv(watchMillis - viewers[row + WATCH_AVG.ordinal()], 8);
            if (inSlice(slot)) {
                int element = vectorAt(slot) + elementOfVideo[video];
                vectors[element] += (watchMillis - vectors[element]) / 8;
            }
        }
        int penalty = type == Events.REPORT ? 100 : type == Events.WATCH && watchMillis < 1000 ? 10 : 0;
        viewers[row + ABUSE_SCORE.ordinal()] += penalty - Math.floorDiv(viewers[row + ABUSE_SCORE.ordinal()], 16);
    }

    /** Counts the event, as dropped if the row is banned or blocked. Returns whether it went through. */
    private static boolean count(long[] table, int row, int type, int watchMillis) {
        if (table[row + FLAG.ordinal()] != 0) {
            table[row + DROPPED.ordinal()]++;
            return false;
        }
        table[row + VIEWS.ordinal() + type]++;
        table[row + WATCH_MS.ordinal()] += watchMillis;
        return true;
    }

    /** Touches the rows in loops without branches, so that their cache misses overlap. */
    private void prefetch(Events events) {
        if (sliceFrom == sliceTo) return;
        long sum = 0;
        for (int i = 0; i < events.count; i++) {
            int viewer = Math.max(0, slotOfEvent[i]) * VIEWER_WIDTH;
            int video = events.video[i] * VIDEO_WIDTH;
            sum += viewers[viewer] + viewers[viewer + DROPPED.ordinal()] + viewers[viewer + LAST_VIDEO.ordinal()];
            sum += videos[video] + videos[video + FLAG.ordinal()] + elementOfVideo[events.video[i]];
        }
        for (int i = 0; i < events.count; i++) {
            int slot = Math.clamp(slotOfEvent[i], sliceFrom, sliceTo - 1);
            sum += Float.floatToRawIntBits(vectors[vectorAt(slot) + elementOfVideo[events.video[i]]]);
        }
        prefetched += sum;
    }

    /** The row's {@link Column}s. Outside the slice, a vector's digest is the one that its own slice ended with. */
    public long[] row(Target target) {
        int number = target.number();
        if (target.side() == Side.VIDEOS)
            return Arrays.copyOfRange(videos, number * VIDEO_WIDTH, (number + 1) * VIDEO_WIDTH);
        int slot = slotOfViewer[number];
        long[] row = Arrays.copyOfRange(viewers, slot * VIEWER_WIDTH, (slot + 1) * VIEWER_WIDTH);
        if (inSlice(slot)) row[MODEL.ordinal()] = digest(slot);
        return row;
    }

    boolean keeps(int viewer) {
        return slotOfViewer[viewer] != NO_SLOT;
    }

    boolean hasVector(int viewer) {
        return inSlice(slotOfViewer[viewer]);
    }

    private boolean inSlice(int slot) {
        return slot >= sliceFrom && slot < sliceTo;
    }

    private long digest(int slot) {
        return Column.digest(vectors, vectorAt(slot), modelSize);
    }

    private int vectorAt(int slot) {
        return (slot - sliceFrom) * modelSize;
    }
}
