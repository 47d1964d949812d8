import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidetable.client.*;

/** For bench/derived. Its arguments are the cluster's folder, a node's three ports, and the number of rows. */
Tidetable client;
Session session;
String folder;
int httpPort;
int redisPort;
String token = "";

void main(String[] args) throws Exception {
    folder = args[0];
    httpPort = Integer.parseInt(args[2]);
    redisPort = Integer.parseInt(args[3]);
    int rows = Integer.parseInt(args[4]);
    client = Tidetable.connect(ClientOptions.of(List.of("127.0.0.1:" + args[1])).withTimeout(Duration.ofMinutes(1)));
    session = client.session();
    load(rows);
    Query top = Query.of("accounts").orderBy("-score").fields("score");
    for (String country : List.of("c0", "c199")) time("before: top 100 of " + country, 5, _ -> session.query(top.where("country:" + country)));
    time("before: e-mail by a scan", 5, i -> scan(Query.of("accounts").where("email:u" + i + "@example.com")));

    command("job", "deploy", "--param", "derived=1");
    time("filling the index", 1, _ -> awaitFilled());
    for (int i = 0; i < 1000; i++) session.updateAsync(Update.of("accounts", "u1").add("label", 1).set("email", "u1@example.com"));
    for (int i = 0; i < 1000; i++) session.updateAsync(Update.of("accounts", "s" + i).set("email", "shared@example.com"));
    session.update(Update.of("accounts", "u2").add("label", 1));
    Thread.sleep(2000);
    session.sync();
    token = session.token();
    long then = session.history(RowKey.of("accounts", "u2")).changes().getFirst().timeMillis();

    IntFunction<String> email = i -> "email:u" + i * 7919L % rows + "@example.com";
    each("a row by its key", i -> session.get("accounts", "u" + i), i -> "rows/u" + i, i -> "TT.GET accounts:u" + i, "get", "accounts", "u1");
    each("one row by the index", i -> require(session.query(Query.of("accounts").by(email.apply(i))).rows().size() == 1),
            i -> "rows?by=" + email.apply(i), i -> "TT.QUERY accounts BY " + email.apply(i), "query", "accounts", "--by", email.apply(1));
    String shared = "email:shared@example.com";
    each("1,000 rows by the index", _ -> require(session.query(Query.of("accounts").by(shared).limit(1000)).rows().size() == 1000),
            _ -> "rows?limit=1000&by=" + shared, _ -> "TT.QUERY accounts LIMIT 1000 BY " + shared, "query", "accounts", "--by", shared);
    for (String key : List.of("u2", "u1")) {
        String size = session.history(RowKey.of("accounts", key)).changes().size() + " changes";
        each("a history of " + size, _ -> session.history(RowKey.of("accounts", key)),
                _ -> "rows/" + key + "/history", _ -> "TT.HISTORY accounts:" + key, "history", "accounts", key);
        each("a past time among " + size, _ -> session.getAsOf(RowKey.of("accounts", key), then),
                _ -> "rows/" + key + "?as_of=" + then, _ -> "TT.ASOF accounts:" + key + " " + then, "history", "accounts", key, "--as-of", "" + then);
    }
    time("the first top 100 within a country", 1, _ -> session.query(top.where("country:c5")));
    Thread.sleep(3000);
    for (String country : List.of("country:c0", "country:c199"))
        each("top 100 of " + country, _ -> session.query(top.where(country)), _ -> "rows?order=-score&fields=score&where=" + country,
                _ -> "TT.QUERY accounts ORDER -score FIELDS 1 score WHERE " + country, "query", "accounts", "--order", "-score", "--where", country);
    client.close();
}

/** The largest of 200 countries has about a 7th of the rows, and the smallest a 1,000th. */
void load(int rows) {
    var random = new SplittableRandom(1);
    try (Producer producer = client.producer("signups")) {
        for (int from = 0; from < rows; from += 5000) {
            EventBatch batch = producer.newBatch();
            for (int i = from; i < Math.min(rows, from + 5000); i++)
                batch.setString(0, "u" + i).setString(1, "u" + i + "@example.com").setString(2, "c" + (int) (Math.pow(201, random.nextDouble()) - 1))
                        .setLong(3, random.nextInt(1_000_000)).endEvent();
            producer.send(batch);
        }
    }
    session.sync();
}

void scan(Query query) {
    for (Listing page = session.query(query); page.cursor() != Listing.NO_CURSOR; ) page = session.query(query.after(page.cursor()));
}

void awaitFilled() throws InterruptedException {
    for (Row sum; (sum = session.get("accounts:fill:by:email", "all").row()) == null || sum.getLong("done") < sum.getLong("of"); ) Thread.sleep(50);
}

interface Call {
    void make(int number) throws Exception;
}

void each(String name, Call java, IntFunction<String> http, IntFunction<String> redis, String... command) throws Exception {
    time(name + ", Java", 2000, java);
    try (var socket = open(httpPort)) {
        var in = new BufferedInputStream(socket.getInputStream());
        time(name + ", HTTP", 2000, i -> {
            socket.getOutputStream().write(("GET /v1/tables/accounts/" + http.apply(i) + " HTTP/1.1\r\nHost: localhost\r\nTidetable-Session: " + token + "\r\n\r\n").getBytes(UTF_8));
            require(line(in).contains(" 200 "));
            int length = 0;
            for (String header; !(header = line(in)).isEmpty(); )
                if (header.toLowerCase(Locale.ROOT).startsWith("content-length:")) length = Integer.parseInt(header.substring(15).strip());
            in.readNBytes(length);
        });
    }
    try (var socket = open(redisPort)) {
        var in = new BufferedInputStream(socket.getInputStream());
        time(name + ", Redis", 2000, i -> {
            socket.getOutputStream().write((redis.apply(i) + "\r\n").getBytes(UTF_8));
            for (int left = 1; left > 0; left--) {
                String line = line(in);
                require(!line.startsWith("-"));
                if (line.startsWith("*")) left += Math.max(0, Integer.parseInt(line.substring(1)));
                else if (line.startsWith("$") && !line.equals("$-1")) line(in);
            }
        });
    }
    time(name + ", the command", 1, _ -> command(command));
}

Socket open(int port) throws IOException {
    var socket = new Socket("127.0.0.1", port);
    socket.setTcpNoDelay(true);
    return socket;
}

String line(InputStream in) throws IOException {
    var text = new StringBuilder();
    for (int next; (next = in.read()) != '\n' && next >= 0; ) if (next != '\r') text.append((char) next);
    return text.toString();
}

void command(String... words) throws Exception {
    List<String> all = Stream.of(Stream.of("bin/tidetable"), Stream.of(words), Stream.of("--dir", folder)).flatMap(part -> part).toList();
    require(new ProcessBuilder(all).redirectOutput(ProcessBuilder.Redirect.DISCARD).redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor() == 0);
}

void require(boolean right) {
    if (!right) throw new AssertionError("a wrong answer");
}

/** Makes up to that many calls, for two seconds at most, and leaves out the first half. */
void time(String name, int most, Call call) throws Exception {
    List<Double> millis = new ArrayList<>();
    for (long end = System.nanoTime() + 2_000_000_000L; millis.size() < most && System.nanoTime() < end; ) {
        long start = System.nanoTime();
        call.make(millis.size());
        millis.add((System.nanoTime() - start) / 1e6);
    }
    List<Double> warm = millis.subList(millis.size() / 2, millis.size()).stream().sorted().toList();
    System.out.printf("%-50s median %8.2f ms, p99 %8.2f, of %d%n", name, warm.get(warm.size() / 2), warm.get(warm.size() * 99 / 100), warm.size());
}
