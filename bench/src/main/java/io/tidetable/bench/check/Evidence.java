package io.tidetable.bench.check;

import io.tidetable.bench.load.Target;
import io.tidetable.wire.Reply;
import java.util.List;

/**
 * What one share's clients got, in the form that the check needs. What they sent follows from the plan.
 *
 * @param stamps for each of the share's updates its stamp, {@link #REFUSED} or {@link #UNKNOWN}
 * @param brokenPromises what clients saw at once: an epoch going backward, or an update that a later read lacked
 */
public record Evidence(
        int share,
        List<StreamLog> streams,
        long[] stamps,
        long[] positions,
        List<Sample> samples,
        Findings.Summary brokenPromises) {
    /** Refused or never sent, so it must have no effect. */
    public static final long REFUSED = 0;

    /** Sent, with no answer even after retries. */
    public static final long UNKNOWN = -1;

    /** @param marks which epoch took which offsets, in order */
    public record StreamLog(int stream, String name, long sent, List<Reply.Mark> marks) {}

    /** @param columns the row's {@link Column}s; empty if there was no row */
    public record Sample(Target target, long epoch, long[] columns) {}

    /** What the checker of that portion needs: all that was written, and the reads of its own rows. */
    public Evidence about(Portion portion) {
        return new Evidence(
                share,
                streams,
                stamps,
                positions,
                samples.stream().filter(sample -> portion.has(sample.target)).toList(),
                portion.share() == share ? brokenPromises : new Findings().summary());
    }
}
