/** Operators' calls: deploys, changes to the cluster, deletes by a filter, and the status. */
package io.tidetable.client.internal.admin;
