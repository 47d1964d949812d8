package io.tidetable.cli.data;

import io.tidetable.tools.backup.BackupManifest;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/** @param named by the job's name */
record BackupSummary(BackupManifest top, Map<String, BackupManifest> named) {
    String text() {
        var text = new StringBuilder(top.summary());
        named.forEach((job, manifest) -> text.append("\n  job " + job + ": " + manifest.summary()));
        return text.toString();
    }

    ObjectNode json() {
        ObjectNode json = top.summaryJson();
        named.forEach((job, manifest) -> json.withObjectProperty("jobs").set(job, manifest.summaryJson()));
        return json;
    }
}
