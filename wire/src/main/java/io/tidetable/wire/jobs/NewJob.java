package io.tidetable.wire.jobs;

/** A job that is to be added to the {@link JobDirectory}, which gives it a number and a slot. */
public record NewJob(String name, JobResources resources, JobNames names) {}
