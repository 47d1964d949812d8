package io.tidetable.wire.names;

import io.tidetable.wire.TimerDates;
import java.util.List;

/**
 * A source's clock that a table in event time waits for.
 *
 * @param earlier the sources whose clocks the table had gone by when a deploy added this one. None if it has had this one from the start.
 * @param sinceMillis the batch time of the last epoch before that deploy, or {@link TimerDates#UNDATED}
 * @param feeders the earlier tables in event time that wait for this clock too, and whose records can lead to the table
 */
public record AwaitedClock(String source, List<String> earlier, long sinceMillis, List<String> feeders) {
    public AwaitedClock dated(long timeMillis) {
        return sinceMillis == TimerDates.UNDATED ? new AwaitedClock(source, earlier, timeMillis, feeders) : this;
    }

    public AwaitedClock through(List<String> tables) {
        return new AwaitedClock(source, earlier, sinceMillis, tables);
    }
}
