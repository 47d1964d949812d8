"""Builds jobs from the body of define(), and drives `tidetable dev` or a local cluster. Run from the root of a built checkout."""
import glob, http.client, json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time, urllib.parse, uuid

sys.dont_write_bytecode = True
ROOT = os.getcwd()
TT = os.path.join(ROOT, "bin", "tidetable")
CONTROL = "--control" in sys.argv
DEFAULTS = "--defaults" in sys.argv  # default partitions and JVM options, which start more slowly
PORT = int(os.environ.get("PORT", "14000"))
if not DEFAULTS:
    os.environ.setdefault("TIDETABLE_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -Xmx1g")
WORK = tempfile.mkdtemp()
JDK = subprocess.check_output([os.path.join(ROOT, "bin", "find-jdk")], text=True).strip()
LIB = os.path.join(ROOT, "cli", "target", "lib")
_running = []


class Setup(Exception):
    pass


def now():
    return int(time.time() * 1000)


def say(*words):
    print(*words, flush=True)


def jar(name, body, members=""):
    home = os.path.join(WORK, "jar-" + name)
    out = os.path.join(home, "classes")
    os.makedirs(os.path.join(out, "META-INF", "services"))
    with open(os.path.join(home, "TheJob.java"), "w") as f:
        f.write("import io.tidetable.api.*; import java.time.Duration; import java.util.*;\n"
                "public final class TheJob implements Job { %s\n public void define(JobBuilder job) {\n%s\n} }\n" % (members, body))
    with open(os.path.join(out, "META-INF", "services", "io.tidetable.api.Job"), "w") as f:
        f.write("TheJob\n")
    api = glob.glob(LIB + "/tidetable-api-*.jar")[0]
    subprocess.check_call([JDK + "/bin/javac", "-J-XX:TieredStopAtLevel=1", "-cp", api, "-d", out, home + "/TheJob.java"])
    path = os.path.join(WORK, name + ".jar")
    shutil.make_archive(path, "zip", out)
    os.rename(path + ".zip", path)
    return path


def wait(what, test, seconds, pause=0.25):
    end = time.time() + seconds
    while True:
        result = test()
        if result:
            return result
        if time.time() > end:
            raise Setup("timed out waiting for " + what)
        time.sleep(pause)


class Server:
    """What a development server and a cluster share."""
    local = threading.local()

    def tt(self, *args, check=True, timeout=280, input=None):
        done = subprocess.run([TT, *args, "--dir", self.dir], capture_output=True, text=True, timeout=timeout, input=input)
        if check and done.returncode != 0:
            raise Setup("tidetable %s: %s" % (" ".join(args), (done.stdout + done.stderr)[-900:]))
        return done

    def show(self, *args, **options):
        done = self.tt(*args, check=False, **options)
        say("$ %s -> %d\n%s" % (" ".join(args), done.returncode, (done.stdout + done.stderr)[-2500:].rstrip()))
        return done

    def call(self, path, body=None, headers={}, node=0, timeout=40):
        address = self.nodes[node]["http"].split("://")[-1]
        kept = Server.local.__dict__
        for fresh in (False, True):
            try:
                if fresh or address not in kept:
                    kept[address] = http.client.HTTPConnection(address, timeout=timeout)
                kept[address].request("GET" if body is None else "POST", path, body, headers)
                reply = kept[address].getresponse()
                return reply.status, json.loads(reply.read())
            except (OSError, http.client.HTTPException) as e:
                kept.pop(address).close()
                failure = e
        return 599, {"error": "connection", "message": repr(failure)}

    def retried(self, path, body=None, headers={}, seconds=150):
        end, node = time.time() + seconds, 0
        while True:
            status, reply = self.call(path, body, headers, node % len(self.nodes))
            if status < 500 or time.time() > end:
                return status, reply
            node += 1
            time.sleep(0.3)

    def post(self, source, events, stream="s", more="", check=True):
        offset = self.offsets.get((source, stream), 0)
        body = "".join(json.dumps(e) + "\n" for e in events).encode()
        status, reply = self.retried("/v1/sources/%s/events?stream=%s&offset=%d%s" % (source, stream, offset, more), body)
        if status == 200:
            self.offsets[source, stream] = offset + len(events)
        elif check:
            raise Setup("post: %s %s" % (status, reply))
        return status, reply

    def update(self, table, key, body, check=True):
        status, reply = self.retried("/v1/tables/%s/rows/%s" % (table, urllib.parse.quote(key)), json.dumps(body).encode(),
                                     {"Idempotency-Key": str(uuid.uuid4())})
        if check and status != 200:
            raise Setup("update: %s %s" % (status, reply))
        return status, reply

    def get(self, table, key, more="", node=0):
        return self.call("/v1/tables/%s/rows/%s%s" % (table, urllib.parse.quote(key), more), node=node)[1]

    def fresh(self, table, key, more="", seconds=90):
        """The first answer that is not marked stale."""
        return wait("a fresh read of " + table, lambda: (lambda a: a.get("stale") is False and a)(self.get(table, key, more)), seconds, 0.1)

    def rows(self, table, *more):
        lines = map(json.loads, self.tt("export", table, *more).stdout.splitlines())
        return {line["key"]: line["row"] for line in lines}

    def listed(self, table, more=""):
        while True:
            rows, cursor = {}, ""
            while True:
                status, page = self.retried("/v1/tables/%s/rows?limit=1000%s%s" % (table, more, cursor))
                if status == 410:
                    break
                if status != 200:
                    raise Setup("listing: %s %s" % (status, page))
                rows.update((each["key"], each["row"]) for each in page["rows"])
                if not page["cursor"]:
                    return rows
                cursor = "&cursor=" + page["cursor"]

    def load(self, table, rows, *more):
        path = os.path.join(WORK, "rows-%s.jsonl" % uuid.uuid4())
        with open(path, "w") as f:
            for key, row in rows:
                f.write(json.dumps({"key": key, "row": row}) + "\n")
        self.tt("import", table, path, *more)
        os.remove(path)

    def output(self, name):
        lines = map(json.loads, self.tt("follow", name, "--until-now").stdout.splitlines())
        return [line["record"] for line in lines if "record" in line]

    def status(self):
        return self.call("/v1/status")[1]

    def healthy(self, seconds=120):
        wait("a healthy status", lambda: self.status().get("healthy"), seconds)


class Dev(Server):
    def __init__(self, job=None, *more, name="dev", port=PORT):
        self.dir, self.port, self.offsets = os.path.join(WORK, name), port, {}
        self.nodes = [{"http": "127.0.0.1:%d" % (port + 1)}]
        _running.append(self)
        self.start(*(("--job", job) if job else ()), *more)

    def start(self, *more):
        self.process = subprocess.Popen([TT, "dev", "--dir", self.dir, "--base-port", str(self.port), *more],
                                        stdout=open(self.dir + ".log", "a"), stderr=subprocess.STDOUT)

        def ready():
            if self.process.poll() is not None:
                raise Setup("dev ended: " + open(self.dir + ".log").read()[-900:])
            return self.call("/v1/tables")[0] == 200 and os.path.exists(self.dir + "/cluster.json")
        wait("the server", ready, 120, 0.1)

    def stop(self, how=signal.SIGTERM):
        if self.process.poll() is None:
            self.process.send_signal(how)
            try:
                self.process.wait(40)
            except subprocess.TimeoutExpired:
                self.process.kill()
                self.process.wait()


class Cluster(Server):
    def __init__(self, job=None, *more, name="cluster", port=PORT, partitions=16, memory="1500MiB"):
        self.dir, self.offsets = os.path.join(WORK, name), {}
        _running.append(self)
        self.start("--base-port", str(port), "--memory-limit", memory, *(("--job", job) if job else ()),
                   *(() if DEFAULTS else ("--partitions", str(partitions))), *more)

    def start(self, *more):
        self.tt("cluster", "start", *more)
        self.nodes = json.load(open(os.path.join(self.dir, "cluster.json")))["nodes"]

    def signal(self, node, how):
        pid = self.nodes[node]["pid"]
        try:
            if self.dir.encode() in open("/proc/%d/cmdline" % pid, "rb").read():
                os.kill(pid, how)
        except OSError:
            pass

    def stop(self):
        if os.path.exists(self.dir):
            self.tt("cluster", "stop", check=False)


def main(test):
    """The test returns (whether the bug shows, a line of verdict)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        bad, line = test()
        code, line = (1, "BUG: " + line) if bad else (0, "OK: " + line)
    except Exception as e:
        if os.environ.get("TRACE"):
            import traceback
            traceback.print_exc()
        code, line = 2, "NOT SET UP: %r" % e
    finally:
        for each in _running:
            each.stop()
        if not os.environ.get("KEEP"):
            shutil.rmtree(WORK, ignore_errors=True)
    print(line)
    sys.exit(code)


def params(parameters):
    return [word for pair in parameters.items() for word in ("--param", "%s=%s" % pair)]


def write(name, text, mode="w"):
    path = os.path.join(WORK, name)
    with open(path, mode) as f:
        f.write(text)
    return path


def signs(server, *job):
    """What an operator could have noticed: (the number of dead letters, the problems of a status that is not healthy)."""
    status = json.loads(server.tt("status", "--json", *job).stdout)
    return len(server.rows("dead_letters", *job)), [] if status["healthy"] else status["problems"] or ["not healthy"]


class Redis:
    """One plain RESP2 connection. An error is returned as a text that starts with a minus."""

    def __init__(self, port, timeout=30):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout)
        self.file = self.socket.makefile("rb")

    def send(self, *words):
        words = [str(word).encode() for word in words]
        self.socket.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words))

    def reply(self):
        line = self.file.readline().decode().rstrip("\r\n")
        if line[0] == "*":
            return None if line == "*-1" else [self.reply() for _ in range(int(line[1:]))]
        if line[0] == "$":
            return None if line == "$-1" else self.file.read(int(line[1:]) + 2)[:-2].decode()
        return int(line[1:]) if line[0] == ":" else line.lstrip("+")

    def do(self, *words):
        self.send(*words)
        return self.reply()
