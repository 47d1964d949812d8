/** The Redis protocol. */
package io.tidetable.gateway.resp;
