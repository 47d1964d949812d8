/** Loads through the HTTP and Redis ports. */
package io.tidetable.bench.gateway;
