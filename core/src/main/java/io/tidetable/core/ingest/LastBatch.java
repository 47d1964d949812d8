package io.tidetable.core.ingest;

import io.tidetable.core.spi.Caller;

/**
 * The last live batch that a stream has brought to this node.
 *
 * @param pushedBack whether it was refused for now, or has filled its sender's window. More events may then wait at the sender.
 * @param passedOn whether the stream's recent batches have all come from other members' HTTP ports
 */
record LastBatch(Caller caller, long nanos, boolean pushedBack, boolean passedOn) {}
