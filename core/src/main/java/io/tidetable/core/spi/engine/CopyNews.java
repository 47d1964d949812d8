package io.tidetable.core.spi.engine;

import java.util.List;
import java.util.Map;

/**
 * What an epoch must know of the copies that are being loaded.
 *
 * @param newFields by table number, the positions of the fields that the copy is getting for the first time. Filling those is no change.
 * @param updatesAreEarly whether the epoch's updates were saved before a deploy, whose job lacks a copy so far
 */
public record CopyNews(Map<Integer, List<Integer>> newFields, boolean updatesAreEarly) {
    public static final CopyNews NONE = new CopyNews(Map.of(), false);
}
