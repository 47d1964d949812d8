/** How far an erasure has got, and what still holds its keys. */
package io.tidetable.wire.erasure;
