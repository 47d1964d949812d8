package io.tidetable.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows at one epoch, in the order asked for, null where there is none. The flags are as in {@link ReadResult}. */
public record MultiReadResult(long epoch, boolean stale, boolean overlaid, List<@Nullable Row> rows) {}
