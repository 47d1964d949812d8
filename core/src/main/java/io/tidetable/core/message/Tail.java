package io.tidetable.core.message;

import java.util.List;

/** The part of one term's log segment that no committed epoch is known to hold, and the position after it. */
public record Tail(int partition, long term, long end, List<LogEntry> entries) {}
