/** The client behind the public interfaces. Nothing in this package, or below it, is for users. */
package io.tidetable.client.internal;
