package io.tidetable.api;

import java.time.Duration;

/**
 * A clock that a source's events move on. It stands at the newest time that the slowest of the source's streams has
 * given, less the allowed lateness. It never goes back, and never passes batch time.
 *
 * <p><b>Backlogs.</b> The clock waits for a stream that is known to have a backlog: its Kafka partition has unread
 * records, an open transaction or a silent broker; its events wait at a node or in a Java producer; its Java producer
 * is connected but has not answered, for two minutes at most; {@code ingest} is sending it; or its bulk producer is
 * open. Silence counts only while the cluster runs. After a restore or an outage of over ten seconds, it counts only
 * once some stream has sent an event. The clock tracks up to 30,000 streams one by one. With more it may trail by the
 * wait for a silent stream, and may stand still while any has a backlog.
 *
 * <p><b>Wrong dates.</b> An event that the clock ignores still waits for its time. A wrong date that it does not ignore
 * counts as true, and makes its stream seem ahead. An event's neighbours are the events of its stream that a node reads
 * together, within one epoch. A jump is a step forward of over 14 minutes, and over the lateness.
 *
 * <p>An event from the future is ignored if it has neighbours that are not from the future, and otherwise counts as the
 * present. A Kafka event that is ahead by no more than the lateness always counts as the present.
 *
 * <p>Events that run ahead, after which their stream returns to older times, are ignored if they made a jump. They are
 * also ignored if they are few, and their step is longer than both the lateness and the time that their neighbours
 * cover. For a backlog or a Kafka partition, the clock waits up to ten seconds to see whether the stream returns. A
 * partition's jump is measured from its own time, and each jump has its own wait. A return may itself be one record
 * from a slow clock. So if most of the partition's records lie beyond the jump in three waits in a row, the clock takes
 * the jump for real.
 *
 * <p>If one stream jumps ahead of all others, and not to the present, the clock keeps waiting for the others, even
 * silent ones. It goes on once that stream has advanced by more than the lateness from there, a second stream has got
 * there, or the others have finished.
 *
 * <p>A Kafka event that is dated more than the lateness after its record's timestamp is ignored. If a partition gives
 * hardly any other dates, their timestamps count in their place, once those have reached the first such date or have
 * gone on for 14 minutes. Until then the clock waits for the partition, unless its dates lie over 14 minutes ahead of all
 * others. That wait starts anew after a deploy, or when another node takes the partition. If producers
 * set the timestamps too early, the clock trails by as much. A timestamp before 2016 counts as none.
 *
 * <p><b>Leaps.</b> A batch is refused if it ends in a minority of events that are over a day newer than the rest,
 * unless it comes from a bulk producer, or the leap lies within the lateness or leads into the future. {@code ingest}
 * checks only the end of its file. A batch of one event is compared with its stream's newest time plus the stream's
 * silence, so a device that sends one event a week makes no leap.
 */
public interface EventTime {
    /**
     * For how long a silent stream holds the clock back, and how long the clock waits for other streams when input starts.
     * Unless this is called, it waits a minute for a silent stream, and ten seconds at the start and for a Kafka partition that
     * has been read to its end. It never waits for a stream that has finished. With a single stream this can be zero.
     *
     * <p>Zero also ends the waits after a jump.
     */
    EventTime waitForStreams(Duration patience);

    /**
     * Lets the clock go on once the source has had no event and no backlog for that long. It then stands where it would if event time
     * had passed as batch time has since the last event. So windows fall and timers fire, but an older event that still comes is late.
     *
     * <p>After an outage or a restore, the wait starts anew. A source that has never had an event has no time to go on
     * from.
     */
    default EventTime advanceWhenIdle(Duration silence) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks advanceWhenIdle");
    }
}
