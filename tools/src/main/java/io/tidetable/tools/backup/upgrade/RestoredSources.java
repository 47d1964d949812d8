package io.tidetable.tools.backup.upgrade;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.SourceKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Matches a backup's sources with those of the cluster that restores it. Backups of format 1 lack the sources
 * that their job had dropped, and without those a retry source may get another name.
 */
public final class RestoredSources {
    /** No source has it, so a letter that would be misread is kept, and never sent. */
    public static final String SET_ASIDE_PREFIX = "backup:";

    private final Map<String, Catalog.Source> byRole;
    private final Map<String, String> takerOfLetters = new HashMap<>();

    public RestoredSources(List<Catalog.Source> backedUp, Catalog catalog) {
        byRole = catalog.sources().stream()
                .filter(Catalog.Source::live)
                .collect(Collectors.toMap(source -> Catalog.role(source.name()), source -> source));
        for (Catalog.Source old : backedUp) {
            Catalog.Source now = byRole.get(Catalog.role(old.name()));
            if (now != null && packAlike(old.fields(), now.fields())) takerOfLetters.put(old.name(), now.name());
            else if (isKept(old, catalog)) takerOfLetters.put(old.name(), old.name());
        }
    }

    /**
     * Whether the cluster still knows how that source's records are packed. The job need not read it: a resend then finds
     * the stage's present source, as for a look-up in event time, whose source an earlier release named otherwise.
     */
    private static boolean isKept(Catalog.Source old, Catalog catalog) {
        int own = catalog.sourceIndex(old.name());
        return own >= 0
                && (!old.live()
                        || packAlike(old.fields(), catalog.sources().get(own).fields()));
    }

    public String name(String role) {
        Catalog.Source source = byRole.get(role);
        return source == null ? role : source.name();
    }

    /** Gives an exported dead letter the source that takes its record here. */
    public byte[] redirect(byte[] letter, int from, int to) {
        var line = JsonMapper.shared().readTree(letter, from, to - from);
        if (line.get("row") instanceof ObjectNode row) {
            String source = row.path("source").asString("");
            boolean stays = source.isEmpty()
                    || source.startsWith(SET_ASIDE_PREFIX)
                    || SourceKind.of(source) instanceof SourceKind.Undecoded;
            row.put("source", takerOfLetters.getOrDefault(source, stays ? source : SET_ASIDE_PREFIX + source));
        }
        return JsonMapper.shared().writeValueAsBytes(line);
    }

    private static boolean packAlike(List<Catalog.Field> old, List<Catalog.Field> now) {
        return old.size() <= now.size() && layout(old).equals(layout(now.subList(0, old.size())));
    }

    private static List<List<Object>> layout(List<Catalog.Field> fields) {
        return fields.stream()
                .map(field -> List.<Object>of(field.name(), field.type(), field.choices()))
                .toList();
    }
}
