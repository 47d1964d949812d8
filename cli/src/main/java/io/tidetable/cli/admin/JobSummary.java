package io.tidetable.cli.admin;

import io.tidetable.tools.settings.SecretParameters;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/** The running job for a terminal or a deploy's log. */
record JobSummary(Reply.CurrentJob running) {
    private static final String HIDDEN = "***";

    String text() {
        var text = new StringBuilder("job version " + running.version());
        parameters().forEach((name, value) -> text.append("\n  ").append(Printable.printable(name + "=" + value)));
        running.openStarts()
                .forEach(open -> text.append("\nwarning: ").append(open).append(". See status."));
        return text.toString();
    }

    ObjectNode json() {
        ObjectNode json = JsonObjects.object().put("job_version", running.version());
        parameters().forEach(json.putObject("parameters")::put);
        if (!running.openStarts().isEmpty()) running.openStarts().forEach(json.putArray("open_starts")::add);
        return json;
    }

    private Map<String, String> parameters() {
        Map<String, String> shown = new TreeMap<>();
        for (JobSpec.Parameter parameter : running.job().parameters())
            shown.put(parameter.name(), SecretParameters.isSecret(parameter) ? HIDDEN : parameter.value());
        return shown;
    }
}
