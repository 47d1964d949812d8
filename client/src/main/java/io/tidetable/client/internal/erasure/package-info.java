/** Takes an erasure through its steps in every job, and finds what still holds its keys. */
package io.tidetable.client.internal.erasure;
