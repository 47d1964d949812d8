/** One request, whatever its protocol: what it touches, its answer or failure, and its meters. */
package io.tidetable.gateway.request;
