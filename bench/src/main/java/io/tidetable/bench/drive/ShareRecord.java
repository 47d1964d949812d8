package io.tidetable.bench.drive;

import io.tidetable.bench.check.Evidence;
import io.tidetable.bench.check.Findings;
import io.tidetable.bench.measure.Meter;

/**
 * All that one load process contributes to the verdict.
 *
 * @param busy the part of its processors' time that it used while measuring
 */
public record ShareRecord(Evidence evidence, Meter.Readings readings, Findings.Summary oldReads, double busy) {}
