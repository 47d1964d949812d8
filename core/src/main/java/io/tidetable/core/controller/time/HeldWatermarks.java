package io.tidetable.core.controller.time;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.WatermarkPosition;
import io.tidetable.wire.view.JobView;
import io.tidetable.wire.view.Problem;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the watermarks that keep other senders' records waiting, for the status. To wait is right, since going on could make events
 * late. But the tables stand still meanwhile, and only an operator can end that. Nothing here moves a watermark.
 */
public final class HeldWatermarks {
    /** A hold makes the status unhealthy once it has lasted this long. deploy/alerts.yml has the same figure. */
    private static final long TOLERATED_MILLIS = Duration.ofMinutes(1).toMillis();

    /** A partition's right records may come in batches. Its clocks are taken to agree again after this long without a jump. */
    private static final long CALM_MILLIS = Duration.ofMinutes(15).toMillis();

    /** A watermark has blocked a table since that batch time, when it stood at {@code watermark}. */
    private record Standstill(EpochRun.Blocked blocked, long sinceMillis, long watermark) {}

    /** A partition has jumped and returned again and again between those batch times, the last time to {@code jump}. */
    private record Dispute(long sinceMillis, long lastMillis, long jump) {}

    private final ClusterState state;
    private final Map<Integer, WatermarkPosition> clocks = new TreeMap<>();
    private final Map<EpochRun.StreamHash, Dispute> disputes = new LinkedHashMap<>();

    /** By the number of the source that is waited for. */
    private Map<Integer, Standstill> standstills = Map.of();

    private long nowMillis;

    public HeldWatermarks(ClusterState state) {
        this.state = state;
    }

    /** @param reports those of all owners */
    public void committed(List<EpochRun.Timers> reports, long timeMillis) {
        nowMillis = timeMillis;
        clocks.clear();
        for (EpochRun.Timers report : reports) report.clocks().forEach(clock -> clocks.put(clock.source(), clock));
        Map<Integer, Standstill> next = new TreeMap<>();
        for (EpochRun.Timers report : reports) {
            report.delays().blocked().forEach(blocked -> next.putIfAbsent(blocked.slowest(), standstillOf(blocked)));
            report.delays().contested().forEach(this::note);
        }
        standstills = next;
        disputes.entrySet().removeIf(each -> isSettled(each.getKey().source(), each.getValue()));
    }

    /** A tick has needed no epoch, so the job has no watermark. */
    public void idled() {
        committed(List.of(), nowMillis);
    }

    /** A source that trails another by a steady delay blocks it all the time, but its watermark keeps pace with the clock. */
    private Standstill standstillOf(EpochRun.Blocked blocked) {
        long watermark = watermarkOf(blocked.slowest());
        Standstill known = standstills.get(blocked.slowest());
        return known == null || watermark - known.watermark > (nowMillis - known.sinceMillis) / 2
                ? new Standstill(blocked, nowMillis, watermark)
                : new Standstill(blocked, known.sinceMillis, known.watermark);
    }

    /** One jump is reported in many epochs, and counts once. So a single wrong date is no dispute that lasts. */
    private void note(EpochRun.ContestedJump jump) {
        Dispute known = disputes.get(jump.stream());
        if (known == null || known.jump != jump.millis())
            disputes.put(
                    jump.stream(),
                    new Dispute(known == null ? nowMillis : known.sinceMillis, nowMillis, jump.millis()));
    }

    private boolean isSettled(int source, Dispute dispute) {
        WatermarkPosition clock = clocks.get(source);
        return clock == null
                || clock.millis() + clock.latenessMillis() >= dispute.jump
                || nowMillis - dispute.lastMillis > CALM_MILLIS;
    }

    private long watermarkOf(int source) {
        WatermarkPosition clock = clocks.get(source);
        return clock == null ? 0 : clock.millis();
    }

    public List<JobView.Watermark> view() {
        return clocks.values().stream()
                .map(clock -> new JobView.Watermark(nameOf(clock.source()), clock.millis(), heldMillis(clock.source())))
                .toList();
    }

    private long heldMillis(int source) {
        Standstill standstill = standstills.get(source);
        return disputes.entrySet().stream()
                .filter(each -> each.getKey().source() == source)
                .mapToLong(each -> each.getValue().lastMillis - each.getValue().sinceMillis)
                .reduce(standstill == null ? 0 : nowMillis - standstill.sinceMillis, Math::max);
    }

    public List<Problem> problems() {
        return Stream.concat(
                        standstills.values().stream()
                                .filter(standstill -> nowMillis - standstill.sinceMillis >= TOLERATED_MILLIS)
                                .map(standstill -> describe(standstill.blocked)),
                        disputes.entrySet().stream()
                                .filter(each ->
                                        each.getValue().lastMillis - each.getValue().sinceMillis >= TOLERATED_MILLIS)
                                .map(each -> describe(each.getKey(), each.getValue())))
                .map(Problem.Code.TIMERS::fault)
                .toList();
    }

    private String describe(EpochRun.Blocked blocked) {
        long watermark = watermarkOf(blocked.slowest());
        return ("table '%s' stands still, because the records of source '%s' wait for source '%s', %s. Send that source an event"
                        + " with the present time now and then, even one that the job filters out")
                .formatted(
                        state.job().catalog().tables().get(blocked.table()).name(),
                        nameOf(blocked.ahead()),
                        nameOf(blocked.slowest()),
                        watermark <= 0
                                ? "which has no watermark yet"
                                : "whose watermark is at " + Instant.ofEpochMilli(watermark));
    }

    private String describe(EpochRun.StreamHash stream, Dispute dispute) {
        List<String> names = new ArrayList<>();
        state.streams().forEach(position -> {
            if (EpochRun.StreamHash.of(
                            position.stream().source(), position.stream().name())
                    .equals(stream)) names.add(position.stream().name());
        });
        return ("the senders of source '%s' disagree about the time in the stream %s. The watermark follows the slowest, and is at %s,"
                        + " so the records from around %s wait. Mend or stop the sender whose clock is wrong")
                .formatted(
                        nameOf(stream.source()),
                        names,
                        Instant.ofEpochMilli(watermarkOf(stream.source())),
                        Instant.ofEpochMilli(dispute.jump));
    }

    private String nameOf(int source) {
        return state.job().catalog().sources().get(source).name();
    }
}
