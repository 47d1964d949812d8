package io.tidetable.cli.admin;

import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/** The running job for a terminal or a deploy's log. */
record JobSummary(Reply.CurrentJob running) {
    private static final String HIDDEN = "***";

    /** Covers every setting that Kafka treats as a password. A job does not declare which of its own are secret. */
    private static final Pattern SECRET_NAME =
            Pattern.compile("(?i)pass|pwd|secret|token|credential|auth|jaas|certificate|private|salt|key($|[^s])");

    private static final Pattern SECRET_VALUE = Pattern.compile("(?i)://[^/\\s]*@|(password|secret|token|key)\\s*[=:]");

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
        for (JobSpec.Parameter parameter : running.job().parameters()) {
            // A source may be called "auth_events", which makes none of its settings a secret.
            String setting = parameter.name().replaceFirst("^kafka\\.[^.]*\\.", "");
            boolean secret = SECRET_NAME.matcher(setting).find()
                    || SECRET_VALUE.matcher(parameter.value()).find();
            shown.put(parameter.name(), secret ? HIDDEN : parameter.value());
        }
        return shown;
    }
}
