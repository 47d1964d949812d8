package io.tidetable.core.metadata.decision;

/** A committed epoch and its batch time. */
public record CommittedEpoch(long epoch, long timeMillis) {}
