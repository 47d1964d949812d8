"""Questions a cluster that has lost three machines for good. Its writers had stopped, so every row's last value is known."""
import concurrent.futures
import random
import uuid

from . import model
from .clients import row_path
from .connections import Http


def survey(access, record, keys, stage):
    """Reads each row through some node, and then adds 0 to it, which needs an epoch. Records what each node's status says."""
    def read(key):
        http, node = Http(access), random.choice(access.nodes)
        call = http.call(node, row_path(key))
        if call["answer"].get("row"):
            http.call(node, row_path(key), '{"add": {"strikes": 0}}', 1.0, {"Idempotency-Key": str(uuid.uuid4())})
        http.close()
        if "epoch" in call["answer"]:
            return key, model.packed(key, call["answer"]["row"])

    def status(node):
        answer = Http(access).call(node, "/v1/status")["answer"]
        return {"healthy": answer.get("healthy", False), "problems": answer.get("problems", [str(answer.get("message"))])}

    with concurrent.futures.ThreadPoolExecutor(len(keys)) as pool:
        rows = dict(filter(None, pool.map(read, keys)))
        statuses = dict(zip(access.nodes, pool.map(status, access.nodes)))
    record.add("survey", stage=stage, rows=rows, statuses=statuses)
