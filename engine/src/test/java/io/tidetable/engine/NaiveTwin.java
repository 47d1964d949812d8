package io.tidetable.engine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What {@link ScriptedJob} does, on plain maps that are copied for each epoch. */
final class NaiveTwin {
    record Event(String key, ScriptedJob.Action action, long number, String text, String next, boolean fails) {}

    private static final List<Object> BLANK = List.of("", 0L, "", List.of(0f, 0f, 0f));

    final Map<String, List<Object>> items = new HashMap<>();
    final Map<String, List<Object>> ordered = new HashMap<>();
    final Map<String, List<Object>> combined = new HashMap<>();
    int deadLetters;

    private final Map<String, Long> written = new HashMap<>();
    private final long timeMillis;

    NaiveTwin() {
        timeMillis = 0;
    }

    NaiveTwin(NaiveTwin parent, long timeMillis) {
        this.timeMillis = timeMillis;
        items.putAll(parent.items);
        ordered.putAll(parent.ordered);
        combined.putAll(parent.combined);
        written.putAll(parent.written);
        deadLetters = parent.deadLetters;
    }

    /** Call after the epoch's updates, which meet the parent's rows. */
    void expire(long expiryMillis) {
        if (expiryMillis > 0) items.keySet().removeIf(key -> written.get(key) + expiryMillis <= timeMillis);
    }

    void set(String key, int field, Object value) {
        List<Object> row = new ArrayList<>(items.getOrDefault(key, BLANK));
        row.set(field, value);
        items.put(key, row);
        written.put(key, timeMillis);
    }

    void run(List<Event> events) {
        List<Event> emitted = new ArrayList<>();
        for (Event event : events) {
            if (event.fails) deadLetters++;
            else act(event);
            if (!event.fails && items.containsKey(event.key)) emitted.add(event);
        }
        for (Event event : emitted)
            ordered.put(
                    event.next,
                    List.of((Long) ordered.getOrDefault(event.next, List.of(0L)).getFirst() * 31 + event.number));
        emitted.stream()
                .filter(event -> event.number % 2 == 0)
                .collect(Collectors.groupingBy(Event::next))
                .forEach((key, group) -> {
                    List<Object> row = combined.getOrDefault(key, List.of(0L, 0L));
                    String longest = group.stream()
                            .map(Event::text)
                            .max(Comparator.comparingInt(String::length))
                            .orElseThrow();
                    combined.put(
                            key,
                            List.of(
                                    (Long) row.get(0)
                                            + group.stream()
                                                    .mapToLong(Event::number)
                                                    .sum(),
                                    (Long) row.get(1) + 1,
                                    longest));
                });
    }

    private void act(Event event) {
        List<Object> row = items.getOrDefault(event.key, BLANK);
        int n = (int) event.number;
        switch (event.action) {
            case ADD -> set(event.key, 1, (Long) row.get(1) * 31 + n);
            case TEXT -> set(event.key, 0, event.text);
            case BYTE -> {
                StringBuilder blob = new StringBuilder((String) row.get(2));
                blob.setLength(Math.max(blob.length(), n + 1));
                blob.setCharAt(n, (char) ((blob.charAt(n) + ((String) row.get(0)).length() + 1) & 0xff));
                set(event.key, 2, blob.toString());
            }
            case FLOAT -> {
                List<Object> vector = new ArrayList<>((List<?>) row.get(3));
                vector.set(n % 3, (Float) vector.get(n % 3) + n);
                set(event.key, 3, vector);
            }
            case DELETE -> items.remove(event.key);
            case RENEW -> {
                items.remove(event.key);
                set(event.key, 0, event.text);
            }
            case LOOK -> {}
        }
    }
}
