/** Bounds the memory and the work that connections may take. */
package io.tidetable.gateway.limits;
