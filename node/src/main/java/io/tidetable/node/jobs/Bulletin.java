package io.tidetable.node.jobs;

import io.tidetable.core.spi.input.Sources;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.jobs.JobDirectory;
import java.time.Duration;
import java.util.List;

/**
 * What a node tells each child once a {@link #PERIOD}.
 *
 * @param drained whether an operator has drained or retired this node
 * @param retired the nodes that are gone for good
 * @param posted the child's events that wait at the node's HTTP port
 * @param founders how many nodes a new job can start on
 * @param format the active one of the job main
 */
record Bulletin(
        JobDirectory directory,
        boolean drained,
        List<String> retired,
        List<Sources.Posted> posted,
        int founders,
        Format format) {
    static final Framed<Bulletin> FORM = new Framed<>(Codec.of(Bulletin.class, Format.CURRENT));
    static final Duration PERIOD = Duration.ofMillis(100);
}
