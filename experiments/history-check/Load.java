import io.tidetable.client.*;
import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import javax.net.ssl.*;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One client machine: Load DIR PORT NODES a|b|final. Each byte of its standard input says that a fault has begun. It runs until that input ends, and records every call in DIR/SIDE.jsonl. */
public class Load {
    static final String[] F = {"u0", "u1", "u2", "u3", "e0", "e1", "e2", "e3", "last", "cas"};
    static final boolean SPARSE = System.getenv("SPARSE") != null;
    static final int CELLS = SPARSE ? 4 : 16;
    static final JsonMapper JSON = new JsonMapper();
    static final Map<String, AtomicInteger> slots = new ConcurrentHashMap<>();
    static final Map<String, Long> casSeen = new ConcurrentHashMap<>();
    static final AtomicLong ids = new AtomicLong();
    static final List<Thread> threads = new ArrayList<>();
    static final long FIRST = generation();
    static String dir, side;
    static int port, nodes;
    static SSLContext tls;
    static Writer out;
    static volatile boolean running = true;

    interface Step { void run() throws Exception; }

    static long now() { return System.nanoTime(); }
    static long generation() { return now() / 6_000_000_000L; }
    static int rnd(int n) { return ThreadLocalRandom.current().nextInt(n); }
    static long nextId() { return ids.incrementAndGet() * 2 + (side.equals("a") ? 0 : 1); }
    static String ip(int node) { return "10.213.0." + node; }
    static String secret(String account) throws IOException { return Files.readString(Path.of(dir, account + ".credentials")).strip(); }
    /** With SPARSE set, writes come in short bursts, and the cluster is idle between them. */
    static boolean resting() { return SPARSE && now() / 1_000_000 % 2300 > 60; }
    static String cell() { return "c" + generation() + "-" + rnd(CELLS); }

    static Map<String, Object> rec(Object... pairs) { return put(new LinkedHashMap<>(Map.of("t0", now())), pairs); }
    static Map<String, Object> put(Map<String, Object> r, Object... pairs) {
        for (int i = 0; i < pairs.length; i += 2) r.put((String) pairs[i], pairs[i + 1]);
        return r;
    }
    static String log(Map<String, Object> r, Object... pairs) {
        String line = JSON.writeValueAsString(put(put(r, "t1", now()), pairs));
        synchronized (Load.class) {
            try { out.write(line + "\n"); } catch (IOException e) { throw new UncheckedIOException(e); }
        }
        return (String) r.get("res");
    }

    static void loop(int pauseMillis, Step step) {
        threads.add(Thread.ofPlatform().daemon().start(() -> {
            while (running) {
                try { step.run(); Thread.sleep(rnd(2 * pauseMillis + 1)); }
                catch (Throwable e) { e.printStackTrace(); log(rec("k", "oops"), "err", e.toString()); try { Thread.sleep(500); } catch (InterruptedException x) { return; } }
            }
        }));
    }

    /** A free slot of that cell for this side, or -1. */
    static int slot(String kind, String cell) {
        int n = slots.computeIfAbsent(kind + cell, k -> new AtomicInteger()).getAndIncrement();
        return n < 62 ? n + (side.equals("a") ? 0 : 62) : -1;
    }

    static List<String> keys(String own) {
        List<String> keys = new ArrayList<>();
        if (own != null && rnd(3) > 0) keys.add(own);
        for (int n = rnd(2) == 0 ? 1 : 2 + rnd(4); keys.size() < n; ) {
            long g = generation(), back = rnd(10) < 7 ? 0 : rnd(3) > 0 ? 1 : rnd((int) (g - FIRST) + 1);
            String c = "c" + (g - back) + "-" + rnd(CELLS);
            keys.add(switch (rnd(8)) { case 0 -> "mirror:m" + c; case 1 -> "regs:r" + rnd(8); default -> "cells:" + c; });
        }
        return keys;
    }
    static RowKey rowKey(String key) { return RowKey.of(key.split(":")[0], key.split(":")[1]); }

    /** kind: add (a slot), cas (a slot, if "cas" is as expected), set or del (a register). */
    record Up(String key, String kind, long id, int slot, long expect) {
        static Up next() {
            if (resting()) return null;
            long id = nextId();
            if (rnd(8) == 0) return new Up("regs:r" + rnd(8), rnd(3) == 0 ? "del" : "set", id, -1, 0);
            boolean cas = rnd(5) == 0;
            String c = cas ? "c" + generation() + "-" + rnd(3) : cell();
            int slot = Load.slot("u", c);
            return slot < 0 ? null : new Up("cells:" + c, cas ? "cas" : "add", id, slot, casSeen.getOrDefault("cells:" + c, 0L));
        }
        String field() { return F[slot / 31]; }
        long amount() { return 1L << 2 * (slot % 31); }
        Map<String, Object> rec(String proto, String sess, int node) {
            return Load.rec("k", "u", "p", proto, "acct", side, "sess", sess, "node", node, "key", key, "kind", kind, "id", id, "slot", slot, "expect", expect);
        }
        Update java() {
            Update u = Update.of(rowKey(key));
            if (kind.equals("del")) return u.delete();
            u = u.set("last", id);
            if (slot >= 0) u = u.add(field(), amount());
            return kind.equals("cas") ? u.onlyIf("cas", expect).set("cas", id) : u;
        }
        String json() {
            if (kind.equals("del")) return "{\"delete\":true}";
            boolean cas = kind.equals("cas");
            return "{" + (cas ? "\"if\":{\"cas\":" + expect + "}," : "") + "\"set\":{\"last\":" + id + (cas ? ",\"cas\":" + id : "") + "}"
                    + (slot >= 0 ? ",\"add\":{\"" + field() + "\":" + amount() + "}" : "") + "}";
        }
        List<Object> words() {
            List<Object> w = new ArrayList<>(List.of("TT.UPDATE", key, "k" + id));
            if (kind.equals("del")) { w.add("DELETE"); return w; }
            if (kind.equals("cas")) w.addAll(List.of("IF", "cas", expect, "SET", "cas", id));
            w.addAll(List.of("SET", "last", id));
            if (slot >= 0) w.addAll(List.of("ADD", field(), amount()));
            return w;
        }
    }

    /** Tries again after a doubt most of the time, and now and then after a clear answer. */
    static void tries(Up u, Callable<String> once) throws Exception {
        for (int n = 0; n < 40 && running; n++) {
            String res = once.call();
            if (res.equals("ok") && u.kind.equals("cas")) casSeen.put(u.key, u.id);
            if (res.equals("ok") || res.equals("unmet") ? rnd(8) > 0 : rnd(u.slot < 0 ? 40 : 4) == 0) return;
            if (!res.equals("ok")) Thread.sleep(30);
        }
    }

    static List<Long> values(JsonNode row) { return row == null || row.isNull() ? null : Arrays.stream(F).map(f -> row.get(f).asLong()).toList(); }
    static List<Long> values(Row row) { return row == null ? null : Arrays.stream(F).map(row::getLong).toList(); }
    static List<Long> values(List<?> hash) {
        if (hash == null || hash.isEmpty()) return null;
        return Arrays.stream(F).map(f -> Long.parseLong((String) hash.get(hash.indexOf(f) + 1))).toList();
    }
    static void gotRows(Map<String, Object> r, Long epoch, boolean stale, List<List<Long>> rows) {
        log(r, "res", "ok", "epoch", epoch, "stale", stale, "rows", rows);
        List<?> keys = (List<?>) r.get("keys");
        for (int i = 0; i < rows.size(); i++) if (rows.get(i) != null && rows.get(i).get(9) > 0) casSeen.put((String) keys.get(i), rows.get(i).get(9));
    }

    static class Wire {
        final Socket socket;
        final InputStream in;
        Wire(int node, int offset) throws IOException {
            Socket plain = new Socket();
            try {
                plain.connect(new InetSocketAddress(ip(node), port + offset), 700);
                plain.setTcpNoDelay(true);
                plain.setSoTimeout(2000);
                socket = tls.getSocketFactory().createSocket(plain, ip(node), port + offset, true);
                ((SSLSocket) socket).startHandshake();
            } catch (IOException e) { plain.close(); throw new ConnectException(e.toString()); }
            in = new BufferedInputStream(socket.getInputStream());
        }
        /** Callers mostly give up early, as real ones do. */
        void send(String text) throws IOException { socket.setSoTimeout(rnd(8) == 0 ? 14_000 : 2000); socket.getOutputStream().write(text.getBytes()); }
        String line() throws IOException {
            StringBuilder b = new StringBuilder();
            for (int c; (c = in.read()) != '\n'; ) if (c < 0) throw new EOFException(); else if (c != '\r') b.append((char) c);
            return b.toString();
        }
        void close() { try { socket.setSoTimeout(1); socket.close(); } catch (IOException e) { /* it is gone anyway */ } }
    }

    /** An HTTP caller. With `home` above 0 it stays on that node, and otherwise it goes to any, as through a load balancer. */
    static class Http {
        final Wire[] wires = new Wire[nodes + 1];
        final long[] shunned = new long[nodes + 1];
        final String name, auth;
        final int home;
        String token, sess, own;
        int status, renewed, nextOffset;
        Http(String name, String account, int home) throws IOException {
            this.name = sess = side + "-" + name; this.home = home;
            auth = Base64.getEncoder().encodeToString(secret(account).getBytes());
        }
        int node() {
            int n = home > 0 ? home : 1 + rnd(nodes);
            for (int i = 0; i < 5 && home == 0 && now() < shunned[n]; i++) n = 1 + rnd(nodes);
            return n;
        }
        JsonNode call(int node, String path, String body, String header) throws IOException {
            try {
                Wire w = wires[node] != null ? wires[node] : (wires[node] = new Wire(node, 1));
                w.send((body == null ? "GET " : "POST ") + path + " HTTP/1.1\r\nHost: " + ip(node) + "\r\nAuthorization: Basic " + auth + "\r\n" + header
                        + (token == null ? "" : "Tidetable-Session: " + token + "\r\n") + (body == null ? "\r\n" : "Content-Length: " + body.length() + "\r\n\r\n" + body));
                status = Integer.parseInt(w.line().split(" ")[1]);
                int length = 0;
                for (String h; !(h = w.line()).isEmpty(); ) {
                    String[] kv = h.split(": *", 2);
                    if (kv[0].equalsIgnoreCase("content-length")) length = Integer.parseInt(kv[1]);
                    if (kv[0].equalsIgnoreCase("tidetable-session")) token = kv[1];
                }
                byte[] bytes = w.in.readNBytes(length);
                if (bytes.length < length) throw new EOFException();
                return JSON.readTree(bytes);
            } catch (IOException e) {
                if (wires[node] != null) wires[node].close();
                wires[node] = null;
                shunned[node] = now() + 3_000_000_000L;
                if (home > 0) try { Thread.sleep(200); } catch (InterruptedException x) { throw e; }
                throw e;
            }
        }
        static String lost(IOException e) { return e instanceof ConnectException ? "refused" : "unknown"; }
        void step() throws Exception {
            if (rnd(40) == 0) { token = own = null; sess = name + "." + ++renewed; }
            if (rnd(3) > 0) { read(); return; }
            Up u = Up.next();
            if (u == null) return;
            own = u.key;
            tries(u, () -> {
                int node = node();
                var r = u.rec("http", sess, node);
                try {
                    JsonNode a = call(node, "/v1/tables/" + u.key.replace(":", "/rows/"), u.json(), "Idempotency-Key: k" + u.id + "\r\n");
                    if (status == 200) return log(r, "res", "ok", "stamp", a.get("stamp").asLong(), "pos", a.get("position").asLong());
                    if (status == 412 && a.has("epoch"))
                        gotRows(rec("k", "r", "p", "http", "t0", r.get("t0"), "sess", sess, "node", node, "keys", List.of(u.key)), a.get("epoch").asLong(), a.get("stale").asBoolean(), Collections.singletonList(values(a.get("row"))));
                    return log(r, "res", status == 412 ? "unmet" : status == 503 ? "refused" : status == 504 ? "unknown" : "odd", "err", status + " " + a.path("message"));
                } catch (IOException e) { return log(r, "res", lost(e), "err", e.toString()); }
            });
        }
        void read() {
            List<String> keys = keys(own);
            int node = node();
            var r = rec("k", "r", "p", "http", "sess", sess, "node", node, "keys", keys);
            try {
                JsonNode a = keys.size() == 1 ? call(node, "/v1/tables/" + keys.get(0).replace(":", "/rows/"), null, "")
                        : call(node, "/v1/read", JSON.writeValueAsString(Map.of("keys", keys.stream().map(k -> Map.of("table", k.split(":")[0], "key", k.split(":")[1])).toList())), "");
                if (!a.has("epoch")) { log(r, "res", status == 503 ? "refused" : "odd", "err", status + " " + a); return; }
                List<List<Long>> rows = new ArrayList<>();
                if (keys.size() == 1) rows.add(values(a.get("row"))); else for (JsonNode row : a.get("rows")) rows.add(values(row));
                gotRows(r, a.get("epoch").asLong(), a.get("stale").asBoolean(), rows);
            } catch (IOException e) { log(r, "res", "refused", "err", e.toString()); }
        }
        final List<Ev> sent = new ArrayList<>();
        String post(int from, List<Ev> events, String variant) {
            int node = node();
            var r = rec("k", "e", "p", "http", "sess", sess, "node", node, "stream", name, "off", from, "ev", Ev.list(events), "variant", variant);
            try {
                JsonNode a = call(node, "/v1/sources/ops/events?stream=" + name + "&offset=" + from, String.join("", events.stream().map(Ev::json).toList()), "");
                if (status == 422 && a.has("next_offset")) return log(r, "res", "uncompared", "next", nextOffset = a.get("next_offset").asInt());
                if (status == 200) return log(r, "res", "ok", "epoch", a.get("epoch").asLong(), "next", a.get("next_offset").asLong());
                return log(r, "res", status == 409 ? "conflict" : status == 503 ? "refused" : status == 504 ? "unknown" : "odd", "err", status + " " + a);
            } catch (IOException e) { return log(r, "res", lost(e), "err", e.toString()); }
        }
        /** New events; a resend cut anew; a resend with new events behind it; or other events at taken offsets. */
        void events() throws Exception {
            if (resting()) return;
            int pick = sent.size() < 20 ? 9 : rnd(10), from = pick > 2 ? sent.size() : sent.size() - 1 - rnd(rnd(4) == 0 ? sent.size() : 20);
            List<Ev> old = new ArrayList<>(sent.subList(from, pick == 2 ? sent.size() : Math.min(sent.size(), from + 1 + rnd(8))));
            if (pick == 0) post(from, old, "same");
            else if (pick == 1) {
                for (Ev other : Ev.some(1)) { old.set(rnd(old.size()), other); post(from, old, "differs:" + other.id()); }
            } else {
                List<Ev> fresh = Ev.some(1 + rnd(6));
                if (fresh.isEmpty()) return;
                if (old.size() > 30) { old.clear(); from = sent.size(); }
                old.addAll(fresh);
                sent.addAll(fresh);
                for (int n = 0; n < 2000 && running && from < sent.size(); n++) {
                    String res = post(from, sent.subList(from, sent.size()), "new");
                    if (res.equals("ok")) break;
                    if (res.equals("uncompared")) from = nextOffset;
                    Thread.sleep(100);
                }
                own = "cells:" + fresh.get(0).cell;
                read();
            }
        }
        void list() throws InterruptedException {
            int pause = rnd(2) * rnd(4000);
            var r = rec("k", "l", "p", "http", "table", "cells");
            List<String> keys = new ArrayList<>();
            List<List<Long>> rows = new ArrayList<>();
            Set<Long> epochs = new TreeSet<>();
            try {
                for (String cursor = ""; cursor != null; ) {
                    if (!cursor.isEmpty() && running) Thread.sleep(pause);
                    JsonNode a = call(node(), "/v1/tables/cells/rows?limit=" + (30 + 4 * (generation() - FIRST)) + cursor, null, "");
                    if (status != 200) { log(r, "res", status == 503 || status == 410 ? "refused" : "odd", "err", status + " " + a); return; }
                    epochs.add(a.get("epoch").asLong());
                    for (JsonNode e : a.get("rows")) { keys.add("cells:" + e.get("key").asString()); rows.add(values(e.get("row"))); }
                    cursor = a.get("cursor").isNull() ? null : "&cursor=" + a.get("cursor").asString();
                }
                log(r, "res", "ok", "epochs", epochs, "keys", keys, "rows", rows);
            } catch (IOException e) { log(r, "res", "refused", "err", e.toString()); }
        }
    }

    record Ev(String cell, int slot) {
        static List<Ev> some(int n) {
            List<Ev> all = new ArrayList<>();
            if (resting() || SPARSE && now() / 2_300_000_000L % 3 > 0) return all;
            for (int i = 0; i < n; i++) { String c = Load.cell(); int s = Load.slot("e", c); if (s >= 0) all.add(new Ev(c, s)); }
            return all;
        }
        static List<String> list(List<Ev> events) { return events.stream().map(Ev::id).toList(); }
        String id() { return cell + "/" + slot; }
        String json() { return "{\"cell\":\"" + cell + "\",\"id\":\"" + id() + "\",\"slot\":" + slot + "}\n"; }
    }

    /** A Redis pool with a connection to each node. All pools of one account on this machine are one client. */
    static class Redis {
        final Wire[] wires = new Wire[nodes + 1];
        final long[] shunned = new long[nodes + 1];
        final String account;
        final boolean readOnly;
        String own, name = "pool";
        boolean patient;
        Redis(String account, boolean readOnly) { this.account = account; this.readOnly = readOnly; }
        static String pack(List<?> words) {
            StringBuilder b = new StringBuilder("*" + words.size() + "\r\n");
            for (Object w : words) b.append("$" + w.toString().length() + "\r\n" + w + "\r\n");
            return b.toString();
        }
        static Object reply(Wire w) throws IOException {
            String line = w.line(), rest = line.substring(1);
            if (line.startsWith(":")) return Long.parseLong(rest);
            if (rest.equals("-1")) return null;
            if (line.startsWith("$")) return w.line();
            if (!line.startsWith("*")) return line;
            List<Object> all = new ArrayList<>();
            for (int n = Integer.parseInt(rest); n > 0; n--) all.add(reply(w));
            return all;
        }
        int node() {
            int n = 1 + rnd(nodes);
            for (int i = 0; i < 5 && now() < shunned[n]; i++) n = 1 + rnd(nodes);
            return n;
        }
        List<Object> call(int node, List<List<?>> commands) throws IOException {
            try {
                if (wires[node] != null && rnd(150) == 0) { wires[node].close(); wires[node] = null; }
                if (wires[node] == null) {
                    Wire w = wires[node] = new Wire(node, 2);
                    w.send(pack(List.of("AUTH", secret(account))) + pack(List.of(readOnly ? "READONLY" : "READWRITE")) + pack(List.of("CLIENT", "SETNAME", name)));
                    if (!"+OK".equals(reply(w)) | !"+OK".equals(reply(w)) | !"+OK".equals(reply(w))) throw new ConnectException("no login");
                }
                wires[node].send(String.join("", commands.stream().map(Redis::pack).toList()));
                if (patient) wires[node].socket.setSoTimeout(8000);
                List<Object> replies = new ArrayList<>();
                for (var c : commands) replies.add(reply(wires[node]));
                return replies;
            } catch (IOException e) {
                if (wires[node] != null) wires[node].close();
                wires[node] = null;
                shunned[node] = now() + 3_000_000_000L;
                throw e;
            }
        }
        static String answered(Map<String, Object> r, Object a) {
            if (a instanceof List<?> l) return log(r, "res", "ok", "stamp", l.get(0), "pos", l.get(1));
            String e = (String) a;
            return log(r, "res", e.startsWith("-UNMET") ? "unmet" : e.startsWith("-UNKNOWN") ? "unknown" : e.matches("-(UNAVAILABLE|OVERLOADED).*") ? "refused" : "odd", "err", e);
        }
        void step() throws Exception {
            Up u = account.equals("ro") || rnd(4) > 0 ? null : Up.next();
            if (u == null) { read(); return; }
            own = u.key;
            tries(u, () -> {
                int node = node();
                var r = u.rec("redis", null, node);
                try {
                    if (rnd(3) > 0) return answered(r, call(node, List.of(u.words())).get(0));
                    // A read that is pipelined behind the update must show it.
                    var g = rec("k", "r", "p", "redis", "acct", account, "pool", side + account + readOnly, "node", node, "keys", List.of(u.key), "readonly", readOnly);
                    List<Object> both = call(node, List.of(u.words(), List.of("TT.GET", u.key)));
                    String res = answered(r, both.get(0));
                    got(put(g, "behind", res.equals("ok") ? u.id : null), both.get(1), true);
                    return res;
                } catch (IOException e) { return log(r, "res", Http.lost(e), "err", e.toString()); }
            });
        }
        void got(Map<String, Object> r, Object a, boolean dated) {
            if (a instanceof String e) { log(r, "res", e.matches("-(STALE|UNAVAILABLE|OVERLOADED).*") ? "refused" : "odd", "err", e); return; }
            List<?> l = (List<?>) a;
            List<List<Long>> rows = new ArrayList<>();
            for (Object row : dated ? (List<?>) l.get(2) : l) rows.add(values((List<?>) row));
            gotRows(r, dated ? (Long) l.get(0) : null, dated ? l.get(1).equals(1L) : readOnly, rows);
        }
        void read() {
            List<String> keys = keys(own);
            int node = node();
            boolean dated = rnd(3) > 0;
            var r = rec("k", "r", "p", "redis", "acct", account, "pool", side + account + readOnly, "node", node, "keys", keys, "readonly", readOnly);
            List<List<?>> commands = new ArrayList<>();
            if (dated) { List<String> w = new ArrayList<>(keys); w.addFirst("TT.GET"); commands.add(w); }
            else for (String k : keys) commands.add(List.of("HGETALL", k));
            if (commands.size() > 1) { commands.addFirst(List.of("MULTI")); commands.add(List.of("EXEC")); }
            try {
                Object a = call(node, commands).getLast();
                got(r, dated || keys.size() > 1 || a instanceof String ? a : List.of(a), dated);
            } catch (IOException e) { log(r, "res", "refused", "err", e.toString()); }
        }
        void scan() {
            var r = rec("k", "l", "p", "redis", "table", "cells");
            List<Object> keys = new ArrayList<>();
            try {
                String cursor = "0";
                do {
                    Object a = call(node(), List.of(List.of("SCAN", cursor, "MATCH", "cells:*", "COUNT", 150))).get(0);
                    if (!(a instanceof List<?> page)) { log(r, "res", "refused", "err", a); return; }
                    cursor = (String) page.get(0);
                    keys.addAll((List<?>) page.get(1));
                } while (!cursor.equals("0"));
                log(r, "res", "ok", "keys", keys);
            } catch (IOException e) { log(r, "res", "refused", "err", e.toString()); }
        }
    }

    static Tidetable connect(String account) throws IOException {
        List<String> all = new ArrayList<>();
        for (int i = 1; i <= nodes; i++) all.add(ip(i) + ":" + port);
        return Tidetable.connect(ClientOptions.of(all).withCredentials(Credentials.read(Path.of(dir, account + ".credentials")))
                .withTrustedAuthority(Path.of(dir, "secrets", "authority.pem")).withTimeout(Duration.ofSeconds(side.equals("final") ? 60 : 10)));
    }

    static void read(Session s, List<String> keys, Object... about) {
        var r = put(rec("k", "r", "p", "java", "keys", keys), about);
        try {
            if (keys.size() == 1) {
                ReadResult a = s.get(rowKey(keys.get(0)));
                gotRows(put(r, "overlaid", a.overlaid()), a.epoch(), a.stale(), Collections.singletonList(values(a.row())));
            } else {
                MultiReadResult a = s.getAll(keys.stream().map(Load::rowKey).toList());
                gotRows(put(r, "overlaid", a.overlaid()), a.epoch(), a.stale(), a.rows().stream().map(Load::values).toList());
            }
        } catch (RefusedException e) { log(r, "res", "refused", "err", e.reason() + " " + e.getMessage()); }
    }

    /** A Java session that moves between clients by its token. */
    static class Java {
        final List<Tidetable> clients;
        final String name;
        Session session;
        String sess, own;
        int renewed;
        Java(String name, List<Tidetable> clients) { this.name = side + "-" + name; this.clients = clients; }
        void step() throws Exception {
            Tidetable client = clients.get(rnd(clients.size()));
            if (session == null || rnd(60) == 0) { session = client.session(); sess = name + "." + ++renewed; own = null; }
            else if (rnd(15) == 0) session = client.session(session.token());
            Session s = session.withTimeout(Duration.ofMillis(rnd(4) == 0 ? 10_000 : rnd(4) == 0 ? 1 + rnd(30) : 2000));
            int pick = rnd(40);
            if (pick < 2) {
                var r = rec("k", pick == 0 ? "sync" : "catchup", "p", "java", "sess", sess);
                try { log(r, "res", "ok", "epoch", pick == 0 ? s.sync() : s.catchUpAsync().join()); }
                catch (RefusedException | CompletionException e) { log(r, "res", "refused", "err", e.toString()); }
            } else if (pick < 8) read(s.withOverlay(), keys(own), "sess", sess);
            else if (pick < 22) read(s, keys(own), "sess", sess);
            else {
                Up u = Up.next();
                if (u == null) return;
                own = u.key;
                boolean keyed = rnd(2) == 0;
                Update[] next = {keyed ? u.java().withKey("k" + u.id) : u.java()};
                boolean[] over = {false};
                tries(u, () -> {
                    if (over[0]) return "over";
                    var r = u.rec("java", sess, 0);
                    try {
                        Saved saved = session.withTimeout(Duration.ofMillis(rnd(5) == 0 ? 1 + rnd(20) : 2500)).update(next[0]);
                        over[0] = !keyed && next[0].identity().isEmpty();
                        return log(r, "res", "ok", "stamp", saved.stamp(), "pos", saved.position());
                    } catch (UnmetConditionException e) { over[0] = !keyed && next[0].identity().isEmpty(); return log(r, "res", "unmet"); }
                    catch (RefusedException e) { return log(r, "res", e.reason().name().matches("UNAVAILABLE|BUSY|NOT_OWNER") ? "refused" : "odd", "err", e.reason() + " " + e.getMessage()); }
                    catch (OutcomeUnknownException e) { next[0] = e.retry().orElseThrow(); return log(r, "res", "unknown", "err", e.getMessage()); }
                });
            }
        }
    }

    /** A producer that is aborted now and then, and goes on from the cluster's position. */
    static class Feed {
        final Tidetable client;
        final String stream;
        final List<Ev> sent = new ArrayList<>();
        Producer producer;
        Feed(Tidetable client, String name) { this.client = client; stream = side + "-" + name; }
        void send(int from, List<Ev> events) {
            EventBatch batch = producer.newBatch();
            for (Ev e : events) batch.setString(batch.source().field("cell"), e.cell).setString(batch.source().field("id"), e.id()).setLong(batch.source().field("slot"), e.slot).endEvent();
            var r = rec("k", "e", "p", "java", "stream", stream, "off", from, "ev", Ev.list(events), "variant", "new");
            log(new LinkedHashMap<>(r), "res", "unknown");
            CompletableFuture<Long> done = producer.send(batch);
            put(r, "given", now());
            done.whenComplete((epoch, e) -> {
                Throwable why = e instanceof CompletionException ? e.getCause() : e;
                if (e == null) log(r, "res", "ok", "epoch", epoch);
                else log(r, "res", why instanceof ConflictException || why instanceof OverlapException o && o.differs() ? "conflict" : "unknown", "err", why.toString());
            });
        }
        void step() {
            try {
                if (producer == null) {
                    var r = rec("k", "position", "stream", stream);
                    int at = (int) (long) client.position("ops", stream).join();
                    log(r, "res", "ok", "next", at);
                    producer = client.producer(ProducerOptions.of("ops").withStream(stream, at)
                            .withOnCommit(m -> log(rec("k", "mark", "stream", stream), "res", "ok", "mark", m.toString())));
                    for (int n; at < sent.size(); at += n) send(at, sent.subList(at, at + (n = Math.min(1 + rnd(9), sent.size() - at))));
                }
                List<Ev> fresh = Ev.some(1 + rnd(4));
                if (fresh.isEmpty()) return;
                sent.addAll(fresh);
                send(sent.size() - fresh.size(), fresh);
                if (stream.endsWith("steady") || rnd(150) > 0) return;
            } catch (TidetableException | CompletionException | IllegalStateException e) { log(rec("k", "feed", "stream", stream), "res", "refused", "err", e.toString()); }
            if (producer != null) producer.abort();
            producer = null;
        }
    }

    static void scan(Tidetable client, String kind, String... tables) throws InterruptedException {
        long t0 = now();
        try (Snapshot snapshot = client.snapshot()) {
            for (String table : tables) {
                if (kind.equals("l")) Thread.sleep(rnd(2) * rnd(7000));
                List<String> keys = new ArrayList<>();
                List<List<Long>> rows = new ArrayList<>();
                snapshot.scan(table, 1, page -> page.forEach((key, row) -> { keys.add(table + ":" + new String(key)); rows.add(values(row)); }));
                log(rec("k", kind, "p", "java", "t0", t0, "table", table), "res", "ok", "epochs", List.of(snapshot.epoch()), "keys", keys, "rows", rows);
            }
        } catch (TidetableException e) { log(rec("k", kind, "p", "java", "t0", t0), "res", "refused", "err", e.toString()); }
    }

    public static void main(String[] args) throws Exception {
        dir = args[0]; port = Integer.parseInt(args[1]); nodes = Integer.parseInt(args[2]); side = args[3];
        out = Files.newBufferedWriter(Path.of(dir, side + ".jsonl"));
        if (side.equals("final")) {
            scan(connect("ro"), "final", "cells", "mirror", "regs", "seen");
            out.close();
            System.exit(0);
        }
        KeyStore trust = KeyStore.getInstance("JKS");
        trust.load(null);
        trust.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(dir + "/secrets/authority.pem")));
        TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
        managers.init(trust);
        tls = SSLContext.getInstance("TLS");
        tls.init(null, managers.getTrustManagers(), null);

        List<Tidetable> clients = List.of(connect(side), connect(side));
        Tidetable hot = connect("ro"), lister = connect("ro");
        for (int i = 0; i < 3 + nodes; i++) loop(i < 3 ? 20 : 80, new Http("h" + i, side, Math.max(0, i - 2))::step);
        for (int i = 0; i < 4; i++) loop(20, new Http("p" + i, side, 0)::events);
        for (int i = 0; i < 5; i++) loop(20, new Redis(side, i == 0)::step);
        for (int i = 0; i < 2; i++) loop(20, new Redis("ro", false)::step);
        for (int i = 0; i < 6; i++) loop(20, new Java("j" + i, clients)::step);
        List<Feed> feeds = List.of(new Feed(clients.get(0), "f0"), new Feed(clients.get(1), "f1-steady"), new Feed(connect(side), "f2-steady"));
        for (Feed feed : feeds) loop(80, feed::step);
        Session hotSession = hot.session().withTimeout(Duration.ofSeconds(2));
        for (int i = 0; i < 2; i++) loop(12, () -> read(hotSession, List.of("cells:c" + generation() + "-0"), "sess", side + "-hot"));
        // Clients that are used seldom keep old maps.
        for (int pause : new int[] {100, 1500, 3000}) {
            Tidetable seldom = connect("ro");
            String writer = side.equals("a") ? "b" : "a";
            loop(pause, () -> read(seldom.session().seeingUpdatesOf(writer), keys(null), "acct", writer));
        }
        loop(4000, new Http("l", "ro", 0)::list);
        loop(8000, new Redis("ro", false)::scan);
        loop(8000, () -> scan(lister, "l", "cells", "mirror"));
        for (String account : List.of(side, side, "ro")) loop(40, new Batches(account, clients.get(0))::read);
        for (int i = 0; i < 4; i++) {
            Batches batches = new Batches(side, null);
            batches.pool.patient = true;
            if (i < 3) loop(100, batches::pipelinedUpdates); else if (System.getenv("SUMS") != null) loop(150, batches::sums);
        }
        Sentries.start();
        while (System.in.read() >= 0) Sentries.strike();
        running = false;
        for (long end = now() + 16_000_000_000L; !threads.isEmpty() && now() < end; threads.removeIf(t -> !t.isAlive())) Thread.sleep(100);
        for (Feed feed : feeds) try { if (feed.producer != null) feed.producer.close(); } catch (TidetableException e) { e.printStackTrace(); }
        synchronized (Load.class) { out.close(); Runtime.getRuntime().halt(0); }
    }
}
