/** How one client serves all jobs of a cluster: a client for each job, their joint status, and deploys by name. */
package io.tidetable.client.internal.jobs;
