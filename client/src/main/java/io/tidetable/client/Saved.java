package io.tidetable.client;

/** An update is on three disks. It takes effect in the first committed epoch at or after the stamp, in order of position. */
public record Saved(long stamp, long position) {}
