package io.tidetable.gateway.http;

import io.tidetable.wire.jobs.JobDirectory;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Joins the jobs' metrics into one page of Prometheus's text format, in which all samples of a metric must stand together. */
final class JointMetrics {
    /** Prometheus keeps the label "job" for the name of the scrape. */
    private static final String LABEL = "job_name";

    private static final Pattern HEADER = Pattern.compile("# (?:HELP|TYPE) (\\S+).*");

    private final Map<String, StringBuilder> families = new TreeMap<>();

    /** The samples of a named job get its name as a label. Those of main stay as in a cluster with one job. */
    void add(String job, String page) {
        Set<String> described = Set.copyOf(families.keySet());
        StringBuilder family = new StringBuilder();
        for (String line : page.split("\n", -1)) {
            Matcher header = HEADER.matcher(line);
            if (header.matches()) {
                family = families.computeIfAbsent(header.group(1), _ -> new StringBuilder());
                if (!described.contains(header.group(1))) family.append(line).append('\n');
            } else if (!line.isEmpty()) {
                family.append(job.equals(JobDirectory.MAIN) ? line : labelled(line, job))
                        .append('\n');
            }
        }
    }

    byte[] text() {
        return String.join("", families.values()).getBytes(StandardCharsets.UTF_8);
    }

    /** A job's name has no character that would need an escape. */
    private static String labelled(String sample, String job) {
        int end = sample.split("[{ ]", 2)[0].length();
        if (sample.startsWith("{" + LABEL + "=", end)) return sample;
        String rest = sample.charAt(end) == '{' ? "," + sample.substring(end + 1) : "}" + sample.substring(end);
        return sample.substring(0, end) + "{" + LABEL + "=\"" + job + "\"" + rest;
    }
}
