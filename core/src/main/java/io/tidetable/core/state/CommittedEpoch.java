package io.tidetable.core.state;

/** A committed epoch and its batch time. */
public record CommittedEpoch(long epoch, long timeMillis) {}
