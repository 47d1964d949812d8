package io.tidetable.core.spi.engine;

import java.util.List;

/**
 * What the controller tells an epoch about time, beyond its batch time.
 *
 * @param behind the streams that have a backlog, and so hold their watermark even while they give nothing
 * @param finished the streams whose senders have said that nothing follows, so that the watermark need not wait for them
 * @param afterStop whether the cluster has stood still for a time that batch time may not show
 * @param timersMillis the job's timers on batch time fire no further than this, even if batch time is later
 */
public record TimeNews(
        List<EpochRun.StreamHash> behind, List<EpochRun.StreamHash> finished, boolean afterStop, long timersMillis) {
    public static final TimeNews NONE = new TimeNews(List.of(), List.of(), false, Long.MAX_VALUE);
}
