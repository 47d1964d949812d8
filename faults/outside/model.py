"""The Tidewater job, one record at a time."""
import array
import functools
import struct

COUNTERS = ("views", "watches", "likes", "reports", "watch_ms", "dropped", "strikes")
FIELDS = {
    "viewers": COUNTERS + ("label", "banned", "watch_avg", "abuse_score", "last_ts", "last_video", "model"),
    "videos": COUNTERS + ("label", "blocked"),
}
EVENT_FIELDS = ("viewer", "video", "type", "watch_ms", "ts")
COUNTER_OF = {"view": "views", "watch": "watches", "like": "likes", "report": "reports"}


def float32(value):
    return struct.unpack("f", struct.pack("f", value))[0]


@functools.cache
def crc32c(text):
    crc = 0xFFFFFFFF
    for byte in text.encode():
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def table_of(key):
    return key.partition(":")[0]


def packed(key, row):
    """A row as the record holds it: its values in the order of FIELDS, or None."""
    if row is None:
        return None
    return [array.array("f", row[name]).tolist() if name == "model" else row[name] for name in FIELDS[table_of(key)]]


class Tidewater:
    """Rows by `TABLE:KEY`. `touched` collects the keys that may have changed."""

    def __init__(self, model_size):
        self.model_size = model_size
        self.rows = {}
        self.touched = set()

    def copy(self):
        twin = Tidewater(self.model_size)
        twin.rows = {key: dict(row) for key, row in self.rows.items()}
        return twin

    def update(self, key, edits):
        row = self._row(key)
        if edits.get("delete"):
            del self.rows[key]
        row.update(edits.get("set", {}))
        for name, amount in edits.get("add", {}).items():
            row[name] += amount

    def event(self, viewer, video, kind, watch_ms, ts):
        row = self._row("viewers:" + viewer)
        if row["banned"]:
            row["dropped"] += 1
            return
        row[COUNTER_OF[kind]] += 1
        row["watch_ms"] += watch_ms
        row["last_ts"], row["last_video"] = ts, video
        penalty = 100 if kind == "report" else 0
        if kind == "watch":
            row["watch_avg"] += (watch_ms - row["watch_avg"]) // 8
            model = row["model"] = list(row["model"])
            slot = crc32c(video) % self.model_size
            model[slot] = float32(model[slot] + float32(watch_ms - model[slot]) / 8)
            penalty = 10 if watch_ms < 1000 else 0
        row["abuse_score"] += penalty - row["abuse_score"] // 16

        row = self._row("videos:" + video)
        if row["blocked"]:
            row["dropped"] += 1
        else:
            row[COUNTER_OF[kind]] += 1
            row["watch_ms"] += watch_ms

    def _row(self, key):
        self.touched.add(key)
        if key not in self.rows:
            blank = {"banned": False, "blocked": False, "last_video": "", "model": [0.0] * self.model_size}
            self.rows[key] = {name: blank.get(name, 0) for name in FIELDS[table_of(key)]}
        return self.rows[key]
