package io.tidetable.bench.plot;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.stream.XMLStreamException;

/**
 * Lines over equal steps, on a logarithmic scale, since a fault lifts a figure a thousandfold.
 *
 * @param limit a service level to draw across it, or 0
 */
record Chart(String title, String stepUnit, double limit, List<Line> lines) {
    static final int LEFT = 84;
    static final int WIDTH = 760;
    static final int HEIGHT = 150;

    private static final int PLOT_TOP = 22;
    private static final int PLOT_BOTTOM = HEIGHT - 24;
    private static final int LEGEND_WIDTH = 150;
    private static final List<String> COLOURS = List.of("#0b62a4", "#d9730d", "#2e8b57");
    private static final String GRID = "#dddddd";

    record Line(String name, double[] values) {}

    void draw(Svg svg, int top) throws XMLStreamException {
        int steps = lines.getFirst().values.length;
        double[] shown = lines.stream()
                .flatMapToDouble(line -> Arrays.stream(line.values))
                .filter(value -> value > 0)
                .sorted()
                .toArray();
        int low = shown.length == 0 ? 0 : (int) Math.floor(Math.log10(Math.max(1, shown[0])));
        double most = Math.max(limit * 1.1, shown.length == 0 ? 1 : shown[shown.length - 1]);
        int high = Math.max(low + 1, (int) Math.ceil(Math.log10(most)));
        ToLongFunction<Double> y = value -> Math.round(
                top + PLOT_BOTTOM - (PLOT_BOTTOM - PLOT_TOP) * Math.max(0, Math.log10(value) - low) / (high - low));

        svg.text(LEFT, top + 14L, "start", "black", title);
        for (int power = low; power <= high; power++) {
            long level = y.applyAsLong(Math.pow(10, power));
            svg.line(LEFT, level, LEFT + WIDTH, level, GRID, false);
            svg.text(LEFT - 6, level + 4, "end", "gray", String.format(Locale.ROOT, "%,.0f", Math.pow(10, power)));
        }
        int stride = steps <= 12 ? 1 : 10 * Math.ceilDiv(steps, 120);
        for (int step = 0; step <= steps; step += stride)
            svg.text(x(step, steps), top + PLOT_BOTTOM + 14L, "middle", "gray", step + stepUnit);
        if (limit > 0) svg.line(LEFT, y.applyAsLong(limit), LEFT + WIDTH, y.applyAsLong(limit), "#c0392b", true);
        for (int i = 0; i < lines.size(); i++) {
            double[] values = lines.get(i).values;
            String points = IntStream.range(0, steps)
                    .filter(step -> values[step] > 0)
                    .mapToObj(step -> x(step + 0.5, steps) + "," + y.applyAsLong(values[step]))
                    .collect(Collectors.joining(" "));
            svg.polyline(points, COLOURS.get(i));
            long right = LEFT + WIDTH - (long) LEGEND_WIDTH * (lines.size() - 1 - i);
            svg.text(right, top + 14L, "end", COLOURS.get(i), lines.get(i).name);
        }
    }

    static long x(double step, int steps) {
        return Math.round(LEFT + WIDTH * Math.clamp(step / steps, 0, 1));
    }
}
