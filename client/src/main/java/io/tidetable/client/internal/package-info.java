/**
 * The client behind the public interfaces. Nothing in this package, or below it, is for users. {@code Client} puts the parts
 * together, and no part knows it. Operators' procedures are in {@code admin} and {@code erasure}, which no read or update uses.
 */
package io.tidetable.client.internal;
