/** The HTTP protocol: its endpoints, the metrics and the dashboard. */
package io.tidetable.gateway.http;
