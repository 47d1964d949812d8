/** The directory of a cluster's named jobs, which the control log of the job {@code main} keeps. */
package io.tidetable.wire.jobs;
