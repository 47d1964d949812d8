import io.tidetable.client.*;
import java.io.IOException;
import java.util.*;
import tools.jackson.databind.JsonNode;

/** Reads of chosen fields, pipelines of reads and of one row's updates, queries, and sums that may not fit. */
class Batches extends Load {
    final String account;
    final Redis pool;
    final Http http;
    final Tidetable client;

    Batches(String account, Tidetable client) throws IOException {
        this.account = account;
        this.client = client;
        pool = new Redis(account, false);
        http = new Http("batches", account, 0);
    }

    static List<String> someFields() {
        List<String> all = new ArrayList<>(List.of(F));
        Collections.shuffle(all);
        return List.copyOf(all.subList(0, 1 + rnd(6)));
    }

    static List<String> someCells() {
        List<String> keys = new ArrayList<>();
        for (int n = 1 + rnd(rnd(6) == 0 ? 60 : 6); n > 0; n--) keys.add("cells:c" + (generation() - rnd(2)) + "-" + rnd(CELLS + 1));
        return keys;
    }

    static String name(String key) { return key.split(":")[1]; }
    static List<Long> numbers(List<?> texts) { return texts.get(0) == null ? null : texts.stream().map(t -> Long.parseLong((String) t)).toList(); }

    Map<String, Object> redisRead(int node, List<String> keys) {
        return rec("k", "r", "p", "redis", "acct", account, "pool", side + account + false, "node", node, "keys", keys);
    }

    void read() {
        switch (rnd(12)) {
            case 0, 1, 2, 3, 4, 5 -> pipelinedReads();
            case 6, 7 -> httpFields();
            case 8, 9 -> javaFields();
            default -> query();
        }
    }

    void pipelinedReads() {
        int node = pool.node();
        String pipe = side + ids.incrementAndGet();
        List<List<?>> commands = new ArrayList<>();
        List<Map<String, Object>> calls = new ArrayList<>();
        for (int n = 1 + rnd(16); n > 0; n--) {
            int pick = rnd(4);
            List<String> fields = someFields(), keys = pick == 0 ? someCells() : List.of("cells:" + (rnd(2) == 0 ? "c" + generation() + "-0" : cell()));
            List<Object> words = new ArrayList<>(switch (pick) {
                case 0 -> List.of("TT.MGET", "cells", "FIELDS", fields.size());
                case 1 -> List.of("HGETALL", keys.get(0));
                default -> List.of("HMGET", keys.get(0), "_epoch", "_stale");
            });
            if (pick != 1) words.addAll(fields);
            if (pick == 0) { words.add("KEYS"); keys.forEach(k -> words.add(name(k))); }
            commands.add(words);
            calls.add(put(redisRead(node, keys), "fields", pick == 1 ? null : fields, "pipe", pipe, "turn", calls.size()));
        }
        try {
            List<Object> replies = pool.call(node, commands);
            for (int i = 0; i < replies.size(); i++) {
                var r = calls.get(i);
                Object command = commands.get(i).get(0);
                if (!(replies.get(i) instanceof List<?> l)) pool.got(r, replies.get(i), false);
                else if (command.equals("HGETALL")) pool.got(r, List.of(l), false);
                else if (command.equals("HMGET"))
                    log(r, "res", "ok", "epoch", Long.parseLong((String) l.get(0)), "stale", l.get(1).equals("true"), "rows", Collections.singletonList(numbers(l.subList(2, l.size()))));
                else {
                    List<?> flat = (List<?>) l.get(2);
                    List<List<Long>> rows = new ArrayList<>();
                    for (int at = 0, width = ((List<?>) r.get("fields")).size(); at < flat.size(); at += width) rows.add(numbers(flat.subList(at, at + width)));
                    log(r, "res", "ok", "epoch", l.get(0), "stale", l.get(1).equals(1L), "rows", rows);
                }
            }
        } catch (IOException e) { log(calls.get(0), "res", "refused", "err", e.toString()); }
    }

    void query() {
        int node = pool.node();
        var r = rec("k", "q", "p", "redis", "acct", account, "pool", side + account + false, "node", node);
        try {
            Object a = pool.call(node, List.of(List.of("TT.QUERY", "cells", "ORDER", "-last", "LIMIT", 4))).get(0);
            if (!(a instanceof List<?> l)) { pool.got(r, a, true); return; }
            List<?> found = (List<?>) l.get(2);
            put(r, "k", "r", "query", true, "keys", found.stream().map(e -> "cells:" + ((String) ((List<?>) e).get(0)).replace("cells:", "")).toList());
            gotRows(r, (Long) l.get(0), l.get(1).equals(1L), found.stream().map(e -> values((List<?>) ((List<?>) e).get(1))).toList());
        } catch (IOException e) { log(r, "res", "refused", "err", e.toString()); }
    }

    void httpFields() {
        List<String> keys = someCells(), fields = someFields();
        int node = http.node();
        http.token = null;
        var r = rec("k", "r", "p", "http", "node", node, "keys", keys, "fields", fields);
        try {
            JsonNode a = keys.size() == 1 ? http.call(node, "/v1/tables/cells/rows/" + name(keys.get(0)) + "?fields=" + String.join(",", fields), null, "")
                    : http.call(node, "/v1/read", JSON.writeValueAsString(Map.of("keys", keys.stream().map(k -> Map.of("table", "cells", "key", name(k), "fields", fields)).toList())), "");
            if (!a.has("epoch")) { log(r, "res", http.status == 503 ? "refused" : "odd", "err", http.status + " " + a); return; }
            List<List<Long>> rows = new ArrayList<>();
            for (JsonNode row : keys.size() == 1 ? List.of(a.path("row")) : a.get("rows")) rows.add(row.isObject() ? fields.stream().map(f -> row.get(f).asLong()).toList() : null);
            log(r, "res", "ok", "epoch", a.get("epoch").asLong(), "stale", a.get("stale").asBoolean(), "rows", rows);
        } catch (IOException e) { log(r, "res", "refused", "err", e.toString()); }
    }

    void javaFields() {
        List<String> keys = someCells(), fields = someFields();
        var r = rec("k", "r", "p", "java", "acct", side, "keys", keys, "fields", fields);
        try {
            MultiReadResult a = client.session().seeingUpdatesOf(side).withTimeout(java.time.Duration.ofSeconds(2)).getAll(keys.stream().map(Load::rowKey).toList(), fields);
            log(r, "res", "ok", "epoch", a.epoch(), "stale", a.stale(), "rows", a.rows().stream().map(row -> row == null ? null : fields.stream().map(row::getLong).toList()).toList());
        } catch (RefusedException e) { log(r, "res", "refused", "err", e.reason() + " " + e.getMessage()); }
    }

    /** Updates of one row in one write, with repeats, conditions and reads among them. */
    void pipelinedUpdates() {
        if (resting()) return;
        int node = pool.node();
        String pipe = side + ids.incrementAndGet(), cell = "p" + now() / 1_000_000_000L + "-" + rnd(3), key = "cells:" + cell;
        List<Up> ups = new ArrayList<>();
        List<List<?>> commands = new ArrayList<>();
        List<Map<String, Object>> calls = new ArrayList<>();
        for (int n = 2 + rnd(10), slot; n > 0 && (slot = slot("u", cell)) >= 0; n--) {
            boolean repeat = !ups.isEmpty() && rnd(8) == 0;
            Up u = repeat ? ups.get(rnd(ups.size())) : new Up(key, rnd(12) == 0 ? "cas" : "add", nextId(), slot, casSeen.getOrDefault(key, 0L));
            ups.add(u);
            commands.add(u.words());
            calls.add(put(u.rec("redis", null, node), "pipe", repeat ? null : pipe, "turn", calls.size()));
            if (rnd(16) > 0) continue;
            commands.add(List.of("TT.GET", key));
            calls.add(put(redisRead(node, List.of(key)), "pipe", pipe, "turn", calls.size()));
        }
        if (commands.isEmpty()) return;
        try {
            List<Object> replies = pool.call(node, commands);
            for (int i = 0; i < replies.size(); i++)
                if (calls.get(i).get("k").equals("u")) Redis.answered(calls.get(i), replies.get(i)); else pool.got(calls.get(i), replies.get(i), true);
        } catch (IOException e) { for (var r : calls) if (r.get("k").equals("u")) log(r, "res", Http.lost(e), "err", e.toString()); }
    }

    /** Adds that bring a field from small values to the edge of 64 bits. Each also marks a slot, which shows whether it was applied. */
    void sums() {
        if (resting()) return;
        int node = pool.node();
        String key = "regs:o" + generation() + "-" + rnd(3);
        List<List<?>> commands = new ArrayList<>();
        List<Map<String, Object>> calls = new ArrayList<>();
        for (int n = 1 + rnd(6), slot; n > 0 && (slot = slot("s", key)) >= 0; n--) {
            long amount = (rnd(5) == 0 ? -1L : 1L) << (rnd(3) == 0 ? rnd(63) : 59 + rnd(4));
            commands.add(List.of("TT.UPDATE", key, "k" + nextId(), "ADD", F[slot / 31], 1L << 2 * (slot % 31), "ADD", "cas", amount));
            calls.add(rec("k", "s", "p", "redis", "node", node, "key", key, "slot", slot, "amount", amount));
        }
        if (commands.isEmpty()) return;
        try {
            List<Object> replies = pool.call(node, commands);
            for (int i = 0; i < replies.size(); i++) Redis.answered(calls.get(i), replies.get(i));
        } catch (IOException e) { for (var r : calls) log(r, "res", Http.lost(e), "err", e.toString()); }
    }
}
