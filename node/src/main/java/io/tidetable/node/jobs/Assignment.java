package io.tidetable.node.jobs;

import io.tidetable.core.config.NodeConfig;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.jobs.NamedJob;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;

/**
 * What a node tells a child when it starts it. It goes through standard input, since settings and parameters may be secrets.
 *
 * @param nodeSettings the node's, by name
 * @param seeds base addresses of the job's own processes
 * @param first the version to found the job with. It means nothing once the job has started.
 * @param holdMillis for how long not to load the version that was running when the last process crashed
 * @param format the active one of the job main
 */
public record Assignment(
        NamedJob job,
        Map<String, List<String>> nodeSettings,
        List<String> seeds,
        int workers,
        int intervalMillis,
        JobSpec first,
        long holdMillis,
        Format format) {
    static final Framed<Assignment> FORM = new Framed<>(Codec.of(Assignment.class, Format.CURRENT));

    public static Assignment read(InputStream fromNode) throws IOException {
        return FORM.read(fromNode);
    }

    public NodeConfig.Founding founding() {
        return new NodeConfig.Founding(job.resources().partitions(), intervalMillis, first, format);
    }
}
