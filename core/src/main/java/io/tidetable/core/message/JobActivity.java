package io.tidetable.core.message;

import io.tidetable.core.spi.engine.StageWork;
import io.tidetable.core.spi.meter.ReadTimes;
import io.tidetable.wire.view.TopicProgress;
import java.util.List;

/** What a member has done for the job since its last heartbeat, and where its share of each topic stands. */
public record JobActivity(List<StageWork> stages, List<ReadTimes.Bucket> reads, List<TopicProgress> topics) {
    public static final JobActivity NONE = new JobActivity(List.of(), List.of(), List.of());
}
